"""Packets pass once, in order and in time while their slots move."""

import collections
import os
import random
import re
import struct

from rig import *


def expect_once_and_in_order(t, count, flows):
    """Packet `n` was of flow `n % flows`."""
    numbers = [s.number for s in t.seen]
    expect(sorted(numbers) == list(range(count)), f"{len(numbers)} of {count} pass, {len(set(numbers))} different ones")
    expect_in_order(numbers, flows)


def expect_in_order(numbers, flows, rows=""):
    by_flow = [[n for n in numbers if n % flows == flow] for flow in range(flows)]
    late = sum(a >= b for own in by_flow for a, b in zip(own, own[1:]))
    expect(late == 0, f"{late} packets come just after a later one of their flow", rows)


@case("sizes", "B8 B9 D1 D34", 15)
def sizes():
    """Packets of any size, and with IP options, pass whole and in order at the least `mtu`."""

    def packet(n):
        length = random.choice(
            [4, 5, random.randrange(4, 1500), random.randrange(1100, 1300), random.randrange(4, 9000)]
        )
        data = struct.pack("!I", n) + random.randbytes(length - 4)
        return udp(tenant(1 + n % 20), SERVER, data, options=b"\1" * 4 if n % 50 == 0 else b"")

    packets = [packet(n) for n in range(30000)]
    with Tier("mtu = 1280") as t, t.rescaling():
        for n in range(0, 30000, 100):
            t.burst(TENANTS, packets[n : n + 100], wait=0.02)
        sleep(1)
        expect_once_and_in_order(t, 30000, 20)
        expect(all(packets[s.number].endswith(s.data) for s in t.seen), "all are whole")


@case("sizes:long", "D34", 5, load=SLEEPS)
def long_packets():
    """So do packets that are longer than a jumbo frame."""
    lengths = [9216, 9217, 16000, 32000, 65000]
    with Tier() as t:
        out = t.burst(TENANTS, (udp(tenant(1), SERVER, bytes(length - 28)) for length in lengths), wait=1)
        got = [len(s.ip) for s in passed(out, OUTSIDE, UDP)]
        expect(got == lengths, f"of packets of {lengths} bytes, these pass: {got}")


@case("live-changes", "B8 B9 B15", 20)
def live_changes():
    """Changing `mtu`, `hold_deadline`, `linger`, `move_buffer` and the routes in mid-move loses nothing."""

    def change(_):
        changed = text.replace("mtu = 8900", f"mtu = {random.choice([1280, 1500, 8900, 65535])}")
        timing = f'hold_deadline = "{random.choice([20, 30, 40])}ms"\nlinger = "{random.choice([1, 120, 4000])}us"'
        changed = re.sub(r"hold_deadline = .*", timing, changed)
        changed = changed.replace('"64MiB"', random.choice(['"64MiB"', '"64KiB"']))
        changed = changed.replace("[[vips]]", random.choice(["", route("outside", "192.0.2.0/24", 9)]) + "[[vips]]")
        return t.configure(changed, "--force")  # each replaces the last, and may take its route away

    def packet(n):
        return udp(
            tenant(1 + n % 20), SERVER, struct.pack("!I", n) + bytes(random.choice([0, 1400, random.randrange(8000)]))
        )

    with Tier() as t, t.rescaling():
        text = t.config()
        with t.meanwhile(change, 0.1) as changes:
            for n in range(0, 30000, 30):
                t.burst(TENANTS, map(packet, range(n, n + 30)), wait=0.01)
        sleep(1)
        require({code for code, _ in changes} == {0}, [said for code, said in changes if code != 0][:1])
        expect_once_and_in_order(t, 30000, 20)


@case("switches", "B9", 17, "order-across-switches", ALONE, delay=0, settings="")
@case("switches:late-hop", "B9", 17, load=ALONE, delay=0.025, settings="")
@case("switches:small-buffer", "B9", 17, load=ALONE, delay=0.025, settings='limits = { move_buffer = "64KiB" }')
def order_across_switches(delay, settings):
    """A flow whose packets enter by different switches, 2 ms apart, leaves in that order."""

    def overtaken(seconds):
        first, began, n = len(t.seen), now(), 0
        while now() < began + seconds:
            n += 1
            for flow in range(1, 9):
                t.send(TENANTS, udp(tenant(flow), SERVER, struct.pack("!II1300x", n, flow)), n % 3)
            sleep(0.002)
        sleep(0.5)
        newest, late = collections.Counter(), 0
        for s in t.seen[first:]:
            late += s.number < newest[s.src]
            newest[s.src] = max(newest[s.src], s.number)
        return late, len(t.seen) - first, 8 * n

    with Tier(settings) as t:
        t.hop.delay = lambda via: delay
        note("at rest, %d of %d packets are overtaken" % overtaken(6)[:2])
        with t.rescaling() as scales:
            late, got, sent = overtaken(6)
        expect(late == 0 and got == sent, f"in {len(scales)} rescales {got} of {sent} pass, and {late} are overtaken")


