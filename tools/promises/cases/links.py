"""Links that have a rate and a queue, and workers that have too much to do."""

import os
import random
import re
import socket
import struct
import threading

from rig import *

from .moves import expect_in_order, expect_once_and_in_order


class BusyLink(Tier):
    """One flow fills some of the link to its next hop, at an even pace."""

    def __init__(self, percent, mbit, echo_delay):
        narrow(mbit, "dport 4790", burst="15k")
        super().__init__(instances=1, routes=TO_TENANTS + route("outside", "0.0.0.0/0", 4790))
        Hop(self, 4790, delay=lambda via: echo_delay)
        self.rate = percent * mbit * 1e4 / 8 / 1464

    def stream(self, seconds):
        """Returns how many were lost, and those that arrived."""
        first, count = len(self.seen), int(self.rate * seconds)
        head = vxlan(TENANTS, udp(tenant(1), SERVER, bytes(1372))[:28])

        def send(edge):
            due = now()
            for n in range(count):
                due = max(due + 1 / self.rate, now() - 0.001)
                while now() < due:
                    pass
                edge.sendto(head + struct.pack("!I1368x", n), self.edge())

        with own_process(send):
            pass
        sleep(2)
        return count - len(self.seen) + first, self.seen[first:]

    def __enter__(self):
        super().__enter__()
        sleep(2)
        note(f"at rest, {self.stream(8)[0]} of {self.rate * 8:.0f} packets are lost")
        return self

    def full_link_drops(self):
        return f"the tier counts {self.metric('instance', 'ferry_worker_full_link_drops_total')} as full_link"


@case("busy-link", "B8 B15", 30, "egress-drops", ALONE, 4, echo_delay=None)
@case("busy-link:late-hop", "B8 B15", 30, "egress-drops", ALONE, 4, echo_delay=0.027)
def busy_link(echo_delay):
    """A move drops nothing on a link of 400 Mbit/s that is 85% full."""

    def swap(n):
        t.ferry("scale 2 --force")
        return t.ferry(f"drain {n % 2} --force")

    with BusyLink(85, 400, echo_delay) as t:
        with t.meanwhile(swap, 1):
            lost, out = t.stream(8)
        moves = [b.at for a, b in zip(out, out[1:]) if a.via != b.via]
        # A loopback device whose queue is served by several cores reorders by itself, so gaps are sought among all that came.
        in_turn = sorted(out, key=lambda seen: seen.number)
        gaps = [(b.at, b.number - a.number - 1) for a, b in zip(in_turn, in_turn[1:])]
        by_move = [sum(abs(gap) for at, gap in gaps if move <= at < move + 0.15) for move in moves]
        require(moves, "the flow never moved")
        expect(
            lost == 0 and not any(gap for _, gap in gaps),
            f"{lost} are lost, and just after each move {by_move}; {t.full_link_drops()}",
        )
        # That reordering is over in microseconds, so it does not reach across a move's pause.
        crossed = sum(a.via != b.via and a.at > b.at for a, b in zip(in_turn, in_turn[1:]))
        expect(crossed == 0, f"in {crossed} moves the new owner's first packet overtook the old one's last")


@case("busy-link:short-stall", "B8 D45", 30, "egress-drops", ALONE, 3, stall=0.3)
@case("busy-link:stall", "B8 D45", 30, "egress-drops", ALONE, 3, stall=1)
def stall_on_a_busy_link(stall):
    """A frozen instance drops nothing on a link of 100 Mbit/s that is half full."""
    with BusyLink(50, 100, 0) as t:
        threading.Timer(1, t.signal, ("STOP", "instance-0")).start()
        threading.Timer(1 + stall, t.signal, ("CONT", "instance-0")).start()
        lost, _ = t.stream(8)
        expect(lost == 0, f"with its instance frozen for {stall} s, {lost} are lost; {t.full_link_drops()}")


