"""An instance dies, and heirs take its slots."""

from rig import *


def slots_of(t, instance):
    return sum(it["slots"] for it in t.json("status")["instances"] if it["id"] == instance)


def dns_after_a_death(t):
    """Kills an instance, and tries a new query every 5 ms. Returns when each client's first refusal came, in seconds since."""
    t.signal("KILL", "instance-0")
    began = now()
    for n in range(1, 3000):
        t.send(TENANTS, udp(tenant(n), DNS, message(53, n)))
        sleep(0.005)
    return sorted({s.dst[0]: s.at - began for s in reversed(t.seen) if s.proto == ICMP}.values())


@case("quarantine", "D43 D49", 20, load=SLEEPS)
def quarantine():
    """Heirs come within 5 s, and refuse DNS for 10 s and a little."""
    with Tier() as t:
        first, *_, last = dns_after_a_death(t)
        expect(first < 5, f"heirs came after {first:.2f} s", "D43")
        expect(9.9 < last - first < 10.2, f"they refused DNS for {last - first:.2f} s", "D49")


@case("quarantine:amid-scales", "D49", 20, "long-quarantine")
def quarantine_amid_scales():
    """The same while the other three instances scale to two and back without a pause."""
    with Tier(instances=4, spares=0) as t, t.meanwhile(lambda n: t.ferry(f"scale {2 + n % 2} --force") if n else sleep(3), 0):
        first, *_, last = dns_after_a_death(t)
        expect(9.9 < last - first < 10.2, f"they refused DNS for {last - first:.2f} s")


@case("retries", "B7 B13 D49", 20, load=SLEEPS)
def retries() -> None:
    """With the default timeouts, old and new clients that try again are back a second after their refusal, and get no old stream."""
    with Tier(instances=1) as t:
        old = t.ask(range(1, 2001))
        require(len(old) == 2000, "flows did not open")
        t.kill("instance-0")
        first = len(t.seen)
        for _ in range(16):
            back = t.ask(range(1, 4001), wait=0.3)
            t.answer(old, wait=0.1)
        seen = t.seen[first:]
        refused_at = {s.dst[0]: s.at for s in reversed(seen) if s.proto == ICMP and s.vni == TENANTS}
        passed_at = {tenant(s.number)[0]: s.at for s in reversed(passed(seen, OUTSIDE, UDP))}
        expect(len(back) == 4000, f"{len(back)} of 4,000 clients are in", "D49")
        expect(passed_at.keys() <= refused_at.keys(), "a client was let in with no refusal", "B13")
        waits = sorted(at - refused_at.get(host, at) for host, at in passed_at.items()) or [0]
        expect(0.9 < waits[0] and waits[-1] < 2, f"they were refused for {waits[0]:.2f} to {waits[-1]:.2f} s", "D49")
        expect(not passed(seen, TENANTS, UDP), "an old stream has reached a client", "B7")
        expect(t.answer(back) == (4000, 0), "the new flows do not get just their own answers", "B7")


@case("empty-tier-refuses", "B16", 20, "udp-after-death", SLEEPS)
def empty_tier_refuses():
    """New connections are refused only while capacity is short. An heir's quarantine breaks this."""
    with Tier() as t:
        refusals = dns_after_a_death(t)
        expect(not refusals, f"after a death, a tier with no flows refused {len(refusals)} of 3,000 new ones")


@case("heir-reflects", "D23", 20, "heir-reflects")
def heir_reflects():
    """A forger draws from an heir's public ports no more than a dead owner was owed, and its clients are still reset."""
    with Tier(instances=1) as t:
        connections = t.connect(range(1, 201))
        t.signal("KILL", "instance-0")
        sleep(6)
        began, flood = now(), [tcp(("198.18.1.1", n), (PUBLIC, 2000), ACK, 1, 1) for n in range(1000, 21000)]
        resets = len(t.burst(OUTSIDE, flood))
        took = now() - began
        expect(resets <= 1000 + 200 * (took + 1), f"20,000 forged segments drew {resets} resets in {took:.1f} s")
        told = len(t.burst(TENANTS, (tcp(tenant(n), SERVER, ACK, 1000, 5000) for n in connections), wait=0.7))
        expect(told == 200, f"{told} of 200 clients are reset")


