"""What a tier costs with as many backends or slots as it may have."""

import os
from pathlib import Path
from time import sleep, time

from rig.hosts import passed, stamp
from rig.packets import OUTSIDE, TENANTS, UDP, tenant, udp
from rig.tier import Tier, megabytes
from rig.verdicts import ALONE, case, expect, require

from .log import many_vips


@case("largest:edits", "D92", 45, "vip-edits-grow-log")
def edits() -> None:
    """Among 4,096 VIPs of eight backends, one backend's weight is changed thirty times."""
    with Tier("switches = 1", vips=many_vips(4096), instances=1, spares=0) as t:
        before, config = sum(map(megabytes, t.family("log-0"))), t.api("GET", "/v1/config")[1]
        for n in range(30):
            config["vips"][0]["backends"][0]["weight"] = 2 + n
            require(t.api("PUT", "/v1/config", {"config": config})[0] < 300, "a change was refused")
        grown = sum(map(megabytes, t.family("log-0"))) - before
        expect(grown < 30, f"30 edits of one weight have grown a member's memory by {grown:.0f} MB")


@case("largest:verdict", "", 30, "verdict-holds-packets", ALONE)
def verdict() -> None:
    """Among 4,096 VIPs of eight backends, the one backend that is checked goes down."""
    checked = '[[vips]]\naddress = "198.51.100.1:80"\nhealth_check = true\n'
    checked += 'backends = [{ address = "172.30.0.1:80" }, { address = "172.30.0.1:81" }]\n'
    t = Tier("switches = 1", vips=many_vips(4095) + checked, instances=1, spares=0, coordinators=1)
    t.hop.health_checks["198.51.100.1"] = {80, 81}
    with t:

        def longest_delay_ms() -> float:
            first = len(t.seen)
            with t.meanwhile(lambda _: t.send(TENANTS, udp(tenant(1), ("198.19.0.1", 443), stamp(time()))), 0.002):
                sleep(6)
            sleep(0.5)
            return 1000 * max(s.delay for s in passed(t.seen[first:], OUTSIDE, UDP))

        sleep(3)
        at_rest = longest_delay_ms()
        t.hop.health_checks["198.51.100.1"] = {80}
        changing = longest_delay_ms()
        require("down" in t.must("vip show 198.51.100.1:80"), "no backend is down")
        require(at_rest < 50, f"a packet waits {at_rest:.0f} ms at rest")
        expect(changing < 50, f"as a backend goes down, a packet of an unrelated flow waits {changing:.0f} ms")


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


@case("largest:slots", "", 30, "most-slots-busy", ALONE, fails="of a core with no traffic")
def slots() -> None:
    """A tier of 262,144 slots has two workers, and 100,000 silent flows."""
    with Tier("slots = 262144\nswitches = 1", ["100.64.0.0/24"], spares=0, coordinators=1) as t:
        t.ask(range(1, 100001))
        sleep(10)
        before = cpu_seconds(t.pids["instance-0"])
        sleep(5)
        busy = (cpu_seconds(t.pids["instance-0"]) - before) / 5
        expect(busy < 0.1, f"an instance takes {busy:.0%} of a core with no traffic")