@case("full-link", "D36 D38 D53 D90", 25, load=ALONE)
def full_link():
    """A full link delays no other, a backlog leaves within 400 ms, and a lowered store drops nothing."""
    narrow(2, "dport 4790")
    with Tier(env=BY_UDP, routes=route("tenants", "10.0.0.0/8", 4790) + TO_OUTSIDE) as t:
        Hop(t, 4790)
        publics, first = list(t.ask(range(1, 101)).values()), len(t.seen)
        for _ in range(2000):
            for public in random.sample(publics, 5):
                t.send(OUTSIDE, udp(SERVER, public, bytes(1000)))
            t.send(TENANTS, udp(tenant(1), SERVER, stamp(now())))
            sleep(0.001)
        expect("full link" in t.must("status"), "the status tells of the full link", "D90")
        sleep(4)
        delays = [s.delay for s in passed(t.seen[first:], OUTSIDE)]
        expect(
            len(delays) == 2000 and max(delays) < 0.02,
            f"beside it, the longest delay is {max(delays) * 1e3:.1f} ms",
            "D36",
        )
        dropped = 10000 - len(passed(t.seen[first:], TENANTS))
        counted = t.metric("instance", "ferry_worker_full_link_drops_total")
        expect(0 <= counted - dropped < 20, f"{dropped} are dropped, and {counted} counted, with markers", "D36")

        first = len(t.seen)
        with cut_from_switches(t, "instance-0"):
            for _ in range(60):
                t.burst(TENANTS, (udp(tenant(n % 100 + 1), SERVER, bytes(500)) for n in range(500)), wait=0.07)
            code, said = t.configure(re.sub(r"(switch_store) = .*", r'\1 = "4MiB"', t.config()))
            backlog = len(t.seen)
        sleep(4)
        got, took = len(t.seen) - first, t.seen[-1].at - t.seen[backlog].at
        expect(code == 0 and got == 30000, f"{got} of 30,000 pass after the store is lowered: {said}", "D38")
        expect(took < 0.45, f"the backlog of {len(t.seen) - backlog} left in {took * 1e3:.0f} ms", "D53")


@case("full-store", "D38", 12)
def full_store():
    """A switch is sent 400 MB for an instance that it cannot reach. It takes twice `switch_store_total` at most."""
    with Tier('limits = { switch_store_total = "32MiB" }', env=BY_UDP, instances=1) as t:
        before, packet = megabytes(t.pids["switch-0"]), udp(tenant(1), SERVER, bytes(8000))
        with cut_from_switches(t, "instance-0"):
            t.burst(TENANTS, [packet] * 50000, wait=1.5)
            grown = megabytes(t.pids["switch-0"]) - before
        require(grown > 8, "it has stored nothing")
        expect(grown <= 64, f"it has grown by {grown:.0f} MiB")


@case("full-link:queue", "D36", 10, "slow-to-drop", ALONE)
def queue_of_a_full_link():
    """A link of 100 Mbit/s is offered twice that. Its packets are dropped after 20 ms, so those that pass are prompt."""
    narrow(100, "dport 4790", burst="32k")
    with Tier(instances=1, routes=TO_TENANTS + route("outside", "0.0.0.0/0", 4790)) as t:
        Hop(t, 4790)
        with paced(t, 200e6 / 8 / 8064, 4, 8000, 1):
            pass
        sleep(2)
        require(t.metric("instance", "ferry_worker_full_link_drops_total"), "the link was never full")
        waits = [arrived - sent for sent, arrived in journeys(t)]
        # The link's own queue, in the kernel, has the other 30 ms.
        expect(max(waits) < 0.05, f"they wait up to {max(waits) * 1e3:.0f} ms, and the last {waits[-1] * 1e3:.0f} ms")


def journeys(t):
    """When each packet of `paced` was sent, and when it arrived."""
    return [(*struct.unpack("!d", s.data[4:12]), s.at) for s in t.seen]


