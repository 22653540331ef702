"""Named tenants that have the same addresses and ports, and whose packets come in fragments."""

import collections
import random
import socket
import struct
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from time import sleep, time

from rig.faults import frozen, lossy_fabric
from rig.hosts import own_process, stamp
from rig.packets import ICMP, OUTSIDE, SERVER, TENANTS, UDP, checksum, tenant, udp
from rig.tier import BY_UDP, HOP_PORT, ROUTES, Tier
from rig.verdicts import ALONE, case, expect, note, require

MAC = "02:00:00:00:00:01"
NAMED = [11, 12, 13]
FLOWS = [(vni, host) for host in range(1, 26) for vni in (TENANTS, *NAMED)]
ROUNDS_IN_A_PHASE = 40


def data(vni: int, host: int, turn: int) -> bytes:
    """Every fragment of it says whose it is."""
    return struct.pack("!BBH", vni, host, turn) * 60


def fragments(packet: bytes, identification: int) -> list[bytes]:
    """In any order."""
    pieces, body = [], packet[20:]
    for start in range(0, len(body), 96):
        part, more = body[start : start + 96], start + 96 < len(body)
        head = packet[:2] + struct.pack("!HHH", 20 + len(part), identification, more << 13 | start // 8) + packet[8:10]
        pieces.append(head + checksum(head + packet[12:20]) + packet[12:20] + part)
    return random.sample(pieces, len(pieces))


def with_checksum(packet: bytes) -> bytes:
    """Without one, fragments are refused at an address that tenants share."""
    field = checksum(packet[12:20] + struct.pack("!HH", UDP, len(packet) - 20) + packet[20:])
    return packet[:26] + (field if any(field) else b"\xff\xff") + packet[28:]


def send_round(t: Tier, turn: int, publics: dict[tuple[int, int], tuple[str, int]]) -> None:
    """The tenants' fragments have the same headers, and are interleaved. Only their VNIs tell them apart."""
    for host in sorted({host for _, host in FLOWS}):
        pieces = [
            (vni, piece)
            for vni in (TENANTS, *NAMED)
            for piece in fragments(udp(tenant(host), SERVER, data(vni, host, turn)), turn)
        ]
        for vni, piece in random.sample(pieces, len(pieces)):
            t.send(vni, piece, host % 3)
    for n, ((vni, host), public) in enumerate(publics.items()):
        for piece in fragments(with_checksum(udp(SERVER, public, data(vni, host, turn))), turn * len(FLOWS) + n):
            t.send(OUTSIDE, piece, host % 3)


def kill_owner(t: Tier) -> AbstractContextManager[None]:
    t.kill(f"instance-{t.serving()[0]}")
    return nullcontext()


@case("twins", "B1 B6 B8 B9 D105", 15, fault=lambda t: nullcontext(), env={})
@case("twins:lossy", "B8 B9 D105", 15, fault=lambda t: lossy_fabric(t, 2))
@case("twins:frozen-log", "B8 B9 D105", 15, fault=lambda t: frozen(t, "log-0", "log-1", "log-2"))
@case("twins:death", "B6 D105", 20, fault=kill_owner)
def twins(fault: Callable[[Tier], AbstractContextManager[None]], env: dict[str, str] = BY_UDP) -> None:
    """Four tenants with the same hosts and ports send fragments through rescales and a fault. Each gets just its own."""
    named = "".join(
        f'[tenants.t{vni}]\nvni = {vni}\nroutes = [{{ prefix = "10.0.0.0/8", via = ["HOST:{HOP_PORT}"], mac = "{MAC}" }}]\n'
        for vni in NAMED
    )
    with Tier(routes=ROUTES + named, env=env) as t:
        send_round(t, 0, {})
        sleep(0.5)
        publics = {(s.data[0], s.data[1]): s.src for s in t.seen if s.proto == UDP}
        require(len(set(publics.values())) == len(FLOWS), "flows did not open")
        t.seen.clear()
        turns = range(1, 3 * ROUNDS_IN_A_PHASE + 1)

        def phase(number: int) -> None:
            for turn in turns[number * ROUNDS_IN_A_PHASE :][:ROUNDS_IN_A_PHASE]:
                send_round(t, turn, publics)
                sleep(0.07)

        with t.rescaling() as scales:
            phase(0)
            if fault is not kill_owner:
                with fault(t):
                    phase(1)
                phase(2)
        if fault is kill_owner:
            t.must("scale 3")
            with fault(t):
                phase(1)
                phase(2)
        sleep(3)

        got, told, wrong = collections.defaultdict(list), set(), 0
        taken, reopened = set(publics.values()), set()
        for s in t.seen:
            if s.proto == ICMP:
                told.add((s.vni, int(s.dst[0].split(".")[3])))
                continue
            vni, host, turn = struct.unpack("!BBH", s.data[:4])
            # A client that has been refused may open one new flow, on a port that no flow has had.
            if s.vni == OUTSIDE and (vni, host) in told - reopened and s.src not in taken:
                publics[vni, host] = s.src
                taken.add(s.src)
                reopened.add((vni, host))
            is_right = s.src == publics[vni, host] if s.vni == OUTSIDE else (s.vni, s.dst) == (vni, tenant(host))
            wrong += not is_right or s.data != data(vni, host, turn)
            got[vni, host, s.vni == OUTSIDE].append(turn)
        expect(wrong == 0, f"{wrong} packets reached another tenant, were remapped, or had another's fragment")
        expect(all(it == sorted(set(it)) for it in got.values()), "no packet is doubled or out of order")
        whole = {flow for flow in FLOWS if got[*flow, True] == got[*flow, False] == list(turns)}
        refused = told & set(FLOWS)
        note(f"in {len(scales)} rescales, {len(whole)} flows lost nothing and {len(refused)} were refused")
        expect(whole == set(FLOWS) - refused, "each flow either loses nothing or is refused")
        expect(0 < len(refused) < 60 if fault is kill_owner else not refused, f"{len(refused)} flows were refused")


@case("many-tenants", "B1 B8", 60, load=ALONE)
def many_tenants() -> None:
    """Among 10,000 tenants with 100,000 routes and 1,000 dead next hops, no change or move delays a packet for 50 ms."""

    def table(n: int) -> str:
        hops = [(n * 7 + route * 131) % 1000 for route in range(10)]
        routes = ", ".join(
            f'{{ prefix = "10.0.{route}.0/24", via = ["127.9.{hop // 250}.{hop % 250 + 1}:9"], mac = "{MAC}" }}'
            for route, hop in enumerate(hops)
        )
        return f"[tenants.t{n}]\nvni = {1000 + n}\nroutes = [{routes}]\n"

    def longest_delay_ms(command: str) -> float:
        def send(through: socket.socket) -> None:
            for n in range(1500):
                t.send(TENANTS, udp(tenant(1 + n % 64), SERVER, stamp(time())), through=through)
                sleep(0.001)

        t.seen.clear()
        with own_process(send):
            sleep(0.2)
            t.must(command)
        sleep(0.2)
        expect(len(t.seen) == 1500, f"{len(t.seen)} of 1500 packets pass")
        return round(1000 * max(s.delay for s in t.seen), 1)

    with Tier(routes=ROUTES + "".join(map(table, range(10000))), vips="") as t:
        sleep(8)  # until every next hop has been probed
        commands = {
            "at rest": ["status"] * 4,
            "a new tenant": [f"tenant add a{n} --vni {100 + n} --route 10.0.0.0/24,127.9.0.1:9,{MAC}" for n in range(4)],
            "a new next hop": [
                f"tenant add b{n} --vni {200 + n} --route 10.0.0.0/24,127.8.{n}.1:9,{MAC}" for n in range(4)
            ],
            "a removal": [f"tenant remove t{n}" for n in range(4)],
            "a rescale": ["scale 3", "scale 2"] * 2,
        }
        for name, lines in commands.items():
            delays = list(map(longest_delay_ms, lines))
            note(f"{name}: {delays} ms")
            expect(max(delays) < 50, f"{name}: the longest delay is {max(delays)} ms")


@case("quota:moved", "N16", 20)
def quota_after_moves() -> None:
    """A tenant that has all its ports gets no more as its slots move, beyond the margin of four workers."""

    def opened(hosts: range) -> int:
        return sum(s.proto == UDP for s in t.burst(NAMED[0], (udp(tenant(n), SERVER) for n in hosts)))

    with Tier(instances=1, spares=3) as t:
        t.must(f"tenant add acme --vni {NAMED[0]} --max-ports 1000 --route 10.0.0.0/8,{t.host}:{HOP_PORT},{MAC}")
        require((ports := opened(range(1, 2001))) == 1000, f"one worker gave it {ports} ports")
        for n, line in enumerate(["drain 0", "scale 4", "scale 1", "scale 2"], 1):
            t.must(line)
            ports += opened(range(2000 * n + 1, 2000 * n + 2001))
            expect(ports <= 1168, f"after `{line}` it has {ports} ports")
            sleep(3)
