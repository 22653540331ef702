"""How long flows live, which ports they get, and which backends. Nothing fails here, but slots move all the time."""

import collections
import random
import socket

from rig import *


@case("timeouts", "B2 D5", 60)
def timeouts():
    """Each kind of flow lives for its timeout and no longer."""
    settings = 'timeouts = { udp = "6s", dns_ntp = "3s", icmp = "4s", tcp_established = "8s", tcp_transitory = "5s" }'
    ntp = DNS[0], 123

    def life(name, timeout, begin, reply):
        def arrive(some):
            clients = {tenant(n)[0] for n, _ in some}
            out = t.burst(OUTSIDE, (reply(*flow) for flow in some), wait=0.2)
            return sum(s.dst[0] in clients for s in passed(out, TENANTS))

        began, flows = now(), list(begin().items())
        until(began + timeout - 0.5)
        early = arrive(flows[:50])
        until(began + timeout + 2)
        late = arrive(flows[50:])
        expect(
            (len(flows), early, late) == (100, 50, 0),
            f"{name}: of 50 replies, {early} pass 0.5 s before the timeout, and {late} pass 2 s after it",
        )

    def answered(numbers, server, plain=False):
        mappings = t.ask(numbers, server, plain)
        t.answer(mappings, server, plain)
        return mappings

    def answer_of(server):
        return lambda n, public: udp(server, public, message(server[1], n, True))

    def ping():
        return {
            s.number: s.src for s in t.burst(TENANTS, (echo(tenant(n)[0], SERVER[0], 7, n) for n in range(201, 301)))
        }

    with Tier(settings) as t, t.rescaling():
        life("udp", 6, lambda: t.ask(range(1, 101)), lambda n, public: udp(SERVER, public, n))
        life("unanswered dns", 3, lambda: t.ask(range(701, 801), DNS), answer_of(DNS))
        life("dns", 3, lambda: answered(range(101, 201), DNS), answer_of(DNS))
        life("ntp", 3, lambda: answered(range(601, 701), ntp), answer_of(ntp))
        life("other udp at 53", 6, lambda: answered(range(801, 901), DNS, True), lambda n, public: udp(DNS, public, n))
        life("echo", 4, ping, lambda n, public: echo_reply(SERVER[0], *public, n))
        life("tcp", 8, lambda: t.connect(range(301, 401)), lambda n, public: tcp(SERVER, public, ACK, 5000, 1000))
        life(
            "half open", 5, lambda: t.syn(range(401, 501)), lambda n, public: tcp(SERVER, public, SYN | ACK, 4999, 1000)
        )


@case("dns-timeout", "D5", 10, "dns-timeout", SLEEPS)
@case("dns-timeout:plain", "D5", 10, "dns-timeout", SLEEPS, plain=True)
def dns_timeout(plain: bool = False) -> None:
    """UDP to port 53 times out after `dns_ntp`, also if that is longer than `udp`."""
    with Tier('timeouts = { udp = "3s", dns_ntp = "10s" }') as t:
        queries = t.ask(range(1, 101), DNS, plain)
        sleep(5)
        right = t.answer(queries, DNS, plain)[0]
        expect(right == 100, f"{right} of 100 answers pass after 5 s")


@case("lowered", "B13 D7", 25)
def lowered():
    """Open flows keep a timeout that is lowered, and an heir waits out the old one."""
    with Tier('timeouts = { udp = "12s" }') as t:
        old = t.ask(range(1, 201))
        code, said = t.configure(
            t.config().replace('udp = "12s"', 'udp = "2s"').replace('dns_ntp = "10s"', 'dns_ntp = "2s"')
        )
        expect(code == 0, f"the timeout is lowered from 12 s to 2: {said}", "D7")
        with t.rescaling():
            expect(t.ask(old) == old, "old flows are used again", "D7")
            new = t.ask(range(201, 401))
            sleep(8)
            expect(t.answer(old) == (200, 0), "old flows live 8 s later", "D7")
            expect(len(new) == 200 and t.answer(new) == (0, 0), "new flows do not", "D7")
        t.must("scale 2")
        t.ask(old)
        t.signal("KILL", f"instance-{t.serving()[0]}")
        sleep(9)
        again = t.ask(old)
        remapped = sum(old[n] != again[n] for n in again)
        expect(not remapped and len(again) < 200, f"9 s after a death, {len(again)} pass, and {remapped} are remapped")


LONG_LOOKUPS = 'timeouts = { dns_ntp = "20s" }'


