"""Floods, garbage and forgeries, from hosts that have no keys."""

import contextlib
import random
import socket
import struct

from rig import *

# What a flood causes goes to port 4790, where nobody reads it.
OTHER_VIP = "198.51.100.2", 80
FLOODED = {
    "public": None,
    "vips": vip("198.51.100.1:80", "172.16.0.2:80") + vip("198.51.100.2:80", "172.17.0.2:80"),
    "routes": ROUTES
    + route("tenants", "10.0.0.66/32", 4790)
    + route("outside", "100.64.0.0/10", 4790)
    + route("backends", "172.16.0.0/16", 4790),
}
TENANT_HOST = "10.1.0.1"


def count_out(t, vni, packets, side):
    return len(passed(t.burst(vni, packets, wait=0.7), side))


def one_hosts_flows(count):
    return [udp((TENANT_HOST, 1024 + n), SERVER, b"data") for n in range(count)]


@case("flood:syns", "B16 D28", 340, "syn-flood", cores=3, flood="vip tcp 75000")
# UDP is kept half as long as a SYN, so it takes twice as much to fill the tables.
@case("flood:udp", "B16 D28", 340, "syn-flood", cores=3, flood="vip udp 150000")
@case("flood:scan", "B16 D28", 340, "port-scan", SLEEPS, flood="pool tcp 5100")
@case("flood:full-pool", "D28", 55, "dear-refusal", ALONE, flood="pool tcp 100000", length=46, is_pool_full=True)
def flood(flood, length=330, is_pool_full=False):
    """Under a flood, at the default limits, other people's connections open and stay open."""
    settings = "slots = 32" if is_pool_full else ""
    with Tier(settings, instances=None, spares=None, **FLOODED) as t, udp_socket((t.host, 4790)):
        old = t.connect(range(1 << 17, (1 << 17) + 200))
        attacker, began, readings = t.spawn([compiled("flood"), t.host, *flood.split(), length]), now(), []
        while now() < began + length - 12:
            sleep(10)
            ports = range(1024 + 200 * len(readings), 1224 + 200 * len(readings))
            tenants = count_out(t, TENANTS, (tcp((TENANT_HOST, port), SERVER, SYN, 1) for port in ports), OUTSIDE)
            balanced = count_out(t, OUTSIDE, (tcp(("192.0.2.9", port), OTHER_VIP, SYN, 1) for port in ports), BACKENDS)
            readings.append((tenants, balanced, t.alive(old, wait=0.7)))
            flows = sum(instance["flows"] for instance in t.json("status")["instances"])
            shed = t.metric("switch", "ferry_switch_shed_total")
            state = f"{now() - began:3.0f} s, {flows} flows, {shed} packets shed"
            note(f"{state}: of 200 translated, balanced and old ones, {readings[-1]} pass")
        note(t.ferry("drain 0 --dry-run")[1][-250:])
        require(attacker.wait() == 0, "the flood was too slow")
        tenants, balanced, kept = map(min, zip(*readings))
        expect(balanced == 200, f"at worst, {balanced} of 200 new connections to another VIP pass")
        if not is_pool_full:
            expect(tenants == 200, f"at worst, {tenants} of 200 new connections of another tenant pass")
        expect(kept == 200, f"at worst, {kept} of 200 open connections pass", "D28")


@case("flood:closed-port", "B16", 30, "syn-flood")
def closed_port():
    """A flood of UDP at a backend that says that its port is closed leaves room to drain one instance of two."""
    with Tier("limits = { max_flows_per_instance = 20000 }", spares=0) as t:
        for lot in range(200):
            out = t.burst(OUTSIDE, (udp((f"11.0.{lot}.{n}", 9), VIP) for n in range(250)), wait=0.02)
            for s in passed(out, BACKENDS, UDP)[::10]:
                t.send(BACKENDS, icmp(s.dst[0], s.src[0], 3, 3, bytes(4) + udp(s.src, s.dst)))
        sleep(2)
        flows = sum(instance["flows"] for instance in t.json("status")["instances"])
        code, said = t.ferry("drain 0")
        expect(code == 0, f"50,000 forged datagrams hold {flows} of 40,000 flows, and a drain says: {said[-150:]}")


def mangled(dice, packet):
    """Changes its bytes and its size, and as a rule mends its checksums."""
    p = bytearray(packet)
    for _ in range(dice.choice((0, 1, 1, 2, 4))):
        p[dice.randrange(len(p))] = dice.choice((0, 1, 2, 4, 0x10, 0x11, 0x12, 0x46, 0x4F, 0xFF, dice.randrange(256)))
    size = dice.choice((len(p), len(p), dice.randrange(100), dice.randrange(1600)))
    if dice.random() < 0.01:
        size = dice.choice((8780, 64950, 65420)) + dice.randrange(66)
    p = (p + bytes(size))[:size]

    def mend(at, start, end):
        p[at : at + 2] = bytes(2)
        p[at : at + 2] = checksum(bytes(p[start:end]))

    if len(p) >= 20 and dice.random() < 0.9:
        head = (p[0] & 15) * 4
        if dice.random() < 0.8:
            p[2:4] = struct.pack("!H", len(p))
        if p[9] == ICMP and 48 <= len(p) < 2000 and head == 20:
            mend(38, 28, 28 + (p[28] & 15) * 4)
            mend(22, 20, len(p))
        mend(10, 0, head)
    return bytes(p)


