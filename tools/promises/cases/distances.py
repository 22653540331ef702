"""Nodes that are far from each other, or from a next hop."""

import functools

from rig import *

from .moves import expect_once_and_in_order


@case("far-worker", "B12 B16 D43", 45, "far-worker", SLEEPS)
def far_worker():
    """An instance's paths grow, little by little, until a round trip takes over a lease. Its slots do not stay silent."""
    distance = 0
    with Tier(env=BY_UDP, spares=0) as t:
        behind_relays(t, "instance-1", delay=lambda: distance)
        require(eventually(lambda: t.ferry("scale 2")[0] == 0), "it does not serve")
        [port] = t.ports("instance-1", "--listen")
        delay_line(lambda *_: distance, f"sport {port}", f"dport {port}")
        old = t.connect(range(1, 201))
        require(len(old) == 200, "connections did not open")
        for tenths in range(1, 16):
            distance = tenths / 10
            sleep(0.5)
        sleep(15)
        out = t.burst(TENANTS, (tcp(tenant(n), SERVER, ACK, 1000, 5000, b"x") for n in old), wait=5)
        heard = sum(s.vni == OUTSIDE or s.flags & RST > 0 for s in out)
        expect(heard == 200, f"15 s later, {heard} of 200 packets of its tier's flows pass or are reset", "B12 D43")
        out = t.burst(TENANTS, (tcp(tenant(n), SERVER, SYN, 999) for n in range(1001, 1201)), wait=5)
        opened = len(passed(out, OUTSIDE))
        expect(opened == 200, f"{opened} of 200 new connections open", "B16")


@case("far-pair", "D37", 20, load=ALONE)
def far_pair():
    """Two instances of three are 25 ms apart. One of them is drained, and the other gets its share all the same."""
    pair = "instance-0", "instance-2"

    @functools.cache
    def is_of_the_pair(port):
        return any(own == port for name in pair for kind in ("tcp", "udp") for own, _, _ in t.sockets(name, kind))

    with Tier(env=BY_UDP, instances=3, spares=0) as t:
        matches = [f"{end} {t.ports(name, '--listen')[0]}" for name in pair for end in ("sport", "dport")]
        delay_line(lambda *ports: 0.025 * all(map(is_of_the_pair, ports)), *matches)
        traffic = Traffic(t)
        with t.meanwhile(lambda _: traffic.run(0.2), 0), t.meanwhile(lambda _: t.must("status"), 0.02) as statuses:
            code, said = t.ferry("drain 0")
        slots = [instance["slots"] for instance in t.json("status")["instances"]]
        require("; 0 moves aborted" not in said, f"the distance hindered no move: {said}")
        expect(code == 0 and slots[0] == 0 and slots[2] >= 26, f"they have {slots} slots after {said}")
        words = {line.strip() for status in statuses for line in status.splitlines() if "instances 0 and 2" in line}
        expect(words, f"the status says {sorted(words)[:1]}")
        traffic.judge()


@case("stalled-path", "B9", 15, "unanswered-release")
def stalled_path():
    """An instance's path to the next hop stalls for 0.3 s as it is drained. Packets still arrive there in order."""
    stalled_until = 0

    def send(turn):
        t.burst(TENANTS, (udp(tenant(1 + n % 20), SERVER, n) for n in range(20 * turn, 20 * turn + 20)), wait=0)

    with Tier(instances=1) as t:
        delay_line(lambda *_: stalled_until - now(), *(f"sport {port}" for port in t.source_ports("instance-0")))
        with t.meanwhile(send, 0.005) as turns:
            for _ in range(3):
                sleep(1.5)
                stalled_until = now() + 0.3
                t.must("drain 0")
                sleep(1)
                t.must("fill 0")
                t.must("drain 1")
        sleep(1)
        expect_once_and_in_order(t, 20 * len(turns), 20)