@case("heir-classes", "B13 D49", 18)
def heir_classes():
    """An heir refuses each kind of flow for as long as that kind lives."""

    def outsider(lot, n):
        return f"11.{lot}.{n >> 8}.{n & 255}", 9

    def lookup(n):
        return udp(tenant(n), ("198.18.0.5", 53), message(53, n))

    kinds = {  # the first flow's client, where its packets go, and the nth flow's packet
        "udp": ("10.0.0.1:5000 198.18.0.1:443", SERVER[0], lambda n: (TENANTS, udp(tenant(n), SERVER))),
        "to port 53": ("10.0.0.1:5000 198.18.0.2:53", DNS[0], lambda n: (TENANTS, udp(tenant(n), DNS))),
        "dns": ("10.0.0.1:5000 198.18.0.5:53", "198.18.0.5", lambda n: (TENANTS, lookup(n))),
        "from port 53": ("10.0.0.1:53", "198.18.0.3", lambda n: (TENANTS, udp((tenant(n)[0], 53), ("198.18.0.3", 99)))),
        "echo": ("10.0.0.1:7", "198.18.0.4", lambda n: (TENANTS, echo(tenant(n)[0], "198.18.0.4", 7, n))),
        "VIP at 53": ("11.0.0.1:9", "172.16.0.1", lambda n: (OUTSIDE, udp(outsider(0, n), ("198.51.100.2", 53)))),
        "backend at 53": ("11.1.0.1:9", "172.16.0.2", lambda n: (OUTSIDE, udp(outsider(1, n), ("198.51.100.3", 5353)))),
    }
    with Tier('timeouts = { udp = "3s", dns_ntp = "7s", icmp = "5s" }', instances=1) as t:
        t.must("config add-vip 198.51.100.2:53 172.16.0.1:5353")
        t.must("config add-vip 198.51.100.3:5353 172.16.0.2:53")
        lives = {}
        for kind, (client, _, packet) in kinds.items():
            t.send(*packet(1))
            lives[kind] = t.json("flow " + client)["flows"][0]["flow"]["expires_in_ms"] / 1e3
        t.signal("KILL", "instance-0")
        first = len(t.seen)
        for n in range(2, 600):
            for _, _, packet in kinds.values():
                t.send(*packet(n))
            sleep(0.02)
        for kind, (_, end, _) in kinds.items():
            refused = next(s.at for s in t.seen[first:] if s.dst[0] == end) - t.seen[first].at
            text = f"{kind} lives for {lives[kind]:.1f} s, and is refused for {refused:.2f}"
            expect(lives[kind] - 0.1 < refused, text, "B13")
            expect(refused < lives[kind] + 0.4, text, "D49")


@case("dns-socket", "B13", 25, "dns-socket-remapped")
@case("dns-socket:with-leader", "B13", 30, "dns-socket-remapped", with_leader=True)
def dns_socket(with_leader: bool = False) -> None:
    """A socket that has made many lookups gets an error, and no other port, for as long as its flow could have lived."""
    question = bytes([0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1])
    query, answer = b"\0\1\1\0" + question, b"\0\1\x81\0" + question

    def look_up(hosts: range) -> int:
        out = passed(t.burst(TENANTS, (udp(tenant(n), DNS, query) for n in hosts)), OUTSIDE, UDP)
        t.burst(OUTSIDE, (udp(DNS, it.src, answer) for it in out))
        return len(out)

    with Tier(instances=1) as t:
        old = range(1, 501)
        require([look_up(old) for _ in range(4)] == [500] * 4, "the first lookups did not all pass")
        leaders = [it for it in COORDINATORS if with_leader and t.metric(it, r"ferry_\w*_leading")]
        require(len(leaders) == with_leader, f"these lead: {leaders}")
        t.signal("KILL", "instance-0", *leaders)
        sleep(9)
        remapped = look_up(old)
        expect(remapped == 0, f"{remapped} of 500 sockets got another port with no error")
        sleep(14 if with_leader else 8)
        served = look_up(old)
        expect(served == 500, f"{served} of 500 were served when they tried again")