def paced(t, rate, seconds, size, flows, switches=1):
    """Sends to these flows in turn, evenly, from a process of its own. A packet has its number and its time."""

    def send(edge):
        due = now()
        for n in range(int(rate * seconds)):
            until(due := max(due + 1 / rate, now() - 0.002))
            data = (struct.pack("!I", n) + stamp(now())).ljust(size - 28, b"\0")
            t.send(TENANTS, udp(tenant(1 + n % flows), SERVER, data), n % switches, edge)

    return own_process(send)


# It has one core, since a loopback device whose queue is served by several reorders by itself.
@case("full-link:drain", "B9 D30 D65", 25, "full-link-blocks-drain", ALONE, 1)
def drain_beside_a_full_link():
    """Forty flows offer 24 Mbit/s to an instance's link of 20. SIGTERM still empties that instance, and in order."""
    with Tier("slots = 4", instances=1) as t:
        connections = t.connect(range(101, 301))
        narrow(20, *(f"sport {port}" for port in t.source_ports("instance-0")), burst="32k", shared=True)
        with paced(t, 24e6 / 8 / 1464, 16, 1400, 40):
            sleep(3)
            signalled = now()
            t.signal("TERM", "instance-0")
            left = eventually(lambda: not t.is_alive("instance-0"), 12)
            aborted = sum(operation["aborted_moves"] for operation in t.json("history")["operations"])
            expect(left, f"it has {'left' if left else 'not left'} within 12 s", "D65")
            expect(aborted == 0, f"{aborted} moves aborted", "D30")
        sleep(2)
        out = passed(t.seen, OUTSIDE, UDP)
        # A full link's packets queue for seconds before any is dropped: see journal/bugs/slow-to-drop.md.
        # Only those sent before the signal count, since a move can delay the others as much.
        trips = [(*struct.unpack("!d", s.data[4:12]), s.at) for s in out]
        longest_wait = max(at - sent for sent, at in trips if sent < signalled)
        require(len(out) < 32500 or longest_wait > 0.25, "the link was never full")
        expect_in_order([s.number for s in out], 40, "B9")
        expect(t.alive(connections) == 200, "no connection has ended", "D65")


@case("jam:busy", "D33 D39", 25, "jammed-link", ALONE, mbit=100, queue=150000, use=0.85, mtu=1500, switches=3)
@case("jam:jumbo", "D33 D39", 25, load=ALONE, mbit=100, queue=150000, use=0.6, mtu=8900, switches=3)
@case("jam:slow", "D33 D39", 25, load=ALONE, mbit=20, queue=64000, use=0.5, mtu=1500, switches=30)
def jam(mbit, queue, use, mtu, switches):
    """The link from the switches to an instance has room for its traffic. After a cut of half a second it catches up."""

    def longest_delay(since, seconds):
        return max((at - sent for sent, at in journeys(t) if since <= sent < since + seconds), default=float("inf"))

    with Tier(f"switches = {switches}\nmtu = {mtu}", env=BY_UDP, instances=1, spares=0) as t:
        bottleneck(mbit, queue, f"dport {t.ports('instance-0', '--listen')[0]}")
        size = mtu - 200
        rate, began = use * mbit * 1e6 / 8 / (size + 120), now()  # with the headers of the tier and of the link
        with paced(t, rate, 15, size, switches, switches):
            sleep(3)
            with deaf(t, "instance-0"):
                sleep(0.5)
        sleep(3)
        before, after = longest_delay(began + 1, 1), longest_delay(began + 14, 1)
        note(f"before the cut, packets took up to {before * 1e3:.0f} ms")
        expect(after < 0.05, f"10 s after it, they take up to {after * 1e3:.0f} ms", "D33")
        expect_once_and_in_order(t, int(rate * 15), switches)


def expect_short_waits(t, rows=""):
    probes = passed(t.seen, OUTSIDE, UDP)
    late = [s.at - s.delay - (probes[0].at - probes[0].delay) for s in probes if s.delay >= 0.25]
    when = f"; those over 250 ms were sent from {min(late):.2f} to {max(late):.2f} s" if late else ""
    expect(not late, f"the longest wait was {max(s.delay for s in probes) * 1e3:.0f} ms{when}", rows)


