"""A flood at one VIP, of twice what its worker carries, beside a tenant that makes requests through the NAT."""

import itertools
import os
import statistics
import subprocess
import sys

from rig import *

from .floods import FLOODED

ACME = 77  # its VNI
NEIGHBOUR = f"""[tenants.acme]
vni = {ACME}
routes = [{{ prefix = "10.0.0.0/8", via = ["HOST:{HOP_PORT}"], mac = "02:00:00:00:00:01" }}]
"""
REQUESTS_PER_S, LONGEST_S = 200, 0.05
FIRST_PPS, TIMES_CAPACITY = 1e6, 2
FLOOD_S, DRAIN_S = 8, 30


class Requests:
    """The tenant and its server. A request opens a connection and is answered, so it crosses the tier four times."""

    def __init__(self, tier: Tier) -> None:
        self.tier, tier.seen = tier, self
        self.began: list[float] = []
        self.answered: dict[int, float] = {}
        self.public: dict[int, tuple[str, int]] = {}
        self.still_open: set[int] = set()

    def begin(self, n: int) -> None:
        self.began.append(now())
        self.tier.send(ACME, tcp(tenant(n + 1), SERVER, SYN, 999, n), n % 3)

    def append(self, seen: Seen) -> None:
        """Takes each packet that the next hop gets."""
        if seen.proto != TCP or seen.flags & RST:
            return
        if seen.flags == SYN:
            self.public[seen.ack] = seen.src
            self.tier.send(OUTSIDE, tcp(SERVER, seen.src, SYN | ACK, seen.ack, 1000), seen.ack % 3)
        elif seen.flags == SYN | ACK:
            self.tier.send(ACME, tcp(seen.dst, SERVER, ACK, 1000, seen.seq + 1, b"?"), seen.seq % 3)
        elif seen.data == b"?":
            self.tier.send(OUTSIDE, tcp(SERVER, seen.src, ACK, seen.ack, 1001, b"!"), (seen.ack - 1) % 3)
        elif seen.data == b"!":
            self.answered[seen.seq - 1] = seen.at
        else:
            self.still_open.add(seen.seq - 2)

    def times(self, since: float, until: float) -> list[float]:
        return [self.answered[n] - at for n, at in enumerate(self.began) if since <= at < until and n in self.answered]

    def count_open(self) -> int:
        for n, public in self.public.items():
            self.tier.send(OUTSIDE, tcp(SERVER, public, ACK, n + 2, 1001), n % 3)
            sleep(0.0001)
        sleep(0.5)
        return len(self.still_open)


def totals(t: Tier) -> tuple[float, int, int]:
    carried, shed = (t.metric("switch", f"ferry_switch_{name}_total") for name in ("packets", "shed"))
    return now(), carried + shed, carried


def flooded_vip(kind: str, sources: int, env: dict[str, str]) -> None:
    """Beside a flood at one VIP, another tenant loses nothing and is answered within 50 ms, and a drain completes."""
    sys.setswitchinterval(0.0002)
    cores = sorted(os.sched_getaffinity(0))
    places = {"instance": cores[:3], "switch": cores[3:6], "vip": cores[6:]}
    with Tier(instances=1, env=env, **FLOODED | {"vips": FLOODED["vips"] + NEIGHBOUR}) as t:
        flood = t.spawn([compiled("vip-flood", "-pthread"), t.host, kind, sources], stdin=subprocess.PIPE, bufsize=0)
        t.pids["vip-flood"] = flood.pid
        t.pin(lambda name: places.get(name.split("-")[0], cores[2:3]) or cores)
        requests, pps = Requests(t), FIRST_PPS
        with t.meanwhile(requests.begin, 1 / REQUESTS_PER_S):
            sleep(1)
            readings = [totals(t)]
            began = now()
            while now() < began + FLOOD_S:
                flood.stdin.write(b"%d\n" % pps)
                sleep(0.25)
                readings.append(totals(t))
                (_, *before), (_, *after) = readings[-2:]
                pps *= (1.1 * TIMES_CAPACITY * (after[1] - before[1]) / (after[0] - before[0])) ** 0.7
            drain_began, flows = now(), t.metric("instance", "ferry_worker_flows")
            code, said = t.ferry("drain 0", limit=DRAIN_S)
            drain_ended = now()
            sleep(1)
        flood.stdin.write(b"0\n")
        sleep(1)

        span, offered, carried = (last - first for first, last in zip(readings[len(readings) // 2], readings[-1]))
        note(f"{offered / span:,.0f} packets a second were offered and {carried / span:,.0f} carried; {flows:,} flows")
        require(offered >= TIMES_CAPACITY * carried, "the flood was too slow")
        moments = [0, began, drain_began, now()]
        for phase, times in zip(("at rest", "in the flood", "in the drain"), itertools.pairwise(moments)):
            took = requests.times(*times)
            slow = sum(it >= LONGEST_S for it in took)
            figures = f"{1e3 * statistics.median(took):.1f} ms at the median and {1e3 * max(took):.1f} at most"
            expect(not slow, f"{phase}, {len(took)} requests took {figures}; {slow} took 50 ms or more", "D39")
        asked, answered, kept = len(requests.began), len(requests.answered), requests.count_open()
        expect(asked == answered == kept, f"of {asked} requests {answered} were answered, and {kept} are still open")
        expect(code == 0, f"after {drain_ended - drain_began:.1f} s the drain says: {said[-100:]}", "B1")


for kind, sources in itertools.product(("syns", "udp", "handshakes"), (1, 200, 100_000)):
    for suffix, env in ("", {}), ("-by-udp", BY_UDP):
        if sources == 200 or not env:
            name, bugs = f"flooded-vip:{kind}-{sources}{suffix}", "flood-harms-open-flows syn-flood"
            case(name, "B1 B16 D28 D39", 40, bugs, ALONE, 8, kind=kind, sources=sources, env=env)(flooded_vip)