@case("forward-opens", "N40", 30, "forward-never-opens")
def forward_opens() -> None:
    """A port that is forwarded just after a failover takes new clients, though two have sent to it all along."""
    port, early, late = (PUBLIC, 51820), [("11.0.0.1", 9), ("11.0.0.3", 9)], ("11.0.0.2", 9)
    with Tier('timeouts = { udp = "5s", dns_ntp = "5s", port_hold_down = "5s" }', instances=1) as t:
        with t.meanwhile(lambda *_: [t.send(OUTSIDE, udp(it, port)) for it in early], 0.2):
            t.signal("KILL", "instance-0")
            sleep(4)
            t.must(f"config add-vip {PUBLIC}:51820 172.16.0.9:5182")
            sleep(13)  # a successor may guard the port for two timeouts
            t.burst(OUTSIDE, [udp(late, port)])
        served = {it.src for it in passed(t.seen, BACKENDS, UDP)}
        expect(served == {late}, f"the forward served {served or 'nobody'}")


@case("tunnel-returns", "B16", 25, "endless-orphan")
def tunnel_returns() -> None:
    """A tunnel to a VIP's only backend comes back after a failover, though both ends go on sending."""
    address, backend, client = ("198.51.100.2", 5182), ("172.16.0.9", 5182), ("11.0.0.1", 9)
    with Tier('timeouts = { udp = "4s", port_hold_down = "4s" }', instances=1) as t:
        t.must("config add-vip 198.51.100.2:5182 172.16.0.9:5182")
        for turn in range(85):
            if turn == 5:
                t.signal("KILL", "instance-0")
            t.burst(OUTSIDE, [udp(client, address)], wait=0.05)
            answers = passed(t.burst(BACKENDS, [udp(backend, client)]), OUTSIDE, UDP)
        expect({it.src for it in answers} == {address}, "the tunnel is still down after 16 s")


@case("late-dns", "B7 D51", 18, before=24000, after=24000)
@case("late-dns:full", "B7", 20, "late-dns", before=50000, after=50000)
@case("late-dns:fuller", "B7", 20, "late-dns", before=56000, after=16000, wait=10.5)
@case("late-dns:two-deaths", "B7", 20, "late-dns", before=16000, after=16000, wait=10.5, deaths=2)
def late_dns(before, after, wait=8.5, deaths=1):
    """Slow answers to a dead owner's queries reach no other client."""
    with Tier('timeouts = { dns_ntp = "5s" }', instances=1 + deaths) as t:
        old = t.ask(range(1, 1 + before), DNS)
        for n in range(deaths):
            sleep(1.5 * n)
            t.signal("KILL", f"instance-{n}")
        sleep(wait)
        new = t.ask(range(100000, 100000 + after), DNS)
        require(len(old) > before / 2 and new, f"only {len(old)} and {len(new)} queries passed")
        wrong = t.answer(old, DNS)[1]
        expect(
            wrong == 0, f"{len(old)} queries, then {len(new)} more: {wrong} answers to the first reach another client"
        )


@case("late-dns:brief-udp", "B7", 25, "late-dns")
def late_brief_udp():
    """Nor do slow answers to other UDP, whose timeout is set below the hold-down."""
    with Tier('timeouts = { udp = "6s" }', instances=1) as t:
        old = t.ask(range(1, 50001))
        t.signal("KILL", "instance-0")
        sleep(10.5)
        new = t.ask(range(100000, 150000))
        require(len(old) > 25000 and new, f"only {len(old)} and {len(new)} flows opened")
        wrong = t.answer(old)[1]
        expect(wrong == 0, f"{len(old)} flows, then {len(new)} more: {wrong} answers to the first reach another client")


@case("heir-streams", "B7 D50", 20, forged=0)
@case("heir-streams:forged", "B7 D50", 20, "crowded-stream", forged=11000)
def heir_streams(forged):
    """A server streams to dead flows of one slot, to which others forge datagrams. None of it reaches a new client."""
    with Tier('timeouts = { udp = "6s" }', instances=1) as t:
        streams = {n: public for n, public in t.ask(range(1, 20001)).items() if public[1] % 64 == 0}
        t.signal("KILL", "instance-0")
        sleep(2.6)
        t.burst(OUTSIDE, (udp((f"198.19.{n >> 8}.{n & 255}", 9), (PUBLIC, 1536), n) for n in range(forged)))
        wrong = opened = 0
        for turn in range(14):
            wrong += t.answer(streams)[1]
            if turn < 8:
                sleep(0.7)
            else:
                opened += len(t.ask(range(100000 + 10000 * turn, 110000 + 10000 * turn)))
        require(streams and opened, f"{len(streams)} streams, and {opened} new flows")
        expect(wrong == 0, f"{len(streams)} streams, {opened} new flows: {wrong} packets reach another client")