@case("listener", "B6 D6", 15, "listener-remap", SLEEPS, settings='timeouts = { udp = "4s" }', turns=14)
@case("listener:defaults", "B6 D6", 135, "listener-remap", SLEEPS, settings="", turns=250)
@case("listener:dns", "B6 D5 D6", 15, "listener-remap", SLEEPS, settings=LONG_LOOKUPS, turns=20, remote=DNS)
@case("listener:ntp", "B6 D5 D6", 15, "listener-remap", SLEEPS, settings=LONG_LOOKUPS, turns=20, remote=(DNS[0], 123))
@case("listener:plain", "B6 D5 D6", 15, "listener-remap", SLEEPS, settings="", turns=20, remote=DNS, plain=True)
def listener(settings, turns, remote=SERVER, plain=False):
    """A UDP flow whose server goes on sending is not cut, and keeps its mapping. A lookup does within `dns_ntp`."""
    with Tier(settings) as t:
        flows = t.ask(range(1, 101), remote, plain)
        balanced = t.burst(OUTSIDE, (udp((f"11.0.0.{n}", 9), VIP) for n in range(100)))
        for _ in range(turns):
            t.answer(flows, remote, plain)
            t.burst(BACKENDS, (udp(s.dst, s.src) for s in balanced), wait=0.35)
        again = t.ask(flows, remote, plain, wait=1)
        changed = sum(again.get(n) != flows[n] for n in flows)
        heard = sum(s.proto == UDP and s.src in (remote, VIP) for s in t.seen)
        expect(len(flows) == 100 and not changed, f"{changed} of {len(flows)} mappings changed")
        expect(heard == 200 * turns, f"{heard} of {200 * turns} packets from servers and backends arrived")


@case("tcp-state", "B2 D9 D10", 15)
def tcp_state():
    """Blind packets end no connection. Resets and FINs do."""

    def guess():
        return random.randrange(2**20, 2**32 - 2**20), random.getrandbits(32)

    def clients(flows, *segment, **how):
        t.burst(TENANTS, (tcp(tenant(n), SERVER, *segment) for n in flows), **how)

    def server(flows, *segment, **how):
        t.burst(OUTSIDE, (tcp(SERVER, public, *segment) for public in flows.values()), **how)

    with Tier('timeouts = { tcp_transitory = "4s" }') as t, t.rescaling():
        blind, exact, closed, half, window = (t.connect(range(n, n + 50)) for n in (1, 51, 101, 151, 201))
        require(len(exact) == 50, "connections did not open")
        for flags in 3 * [RST, RST | ACK, FIN | ACK, SYN, SYN | ACK, FIN]:
            t.burst(OUTSIDE, (tcp(SERVER, public, flags, *guess()) for public in blind.values()), wait=0)
            t.burst(TENANTS, (tcp(tenant(n), SERVER, flags, *guess()) for n in blind), wait=0)
        server(exact, RST, 5000)
        server(window, RST, 5100)
        clients(window, ACK, 1000, 5000, b"x")
        server(window, ACK, 5000, 1001, b"x")
        clients(closed | half, FIN | ACK, 1000, 5000)
        server(closed, FIN | ACK, 5000, 1001)
        clients(closed, ACK, 1001, 5001)
        expect(t.alive(closed, 5001) == 50, "a closed flow passes its late packets", "B2 D10")
        for _ in range(7):
            sleep(0.7)
            t.alive(closed, 5001)
            t.alive(half)
        expect(t.alive(closed, 5001) == 0, "nothing prolongs a closed flow", "B2 D9")
        expect(t.alive(exact) == 0, "an exact reset ends a flow", "B2 D9")
        expect(t.alive(half) == 50, "a half-closed flow lives while it is used", "B2 D9")
        expect(t.alive(window) == 50, "a reset in the window ends no flow whose ends talk on", "B2 D9")
        expect(t.alive(blind) == 50, "blind resets, FINs and SYNs from either side end nothing", "B2 D9")


@case("icmp-errors", "D4", 10)
def icmp_errors():
    """An ICMP error reaches the quoted flow's client, with a short quote too, and keeps no flow alive."""

    def is_translated(s):
        quotes_client = s.data[12:16] == socket.inet_aton(s.dst[0]) and s.data[20:22] == (5000).to_bytes(2, "big")
        return quotes_client and checksum(s.ip[20:]) == checksum(s.data[:20]) == b"\0\0"

    router = "198.18.9.9"
    with Tier('timeouts = { udp = "3s", dns_ntp = "3s" }') as t, t.rescaling():
        flows, connections = t.ask(range(1, 51)), t.connect(range(51, 101))
        datagrams = [udp(public, SERVER, n) for n, public in flows.items()]
        segments = [tcp(public, SERVER, ACK, 1000, 5000) for public in connections.values()]
        for name, quotes in ("UDP", datagrams), ("TCP", segments):
            out = t.burst(OUTSIDE, (too_big(router, PUBLIC, quote[:28]) for quote in quotes))
            good = sum(map(is_translated, passed(out, TENANTS)))
            expect(good == 50, f"{good} of 50 errors about {name} arrive translated")
        for _ in range(10):
            t.burst(OUTSIDE, (too_big(router, PUBLIC, quote) for quote in datagrams), wait=0.2)
            t.burst(TENANTS, (too_big(tenant(n)[0], SERVER[0], udp(SERVER, tenant(n), n)) for n in flows), wait=0.2)
        expect(t.answer(flows) == (0, 0), "errors from either side keep no flow alive")


