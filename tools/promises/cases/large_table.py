"""A routing table of megabytes, within the stated limits, on slow links to the log and to the nodes."""

import contextlib
from time import sleep

from rig.faults import narrow
from rig.packets import SERVER
from rig.tier import HOP_PORT, ONE_VIP, Tier, eventually
from rig.verdicts import case, expect, require


def tenants(numbers: range) -> str:
    """Each has eight routes, and takes about 420 bytes of the table."""
    via = f'via = ["HOST:{HOP_PORT}"], mac = "02:00:00:00:00:01"'
    routes = ", ".join(f'{{ prefix = "10.0.{n}.0/24", {via} }}' for n in range(8))
    return "".join(f"[tenants.t{n}]\nvni = {1000 + n}\nroutes = [{routes}]\n" for n in numbers)


@case("large-table:snapshot", "D43 N19", 90, "snapshot-deposes")
def snapshot() -> None:
    """The log's members have links of 50 Mbit/s. Small commands make a snapshot of 6.7 MB due, and then an instance dies."""
    with Tier(vips=ONE_VIP + tenants(range(16000))) as t:
        sleep(2)
        ports, leader = t.ports("coordinator-0", "--log"), t.json("status")["leader"]
        narrow(50, *(f"dport {port}" for port in ports), *(f"sport {port + 1}" for port in ports))
        done = 0
        with contextlib.suppress(OSError):
            while done < 1100 and t.api("POST", "/v1/operations", "rebalance", coordinator=leader)[0] < 300:
                done += 1
        require(done > 500, f"only {done} commands passed, and a snapshot is due after 1,024 batches")
        sleep(5)
        t.kill("instance-0")
        sleep(10)
        opened = len(t.syn(range(1, 201), SERVER, wait=1))
        expect(opened == 200, f"after a snapshot was due, and 10 s after a death, {opened} of 200 connections open")


@case("large-table:joins", "N19", 90, "joins-never-end")
def joins() -> None:
    """Twelve workers ask for a table of 6.7 MB at once, over a link that needs 21 s for that."""
    with Tier(vips=ONE_VIP + tenants(range(16000)), instances=1, spares=4, workers=3, coordinators=1) as t:
        spares = [f"instance-{n}" for n in range(1, 5)]
        t.signal("TERM", *spares)
        require(eventually(lambda: not any(map(t.is_alive, spares))), "the spares do not leave")
        narrow(30, f"sport {t.ports('instance-0', '--coordinators')[0]}")
        t.start(*spares)
        eventually(lambda: all(map(t.is_ready, spares)), 60)
        ready = sum(map(t.is_ready, spares))
        expect(ready == 4, f"{ready} of 4 instances are ready after a minute")
