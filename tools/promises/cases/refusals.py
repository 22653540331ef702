"""New UDP flows that are refused after a death, though the tier has room for them."""

from time import sleep

from rig.hosts import passed
from rig.packets import BACKENDS, ICMP, OUTSIDE, UDP, VIP, udp
from rig.tier import COORDINATORS, ONE_VIP, Tier, eventually, vip
from rig.verdicts import SLEEPS, case, expect, require

QUIET_VIP = ("198.51.100.2", 80)


@case("refusals:beside-a-flood", "B16 D49", 25, "shared-refusal-notes")
def beside_a_flood() -> None:
    """A successor refuses 60,000 clients of one VIP once each. Another VIP's clients then try three times."""
    vips = ONE_VIP + vip("{}:{}".format(*QUIET_VIP), "172.16.0.9:8080")
    with Tier("slots = 8\nlimits.max_flows_per_instance = 10000", vips=vips, instances=1) as t:
        t.kill("instance-0")
        require(eventually(lambda: t.serving() == [1]), "there was no failover")
        sleep(1)
        flood = t.burst(OUTSIDE, (udp((f"100.65.{n >> 8}.{n & 255}", 2000), VIP, n) for n in range(60000)))
        require(len(passed(flood, OUTSIDE, ICMP)) > 30000, "the flood was not refused")
        admitted = set()
        for _ in range(3):
            seen = t.burst(OUTSIDE, (udp((f"100.64.0.{n}", 2000), QUIET_VIP, n) for n in range(100)), wait=1.3)
            admitted |= {s.number for s in passed(seen, BACKENDS, UDP)}
        expect(len(admitted) == 100, f"{len(admitted)} of 100 clients are admitted when they try again")


@case("refusals:no-leader", "B16", 35, "udp-refused-with-no-leader", SLEEPS, fails="new flows opened in each second")
def no_leader() -> None:
    """The coordinators, a switch and one of two instances are dead. Brief UDP flows go on opening, for many hold times."""
    settings = """limits.max_flows_per_instance = 2000
        timing.router_hold_time = "3s"
        timeouts = { udp = "3s", icmp = "3s", dns_ntp = "3s", port_hold_down = "3s" }"""
    with Tier(settings, spares=0) as t:
        t.kill(*COORDINATORS, "switch-2", "instance-1")
        opened = [len(t.ask(range(1 + 300 * n, 301 + 300 * n), wait=1)) for n in range(25)]
        require(opened[0] > 100, "the surviving instance opens no flows")
        expect(min(opened) > 100, f"of 300, half of them in the survivor's slots, these new flows opened in each second: {opened}")