def offer(t, edge, bundles, rate, seconds, each_millisecond=lambda: None):
    """Sends these bundles of 60 packets in turn, to the switches in turn."""
    began, sent = now(), 0
    while now() < began + seconds:
        while sent * 60 < (now() - began) * rate:
            edge.sendto(bundles[sent % len(bundles)], t.edge(sent % 3))
            sent += 1
        each_millisecond()
        sleep(0.001)
    return sent * 60


@case("shared-core", "D41", 18, "shared-core", ALONE, 4)
def shared_core():
    """An overloaded worker's packets wait 250 ms at most, also if another process uses its core."""
    core, *others = sorted(os.sched_getaffinity(0))
    load = bundle(TENANTS, [udp(tenant(1000 + n), ("198.19.0.1", 9), bytes(n)) for n in range(60)])
    with Tier(instances=1, routes=ROUTES + route("outside", "198.19.0.0/16", 4790)) as t, udp_socket((t.host, 4790)):
        t.pin(lambda name: [core] if name == "instance-0" else others)
        hog = t.spawn(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
        offer(t, t.hop.socket, [load], 400000, 6, lambda: t.send(TENANTS, udp(tenant(1), SERVER, stamp(now()))))
        hog.kill()
        sleep(6)
        note(f"{t.metric('switch', 'ferry_switch_shed_total')} packets were shed")
        expect_short_waits(t)


@case("overload", "D40 D41", 15, load=ALONE, cores=4)
def overload():
    """A worker is offered more than it can carry. What is not counted as shed comes out, soon, and nothing is reset."""
    core, *others = sorted(os.sched_getaffinity(0))
    load = bundle(TENANTS, [udp(tenant(1000 + n), ("198.19.0.1", 9), bytes(n)) for n in range(60)])
    routes, probes = ROUTES + route("outside", "198.19.0.0/16", 4790), []

    def probe():
        probes.append(t.send(TENANTS, udp(tenant(1), SERVER, stamp(now())), through=prober))

    with Tier(instances=1, routes=routes) as t, udp_socket((t.host, 4790)) as sink, udp_socket() as prober:
        t.pin(lambda name: [core] if name == "instance-0" else others)
        sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)  # so that the kernel counts what comes, as dropped
        connections = t.connect(range(101, 301))
        t.seen.clear()
        sent = offer(t, t.hop.socket, [load], 1500000, 5, probe) + len(probes)
        sleep(3)
        shed, out = t.metric("switch", "ferry_switch_shed_total"), socket_drops(4790) + len(t.seen)
        require(shed and not socket_drops(EDGE_PORT, EDGE_PORT + 1, EDGE_PORT + 2), "the worker was not the bottleneck")
        expect(-2 <= out + shed - sent < 50, f"of {sent}, {shed} are shed, and {out} come out, with markers", "D40")
        expect(passed(t.seen, OUTSIDE, UDP) == t.seen, "nothing is refused", "D40")
        expect_short_waits(t, "D41")
        expect(t.alive(connections) == 200, "no connection has ended", "D40")


@case("unforced", "D61", 10, load=ALONE, cores=4)
def unforced():
    """A shrink that would overload a worker is refused."""
    packets = [udp(tenant(1 + n), SERVER, bytes(n % 60)) for n in range(600)]
    bundles = [bundle(TENANTS, packets[n : n + 60]) for n in range(0, 600, 60)]
    with Tier(routes=route("outside", "0.0.0.0/0", 4790)) as t, udp_socket((t.host, 4790)):
        for rate in 750000, 1100000, 1600000:  # a faster machine needs more
            with own_process(lambda edge: offer(t, edge, bundles, rate, 4.5)):
                sleep(3)
                busy = [round(instance["busy"], 2) for instance in t.json("status")["instances"]]
                if sum(busy) > 1.1:
                    (scaled, said), (drained, _) = t.ferry("scale 1"), t.ferry("drain 0")
                    return expect(scaled == drained == 2, f"busy {busy}: {said}")
        require(False, f"the workers are only this busy: {busy}")