@case("hold-down", "B7 D11", 20)
def hold_down():
    """Hold-downs move with the slot, in a pool that is used up."""
    with Tier('timeouts = { port_hold_down = "30s" }') as t:
        first = t.connect(range(1, 5001))
        t.burst(OUTSIDE, (tcp(SERVER, public, RST, 5000) for public in first.values()))
        with t.rescaling(pause=0.5):
            sleep(3)
            second = t.connect(range(10000, 80000))
        too_soon = len(set(first.values()) & set(second.values()))
        expect(
            len(second) > 50000 and not too_soon, f"{len(second)} more to that server, {too_soon} on held ports", "D11"
        )
        expect(len(set(second.values())) == len(second), "no port twice", "B7")


@case("streams", "B7 D12", 25, silence=0)
@case("streams:after-the-end", "B7 D12", 30, silence=6)
def streams(silence):
    """A server streams to flows whose clients are silent, while new ones use up the pool. None of it goes astray."""
    with Tier('timeouts = { udp = "4s", dns_ntp = "4s", port_hold_down = "4s" }') as t, t.rescaling(pause=0.5):
        old = t.ask(range(1, 1001))
        beats = [now() + 4]  # the flows' end
        sleep(silence)
        with t.meanwhile(lambda _: t.answer(old) and beats.append(now()), 0.4):
            for turn in range(24):
                t.ask(range(10000 + 8000 * turn, 18000 + 8000 * turn), wait=0.35)
        opened = len({s.number for s in passed(t.seen, OUTSIDE, UDP)})
        require(len(old) == 1000 and opened > 60000, f"{len(old)} streams, and {opened} flows")
        require(max(b - a for a, b in zip(beats, beats[1:])) < 3.5, "the streams paused for nearly a timeout")
        wrong = sum(s.dst != tenant(s.number) for s in passed(t.seen, TENANTS, UDP))
        expect(wrong == 0, f"{opened} flows beside 1,000 streams: {wrong} packets reach another client")


@case("full-table", "B16 D15 D61 D65 D88", 45)
def full_table():
    """Nothing is evicted, no instance passes its limit, and aborted moves leave no room reserved."""
    with Tier("limits = { max_flows_per_instance = 4000 }", workers=2) as t:
        flows = t.connect(range(1, 3001))
        for turn in range(8):
            t.ferry("scale 2")
            with frozen(t, f"instance-{turn % 3}"):
                t.ferry("scale 3 --no-wait")
                sleep(0.3)
                t.api("POST", "/v1/cancel")
            sleep(0.7)
        t.ferry("scale 3")
        sleep(1)
        with t.rescaling(sizes=(2, 3), pause=0):
            for n in range(10000, 17000, 500):
                flows |= t.connect(range(n, n + 500))
        t.ferry("scale 3")
        sleep(1)
        flows |= t.connect(range(40000, 60000))
        sleep(1.5)
        counts = [instance["flows"] for instance in t.json("status")["instances"]]
        expect(counts == [4000] * 3 and len(flows) == 12000, f"{len(flows)} flows opened, in {counts}", "B16 D15")
        for line in "scale 2", "scale 2 --force", "drain 0", "scale 0", "scale 4":
            code, said = t.ferry(line)
            expect(code == 2, f"{line}: {code} {said}", "D61")
        t.signal("TERM", "instance-0")
        sleep(7)
        expect(t.alive(flows) == len(flows), "all still pass, though one instance had SIGTERM", "D15 D65")
        expect(
            not t.is_ready("instance-0") and t.page("instance-0", "/healthz")[0] == 200,
            "it is healthy, not ready",
            "D88",
        )
        t.configure(t.config().replace("= 4000", "= 8000"))
        sleep(8)
        expect([it["id"] for it in t.json("status")["instances"]] == [1, 2], "it leaves once there is room", "D65")
        t.start("instance-0")
        sleep(3)
        expect(t.serving() == [0, 1, 2], "and the tier returns to its size", "D65")
        expect(t.alive(flows) == len(flows), "all still pass", "D65")