@case("slow-hop:mute", "D30 D31", 25, load=ALONE, delay=lambda via: None)
@case("slow-hop:late", "D30 D31", 25, load=ALONE, delay=lambda via: 0.1)
@case("slow-hop:just-mute", "B9 B14 D30 D31", 10, load=ALONE, delay=lambda via: None, since=0)
@case("slow-hop:just-late", "B9 B14 D30 D31", 10, "late-answer", load=ALONE, delay=lambda via: 0.1, since=0)
@case("slow-hop:uneven", "B9 B14 D30 D31", 20, load=ALONE, delay=lambda via: 0.1 * random.random(), since=0, least=0)
def slow_hop(delay, since=15, least=1):
    """A next hop that answers pings late or never blocks no rescale, and is reported.

    Once that is known it aborts no move. Until then a move may be tried again, so that no packet is late.
    At `least` so many moves must go unconfirmed: none need to if some answers come in time."""
    with Tier() as t:
        t.hop.delay = delay
        sleep(since)  # after 15 s the probes have shown it
        with t.rescaling() as scales:
            began, sent = now(), 0
            while now() < began + 5:
                t.burst(TENANTS, (udp(tenant(n), SERVER, stamp(now())) for n in range(1, 201)), wait=0.002)
                sent += 200
        if not since:
            sleep(1)
            out, stamps = passed(t.seen, OUTSIDE, UDP), collections.defaultdict(list)
            for s in out:
                stamps[s.src].append(s.data)
            unsorted = sum(each != sorted(each) for each in stamps.values())
            expect(len(out) == sent and not unsorted, f"{len(out)} of {sent} pass; {unsorted} flows are reordered", "B9")
            slowest = max(s.delay for s in out)
            expect(slowest <= 0.05, f"the slowest packet took {slowest * 1000:.1f} ms", "B14")
        said = "\n".join(said for _, said in scales)
        longest = max(map(float, re.findall(r"longest hold ([\d.]+) ?ms", said)))
        clean = sum(code == 0 and (not since or "; 0 moves aborted" in said) for code, said in scales)
        expect(
            longest < 40 and clean == len(scales),
            f"{clean} of {len(scales)} rescales {'abort nothing' if since else 'complete'}; longest hold {longest} ms",
            "D30",
        )
        counts = [
            sum(map(int, re.findall(r"(\d+) moves? went unconfirmed", said))),
            sum(operation["unconfirmed_moves"] for operation in t.json("history")["operations"]),
            t.metric("instance", "ferry_worker_unconfirmed_moves_total"),
        ]
        expect(
            least <= counts[0] == counts[1] <= counts[2],
            f"commands, history and metric count {counts} unconfirmed moves",
            "D31",
        )


@case("far-path", "B9 D29", 12, extra=0.015)
@case("far-path:past-the-deadline", "B9", 12, "unanswered-release", extra=0.08)
def far_path(extra):
    """One instance is further from the next hop than the others. Packets still arrive there in order."""

    def delay(via):
        return extra if via[1] in far else 0

    with Tier() as t:
        far = t.source_ports("instance-0")
        t.hop.delay = delay
        with t.rescaling(sizes=(3, 2, 3, 1), pause=0.3):
            for turn in range(1500):
                t.burst(TENANTS, (udp(tenant(n), SERVER, turn) for n in range(1, 21)), wait=0.004)
        sleep(1)
        arrivals = collections.defaultdict(list)
        for s in sorted(t.seen, key=lambda s: s.at + delay(s.via)):
            arrivals[s.src].append(s)
        came_nearer = sum(delay(a.via) > delay(b.via) for own in arrivals.values() for a, b in zip(own, own[1:]))
        require(came_nearer, "no flow left the far instance")
        late = sum(a.number > b.number for own in arrivals.values() for a, b in zip(own, own[1:]))
        expect(len(t.seen) == 30000 and not late, f"{len(t.seen)} of 30,000 arrive, and {late} just after a later one")


