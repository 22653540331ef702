"""What the tier takes at its edge, what it answers, and where it sends."""

import collections
import random

from rig import *

SIDES = ", ".join(f'{{ side = "{side}", prefix = "HOST/32" }}' for side in ("tenants", "outside", "backends"))


@case("wrong-ends", "D3", 5)
def wrong_ends():
    """A reply passes only from its flow's remote address and port, and in its protocol."""
    with Tier() as t:
        flows, connections = t.ask(range(1, 51)), t.connect(range(51, 101))
        for wrong in (SERVER[0], 444), ("198.18.0.9", 443):
            expect(t.answer(flows, wrong) == (0, 0), f"no UDP from {wrong} passes")
            out = t.burst(OUTSIDE, (tcp(wrong, public, ACK, 5000, 1000) for public in connections.values()))
            expect(not passed(out, TENANTS), f"no TCP from {wrong} passes")
        expect(t.alive(flows) == 0, "no TCP passes to a UDP flow")
        expect(t.answer(connections) == (0, 0), "no UDP passes to a TCP flow")
        expect(t.answer(flows) == (50, 0) and t.alive(connections) == 50, "the right ends' packets pass")


@case("strays", "D8 D20 D22 D23", 12, "unanswered-strays")
def strays():
    """A packet with no flow gets one answer, if it is for the tier. Fragments with a gap are dropped and counted."""
    free, backend, third = (PUBLIC, 60001), ("172.16.0.1", 8080), ("192.0.2.77", 9)
    answered = {
        "UDP": udp(SERVER, free),
        "an ACK": tcp(SERVER, free, ACK, 1, 1),
        "a SYN-ACK": tcp(SERVER, free, SYN | ACK, 1, 1),
        "UDP to a port under the pool's": udp(SERVER, (PUBLIC, 22)),
        "UDP to another port of a VIP": udp(SERVER, (VIP[0], 81)),
        "a SYN to another port of a VIP": tcp(SERVER, (VIP[0], 81), SYN, 1),
        "an ACK to a VIP": tcp(SERVER, VIP, ACK, 1, 1),
        "an echo reply": echo_reply(SERVER[0], *free, 1),
        "an echo": echo(SERVER[0], *free, 1),
        "an echo to a VIP": echo(SERVER[0], VIP[0], 9, 1),
    }
    ignored = {
        "a SYN": tcp(SERVER, free, SYN, 1),
        "a reset": tcp(SERVER, free, RST, 1),
        "an ICMP error": icmp(SERVER[0], PUBLIC, 3, 3, bytes(4) + udp(free, SERVER)),
    }
    for_others = {
        "UDP for a third party": udp(SERVER, third),
        "an ACK for a third party": tcp(SERVER, third, ACK, 1, 1),
        "UDP for a tenant": udp(SERVER, tenant(1)),
        "UDP for a backend": udp(SERVER, backend),
    }
    from_inside = {
        "a tenant's ACK": (TENANTS, tcp(tenant(900), SERVER, ACK, 1, 1)),
        "a tenant's echo reply": (TENANTS, echo_reply(tenant(900)[0], SERVER[0], 1, 1)),
        "a tenant's GRE": (TENANTS, ip(47, tenant(900)[0], SERVER[0], bytes(20))),
        "a backend's ACK": (BACKENDS, tcp(backend, SERVER, ACK, 1, 1)),
        "a backend's SYN": (BACKENDS, tcp(backend, SERVER, SYN, 1)),
        "a backend's UDP": (BACKENDS, udp(backend, SERVER)),
    }

    def dropped():
        return t.metric("switch", "ferry_switch_dropped_total") + t.metric("instance", "ferry_worker_dropped_total")

    with Tier(routes=TO_TENANTS + route("outside", "198.18.0.0/16") + TO_BACKENDS) as t:
        t.ask([1])
        for packets, count, row in (answered, 1, "D8"), (ignored, 0, "D8"), (for_others, 0, "D22"):
            for what, packet in packets.items():
                sides = [s.vni for s in t.burst(OUTSIDE, [packet])]
                expect(sides == [OUTSIDE] * count, f"from outside, {what} gets {len(sides)} answers", row)
        for what, (vni, packet) in from_inside.items():
            sides = [s.vni for s in t.burst(vni, [packet])]
            expect(sides == [vni], f"{what} with no flow gets {len(sides)} answers", "D8")
        sources = {s.src[0] for s in t.seen if s.proto == ICMP or s.vni == OUTSIDE}
        expect(sources <= {PUBLIC, VIP[0]}, f"errors, and answers to the outside, come from {sources}", "D22")

        sleep(1)  # the counters lag
        before = dropped()
        fragments = [udp(tenant(1), SERVER, bytes(16), fragment=field) for field in (0x2000, 4)]
        out = t.burst(TENANTS, [*fragments, udp(tenant(2), ("192.0.2.1", 9), 1)], wait=1.5)
        counted = dropped() - before
        expect(not passed(out, OUTSIDE) and counted == 3, f"two fragments, one with no route: {counted} counted", "D20")

        began, flood = now(), [udp(("198.18.1.1", n), (PUBLIC, 1536 + n * 7)) for n in range(1000, 3000)]
        answers = sum(len(t.burst(OUTSIDE, flood, wait=0.1)) for _ in range(10))
        took = now() - began
        expect(
            answers <= 2 * 200 * (took + 1), f"two workers answered {answers} of 20,000 strays in {took:.1f} s", "D23"
        )