@case("gateway", "B16", 25, "port-scan")
def gateway():
    """The only tenant is a gateway, whose connections are all answered. It may have five sixths of the pool."""
    host = "10.1.0.1"
    with Tier() as t:
        for first in range(1024, 54024, 1000):
            ports = range(first, first + 1000)
            syns = passed(t.burst(TENANTS, (tcp((host, port), SERVER, SYN, 999) for port in ports), wait=0.05), OUTSIDE)
            t.burst(OUTSIDE, (tcp(SERVER, s.src, SYN | ACK, 4999, 1000) for s in syns if s.flags == SYN), wait=0.02)
            t.burst(TENANTS, (tcp((host, port), SERVER, ACK, 1000, 5000) for port in ports), wait=0.02)
        sleep(1)
        opened = sum(s.flags == SYN for s in passed(t.seen, OUTSIDE, TCP))
        expect(opened == 53000, f"{opened} of 53,000 connections open, in a pool of 64,000 ports")


@case("spread-scan", "B16", 25, "port-scan")
def spread_scan():
    """A tenant scans from a thousand addresses of its own route, and leaves ports for the others."""
    with Tier(routes=ROUTES + route("tenants", "10.9.0.0/16")) as t:
        scan = (tcp((f"10.9.{n % 4}.{1 + n // 4 % 250}", 1024 + n // 1000), SERVER, SYN, 1) for n in range(80000))
        taken = len(passed(t.burst(TENANTS, scan, wait=2), OUTSIDE, TCP))
        require(taken > 60000, f"the scan took only {taken} ports")
        opened = len(t.syn(range(1, 201)))
        expect(opened == 200, f"the scan took {taken} ports of 64,000, and {opened} of 200 other connections open")


@case("weights", "D16 D17", 22, load=SLEEPS)
def weights():
    """Weights are shares, and health checks steer new connections only."""

    def shares(to, lot, count=300):
        out = t.burst(OUTSIDE, (udp((f"11.{lot}.{n >> 8}.{n & 255}", 999), to) for n in range(count)))
        return collections.Counter(s.dst for s in passed(out, BACKENDS) if s.src[0].startswith(f"11.{lot}."))

    with Tier(routes=TO_TENANTS + TO_OUTSIDE + route("backends", "0.0.0.0/0")) as t:
        t.must("config add-backend 198.51.100.1:80 172.16.0.4:8080 --weight 7")
        got = shares(VIP, 0, 4000)
        fair = all(abs(count - (2800 if host == "172.16.0.4" else 400)) < 120 for (host, _), count in got.items())
        expect(fair and len(got) == 4, f"weights 1, 1, 1, 7 give {sorted(got.values())}", "D16")
        checked, open_ports = ("198.51.100.2", 80), {8080, 8081, 8082}
        t.hop.health_checks[checked[0]] = open_ports
        t.must(f"config add-vip 198.51.100.2:80 {t.host}:8080 {t.host}:8081 {t.host}:8082 --health-check")
        old = shares(checked, 1)
        open_ports.remove(8080)
        sleep(5)
        in_use = sorted(port for _, port in shares(checked, 2))
        expect(
            in_use == [8081, 8082] and shares(checked, 1) == old,
            "a backend that is down gets only its open flows",
            "D17",
        )
        open_ports.clear()
        sleep(5)
        expect(len(shares(checked, 3)) == 3, "if all are down, all stay in use", "D17")
        open_ports.add(8080)
        sleep(4)
        expect([port for _, port in shares(checked, 4)] == [8080], "one that is back takes all", "D17")


@case("shared-backend", "B6 D1", 5)
def shared_backend():
    """One client port connects to two VIPs that share their backend. The backend sees two ports, and neither flow is harmed."""
    other, backend, client = ("198.51.100.2", 80), ("172.16.0.1", 8080), ("11.0.0.1", 999)
    with Tier(vips=vip("198.51.100.1:80", "172.16.0.1:8080")) as t, t.rescaling():
        t.must("config add-vip 198.51.100.2:80 172.16.0.1:8080")
        t.burst(OUTSIDE, [tcp(client, VIP, SYN, 999), udp(client, VIP, 1)])
        t.burst(BACKENDS, [tcp(backend, client, SYN | ACK, 4999, 1000)])
        t.burst(OUTSIDE, [tcp(client, VIP, ACK, 1000, 5000)])
        second = [tcp(client, other, SYN, 77777), udp(client, other, 2)]
        out = t.burst(OUTSIDE, [*second, tcp(client, other, ACK, 1000, 5000), tcp(client, other, RST, 1000)])
        shown = {s.proto: s.src for s in passed(out, BACKENDS)}
        sources = {s.src for s in passed(out, BACKENDS)}
        expect(len(shown) == 2 and client not in sources, f"the second VIP's packets reach the backend from {sources}")
        out = t.burst(BACKENDS, [udp(backend, shown[UDP], 2)])
        ends = [(s.src, s.dst) for s in out]
        expect(ends == [(other, client)], f"a reply to the second flow goes {ends}")
        out = t.burst(BACKENDS, [tcp(backend, client, ACK, 5000, 1000), udp(backend, client, 1)])
        expect([s.src for s in out] == [VIP, VIP], f"replies come from {[s.src for s in out]}")