@case("lossy-fabric", "B8 D33", 20)
def lossy():
    """A tenth of the datagrams between switches and workers is lost, which costs only delay."""
    with Tier(env=BY_UDP) as t:
        traffic = Traffic(t)
        with lossy_fabric(t, 10), t.rescaling():
            traffic.run(12, gap=0.02)
        traffic.judge()


# One socket sends for all the tenants, whichever next hops their routes name.
SENDS_FOR_ALL = """edge.peers = [
  { side = "tenants", prefix = "127.0.0.0/8", speaks_for = ["10.0.0.0/8"] }, { side = "outside", prefix = "127.0.0.0/8" },
]"""


@case("many-hops", "B14 D30 D39 D42", 35, "many-hops", ALONE, 6, sizes=(3, 1, 2))
@case("many-hops:two", "B14 D30 D39 D42", 35, "many-hops", ALONE, 4, sizes=(1, 2))
def many_hops(sizes, hosts=1000):
    """A tier with a route for each tenant's host moves its flows in time, and loses nothing."""

    def cores_of(name):
        kind, _, n = name.partition("-")
        return [cores[int(n)]] if kind == "instance" else [cores[most]] if kind == "switch" else cores[most + 1 :]

    def replies(seconds):
        def send(edge):
            for _ in range(1000 * seconds):
                for public in random.choices(flows, k=10):
                    t.send(OUTSIDE, udp(SERVER, public, stamp(now())), 1, edge)
                sleep(0.0007)

        first = len(t.seen)
        with own_process(send):
            pass
        sleep(2)
        delays = [s.delay for s in t.seen[first:]]
        return 10000 * seconds - len(delays), sum(delay > 0.05 for delay in delays), max(delays) * 1e3

    cores, text = sorted(os.sched_getaffinity(0)), "%d packets are lost, %d take over 50 ms, and the slowest %d ms"
    require(len(cores) >= 2 * (most := max(sizes)), f"it needs {2 * most} cores")
    routes = [
        route("tenants", f"{tenant(n)[0]}/32", 4790, host=f"127.252.{n >> 8}.{n & 255}") for n in range(1, hosts + 1)
    ]
    settings = f"slots = 64\n{SENDS_FOR_ALL}"
    t = Tier(settings, public=["203.0.113.0/28"], routes=TO_OUTSIDE + "".join(routes), vips="", spares=most - 2)
    Hop(t, 4790, "0.0.0.0")
    with t:
        t.pin(cores_of)
        opening = (udp((tenant(n)[0], port), SERVER, n) for port in range(5000, 5008) for n in range(1, hosts + 1))
        flows = [s.src for s in t.burst(TENANTS, opening, wait=0.5)]
        note("at first " + text % replies(3))
        note("at rest " + text % replies(6))
        with t.rescaling(sizes, pause=1) as scales:
            result = replies(6)
        shed = t.metric("switch", "ferry_switch_shed_total")
        expect(result[1] == 0, f"in {len(scales)} rescales " + text % result, "B14 D30")
        expect(
            result[0] == 0, f"{result[0]} are lost: {shed} were shed, and {socket_drops()} met a full socket", "D39 D42"
        )


@case("evening", "B3", 115, load=ALONE, cores=8)
def evening():
    """Harborline's 40 instances, 200 switches and 12 million flows go to 64 instances, with few packets."""
    public, routes = ["203.0.112.0/24", "203.0.113.0/25"], TO_TENANTS + TO_OUTSIDE + route(
        "backends", "0.0.0.0/0", 4790
    )
    with Tier("switches = 200", public, routes, env=BY_UDP, instances=40, spares=24) as t, udp_socket((t.host, 4790)):
        flood = [compiled("flood"), t.host, "vip", "udp"]
        require(t.spawn([*flood, 150000, 90]).wait() == 0, "the flows opened too slowly")
        traffic = Traffic(t, tenants=200, switches=200, wait=3)  # 264 nodes share the cores
        t.spawn([*flood, 150000, 120])
        with t.meanwhile(lambda _: traffic.run(0.2, gap=0.1), 0):
            sleep(2)
            flows = sum(instance["flows"] for instance in t.json("status")["instances"])
            require(flows >= 12e6, f"it has only {flows} flows")
            began, (code, said) = now(), t.ferry("scale 64 --force")
        expect(code == 0 and len(t.serving()) == 64, f"with {flows} flows, after {now() - began:.1f} s: {said[-300:]}")
        shed = t.metric("switch", "ferry_switch_shed_total")
        note(
            f"{shed} packets were shed, and {socket_drops(*range(EDGE_PORT, EDGE_PORT + 200))} met a switch's full socket"
        )
        traffic.judge()