@case("garbage", "D20 D92", 50, settings="", env={})
@case("garbage:narrow", "D20 D92", 50, settings="mtu = 1280", env=BY_UDP)
def garbage(settings, env):
    """Mangled packets of every size about live flows, from every side, while the tier grows and shrinks."""
    dice, flows = random.Random(1), one_hosts_flows(300)
    seeds = [(TENANTS, packet) for packet in flows[:50]] + [(TENANTS, echo("10.1.0.3", SERVER[0], 0x1234, 1))]
    for port in range(1024, 1074):
        seeds.append((TENANTS, tcp(("10.1.0.2", port), SERVER, SYN, 1)))
    for client in (("192.0.2.9", port) for port in range(1024, 1049)):
        seeds += [(OUTSIDE, tcp(client, OTHER_VIP, SYN, 1)), (OUTSIDE, udp(client, OTHER_VIP, b"data"))]
    with Tier(settings, env=env, coordinators=1, **FLOODED) as t, udp_socket((t.host, 4790)):
        for seed in seeds:
            t.send(*seed)
        sleep(0.5)
        for s in list(t.seen):
            reply = ip(s.proto, s.dst[0], s.src[0], s.ip[22:24] + s.ip[20:22] + s.ip[24:])
            seeds += [(s.vni, reply), (s.vni, too_big(s.dst[0], s.src[0], s.ip))]
        seeds.append((TENANTS, t.hop.last_answer))
        with t.rescaling(sizes=(3, 2), pause=0):
            began, sent = now(), 0
            while now() < began + 40:
                for vni, packet in dice.choices(seeds, k=10):
                    t.send(vni if dice.random() < 0.9 else dice.randrange(5), mangled(dice, packet))
                if dice.random() < 0.5:
                    t.hop.socket.sendto(b"\3" + dice.randbytes(dice.randrange(100)), t.edge(dice.randrange(9)))
                sent += 10
                t.seen.clear()
                sleep(0.001)
        sleep(2)
        got = count_out(t, TENANTS, flows, OUTSIDE)
        expect(
            got == 300 and t.ferry("audit")[0] == 0,
            f"after {sent} packets, {got} of 300 flows pass, and so does the audit",
        )
        troubled = [name for name in t.pids if "panic" in t.output(name).read_text(errors="replace")]
        expect(not t.dead() + troubled, f"these nodes died or panicked: {t.dead() + troubled}")


@case("replayed-markers", "D25", 15, load=ALONE, cores=3)
def replayed_markers():
    """A next hop sends one marker's answer 300,000 times a second."""

    def replay(edge):
        copies, began, sent = bundle(TENANTS, [t.hop.last_answer] * 100), now(), 0
        while now() < began + 8:
            while sent < (now() - began) * 300000:
                edge.sendto(copies, t.edge())
                sent += 100
            sleep(0.001)

    with Tier(instances=1, spares=0, coordinators=1) as t:
        sleep(2)
        with own_process(replay):
            sleep(2)
            got = [count_out(t, TENANTS, one_hosts_flows(2000), OUTSIDE) for _ in range(5)]
        expect(got == [2000] * 5, f"{got} of 2,000 pass")


@case("forged-handshake", "D9", 6, "forged-handshake")
def forged_handshake():
    """Someone who can forge both ends' addresses, and sees nothing, sends each connection a SYN and its answer."""
    with Tier() as t:
        flows = t.connect(range(1, 201))
        t.burst(TENANTS, (tcp(tenant(n), SERVER, SYN, 1 << 30) for n in flows))
        t.burst(OUTSIDE, (tcp(SERVER, public, SYN | ACK, 1 << 31, (1 << 30) + 1) for public in flows.values()))
        t.burst(TENANTS, (tcp(tenant(n), SERVER, ACK, 1000, 5000, b"x") for n in flows))
        alive = t.alive(flows, data=b"x")
        expect(alive == 200, f"{alive} of 200 connections go on")


@case("forged-fabric", "D25", 15)
def forged_fabric():
    """Someone who sees the datagrams between nodes sends them again, and changed ones, from the nodes' own addresses."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
    raw, captured = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), []

    def capture(ports):
        for _ in range(20000):
            s = Seen.parse(0, None, None, 0, tap.recv(65535))
            if s.proto == UDP and s.src[1] in ports and s.dst[1] in ports and len(s.data) < 60000:
                captured.append(s)

    def forge(_):
        for s in random.choices(captured, k=20) if captured else []:
            data = bytearray(s.data)
            if how := random.randrange(3):
                data[random.randrange(len(data)) if how == 1 else -17 % len(data)] ^= 1 << random.randrange(8)
            with contextlib.suppress(OSError):
                raw.sendto(udp(s.src, s.dst, bytes(data)), (s.dst[0], 0))

    with Tier(env=BY_UDP) as t:
        background(capture, set(t.fabric_ports()))
        traffic = Traffic(t)
        with t.rescaling(), t.meanwhile(forge, 0.005) as rounds:
            traffic.run(8)
        require(len(captured) > 1000, f"only {len(captured)} datagrams were seen")
        note(f"{20 * len(rounds)} forgeries, of {len(captured)} datagrams")
        traffic.judge()