@case("peers", "D21 D24", 5)
def peers():
    """A peer speaks only for its own side, plainly or in a bundle."""
    with Tier(f'edge.peers = [{SIDES}, {{ side = "outside", prefix = "127.251.0.1/32" }}]') as t:
        router, packet = udp_socket(("127.251.0.1", 0)), udp(tenant(800), SERVER, 800)
        t.send(TENANTS, packet, through=router)
        router.sendto(bundle(TENANTS, [packet]), t.edge())
        sleep(0.2)
        expect(not t.seen, "an outside router cannot pass for a tenant", "D21")
        t.hop.socket.sendto(bundle(TENANTS, [packet] * 3), t.edge())
        sleep(0.2)
        expect([s.number for s in t.seen] == [800] * 3, "a tenant's bundle passes, and leaves as plain VXLAN", "D24")


@case("peers:former", "D21", 10, "forged-source")
def former_peer():
    """A gateway that stays listed gains nothing by losing its last route."""
    peers = f'edge.peers = [{SIDES}, {{ side = "tenants", prefix = "127.251.0.1/32" }}]'
    with Tier(peers, routes=ROUTES + route("tenants", "11.0.0.0/8", host="127.251.0.1"), vips="") as t:
        gateway = udp_socket(("127.251.0.1", 0))
        code, said = t.configure(f"public = ['{PUBLIC}']\n{peers}\n{ROUTES}", "--force")
        require(code == 0, said)
        forged, honest = len(t.ask(range(1, 201), through=gateway, wait=0.6)), len(t.ask(range(201, 401), wait=0.6))
        expect((forged, honest) == (0, 200), f"of 200 each, {forged} forged packets pass, and {honest} honest ones")


@case("routes", "D18", 6)
def routes():
    """The longest prefix wins, and a flow keeps to one of its next hops through moves."""
    with Tier(routes=ROUTES + route("outside", "198.18.5.0/24", 4790, 4791)) as t:
        Hop(t, 4790)
        Hop(t, 4791)
        hops = collections.defaultdict(set)
        with t.rescaling():
            for _ in range(10):
                for s in t.burst(TENANTS, (udp(tenant(n), ("198.18.5.1", 9), n) for n in range(1000, 1200))):
                    hops[s.number].add(s.hop[1])
        used = sorted(set(map(tuple, hops.values())))
        expect(len(hops) == 200 and used == [(4790,), (4791,)], f"each of {len(hops)} flows used one of {used}")


@case("dead-hop", "D19", 40, load=SLEEPS)
def dead_hop():
    """Flows leave a dead next hop within 1.5 s, and return."""

    def arrivals(seconds):
        began, first = now(), len(t.seen)
        while now() < began + seconds:
            t.ask(range(1, 101), wait=0.02)
        return [s.at - began for s in t.seen[first:] if s.hop[1] == 4790] or [-1]

    with Tier(routes=TO_TENANTS + route("outside", "0.0.0.0/0", 4790, 4791, more="health_check = true")) as t:
        hop, _ = Hop(t, 4790), Hop(t, 4791)
        sleep(2.5)
        for _ in range(6):
            sleep(random.random())
            hop.delay = lambda via: None
            gone = arrivals(3)[-1]
            hop.delay = lambda via: 0
            back = arrivals(2)[0]
            expect(
                0 < gone <= 1.5 and 0 <= back < 1.2, f"flows leave after {gone:.2f} s, and come back after {back:.2f} s"
            )


@case("closed-hop", "B8 D90", 10)
def closed_hop():
    """A next hop that was closed loses nothing once it is back, and the status tells of it and of refusals."""
    routes = TO_TENANTS + route("outside", "0.0.0.0/0", 4790)
    with Tier("limits = { max_flows_per_instance = 1000 }", routes=routes) as t:
        for _ in range(20):
            t.ask(range(1, 3001))
        status = t.must("status")
        refusals = any("REFUSED " in line and "table_full" in line for line in status.splitlines())
        expect(f"{t.host}:4790" in status and refusals, "the status names the next hop, and the refusals", "D90")
        Hop(t, 4790)
        flows = t.ask(range(1, 501))
        expect(len(flows) == 500, f"{len(flows)} of the first 500 packets arrive", "B8")