@case("heir-streams:crowded", "B7 D50", 190, "crowded-stream", SLEEPS)
def crowded_streams():
    """The same with the default timeouts, in every slot, and by one outside host that forges nothing."""
    with Tier() as t:
        flood = [udp(("198.18.7.7", 2000 + n), (PUBLIC, 1536 + slot), n) for slot in range(64) for n in range(11000)]
        streams, opened_at = t.ask(range(1, 2001)), now()
        t.signal("KILL", "instance-0")
        sleep(3.5)
        t.burst(OUTSIDE, flood, wait=0)
        # The streams must first be heard after the flood. One that is silent for its timeout rightly loses its port.
        require(now() - opened_at < 115, f"the flood ended only after {now() - opened_at:.0f} s")
        for _ in range(13):
            t.answer(streams)
            sleep(9)
        opened = len(t.ask(range(10000, 80000)))
        require(len(streams) == 2000 and opened, f"{len(streams)} streams, and {opened} new flows")
        wrong = t.answer(streams, wait=1)[1]
        expect(wrong == 0, f"2,000 streams, {opened} new flows: {wrong} packets reach another client")


@case("orphans", "B7 B13 B16 D49", 30, "endless-orphan", SLEEPS)
def orphans():
    """Both ends of a tunnel have fixed ports, and never stop sending. After a death it is refused, and then returns."""
    with Tier('timeouts = { udp = "4s" }', instances=1) as t:
        old = t.ask(range(1, 501))
        require(len(old) == 500, "flows did not open")
        t.kill("instance-0")
        first = len(t.seen)
        for _ in range(40):
            t.answer(old)
            back = t.ask(old, wait=0.35)
        wrong = sum(s.dst != tenant(s.number) for s in passed(t.seen, TENANTS, UDP))
        expect(wrong == 0, f"{wrong} of the old streams' packets reach another client", "B7")
        expect(not (remapped := silently_remapped(old, t.seen[first:])), f"{remapped} are silently remapped", "B13")
        expect(len(back) == 500, f"five timeouts later, {len(back)} of 500 tunnels are back", "B16 D49")


@case("orphans:balanced", "B16 D49", 30, "endless-orphan", SLEEPS)
def balanced_orphans():
    """The same between a VIP's clients and its backends."""

    def clients(**how):
        return passed(t.burst(OUTSIDE, (udp((f"11.0.0.{n}", 9), VIP) for n in range(200)), **how), BACKENDS, UDP)

    with Tier('timeouts = { udp = "4s" }', instances=1) as t:
        require(len(old := clients()) == 200, "flows did not open")
        t.kill("instance-0")
        for _ in range(40):
            t.burst(BACKENDS, (udp(s.dst, s.src) for s in old))
            back = clients(wait=0.35)
        expect(len(back) == 200, f"five timeouts later, {len(back)} of 200 clients are back")


@case("late-switch", "B8 B12 D43 D44 D52", 25, "late-switch-loss", SLEEPS, death=True)
@case("late-switch:drain", "B10 D52", 25, load=SLEEPS, death=False)
def late_switch(death):
    """A switch that is cut off from the coordinators loses no packet of a live flow."""
    with Tier() as t:
        old = t.connect(range(1, 201))
        with cut_from_coordinators(t, "switch-2"):
            t.signal("KILL", "instance-0") if death else t.ferry("drain 0")
            sleep(5)
            new, first = t.connect(range(1001, 1201)), len(t.seen)
            t.alive(new, data=b"x", switch=2)
            t.burst(TENANTS, (tcp(tenant(n), SERVER, ACK, 1000, 5000, b"x") for n in old), switch=2, wait=8)
        sleep(6)
        clients = set(map(tenant, new))
        live = sum(s.dst in clients for s in t.seen[first:])
        told = sum(s.vni == OUTSIDE or s.flags & RST > 0 for s in t.seen[first:])
        expect(live == len(new) == 200, f"{live} of {len(new)} packets of flows that were opened meanwhile arrive")
        expect(told == 200, f"{told} of 200 packets of older flows pass or are reset")
        expect(t.alive(new, data=b"x", switch=2) == 200, "the new flows were alive all along")


@case("late-switch:alone", "B8 D52", 25, load=SLEEPS)
def lonely_switch():
    """Nor does one that is cut off from the heirs too."""
    with Tier(env=BY_UDP, instances=1) as t:
        [port] = t.ports("switch-2", "--listen")
        with cut_from_coordinators(t, "switch-2"), dropping(f"udp sport {port}", f"udp dport {port}"):
            t.kill("instance-0")
            sleep(5)
            require(len(new := t.connect(range(1, 201))) == 200, "no heir yet")
            first = len(t.seen)
            t.alive(new, data=b"x", switch=2, wait=5)
        sleep(6)
        live = len(passed(t.seen[first:], TENANTS))
        expect(live == 200, f"{live} of 200 packets of flows that were opened meanwhile arrive")


@case("late-switch-remap", "B13", 25, "late-switch-remap", SLEEPS, remote=(DNS[0], 123), cut=9)
@case("late-switch-remap:minutes", "B13", 145, "late-switch-remap", SLEEPS, remote=SERVER, cut=129)
def late_switch_remap(remote, cut):
    """Behind a switch that is late to hear of a death, no client gets another port without a refusal first."""

    def talk(seconds):
        for _ in range(seconds):
            t.ask(range(1, 101), remote, wait=1)

    with Tier('timeouts = { dns_ntp = "5s" }') as t:
        t.hop.markers_by = 2
        talk(2)
        with cut_from_coordinators(t, "switch-0"):
            t.signal("KILL", "instance-0")
            talk(cut)
        talk(8)
        mappings, told, remapped = {}, set(), set()
        for s in t.seen:
            if s.proto == ICMP:
                told.add(s.dst[0])
            elif mappings.setdefault(s.number, s.src) != s.src and tenant(s.number)[0] not in told:
                remapped.add(s.number)
        require(len(mappings) == 100, f"{len(mappings)} flows opened")
        expect(
            not remapped, f"of 100 flows, {len(remapped)} got another port with no word, and {len(told)} were refused"
        )


@case("woken-owner", "B4 D47", 35, "woken-owner")
def woken_owner():
    """An instance that was frozen until heirs had its slots sends nothing when it wakes."""
    load, late = bundle(TENANTS, [udp(tenant(n), SERVER, bytes(4 + n)) for n in range(1, 61)]), []
    with Tier('timeouts = { udp = "1s", dns_ntp = "1s" }', instances=1) as t:
        for _ in range(6):
            owner = t.serving()[0]
            for _ in range(100):
                t.hop.socket.sendto(load, t.edge())
            sleep(0.004)
            with frozen(t, f"instance-{owner}"):
                sleep(4)
                require(not slots_of(t, owner), "no heir yet")
                first = len(t.seen)
            sleep(1)
            late.append(sum(s.proto == UDP for s in t.seen[first:]))
        expect(not any(late), f"packets that it sent under its old mappings, 1.8 s after its heir began: {late}", "B4")
        expect(len(t.json("status")["instances"]) == 2, "it has joined again", "D47")


@case("woken-owner:in-a-call", "B4", 18, "woken-owner")
def woken_in_a_call():
    """The same, if the freeze falls between its last look at its lease and the call that sends. strace aims it."""
    with Tier(instances=1) as t:
        with t.meanwhile(lambda _: t.ask(range(1, 201), DNS, wait=0), 0):
            sleep(1)
            sockets, fabric = t.sockets("instance-0", "udp"), t.fabric_ports()
            paths = [f"-Psocket:[{inode}]" for own, _, inode in sockets if own not in fabric]
            require(paths, "the worker has no socket towards the next hop")
            delay = "inject=sendmmsg,sendmsg,sendto:delay_enter=10s:when=1"
            t.spawn(["strace", "-qq", "-f", "-o", "/dev/null", "-e", delay, *paths, "-p", t.pids["instance-0"]])
            sleep(1)
        sleep(7)
        require(not slots_of(t, 0), "no heir yet")
        first = len(t.seen)
        sleep(4)
        late = len(passed(t.seen[first:], OUTSIDE, UDP))
        expect(late == 0, f"{late} packets left the fenced worker after its heir had begun")
