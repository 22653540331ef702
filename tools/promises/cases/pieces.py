"""Datagrams that come in fragments, and segments that exceed a small MSS, through moves and an upgrade."""

import collections
import itertools
import os
import random
import socket
import struct
from time import sleep

from rig.packets import (
    ACK,
    OUTSIDE,
    SERVER,
    SYN,
    TCP,
    TENANTS,
    UDP,
    VIP,
    checksum,
    ip,
    tenant,
)
from rig.tier import BY_UDP, COORDINATORS, SWITCHES, Tier, eventually
from rig.verdicts import case, expect, note, require

from .medley import INSTANCES, NAT_LOG, add_tenant, tier
from .sizes import replace

Address = tuple[str, int]
Way = tuple[int, Address, Address]  # a packet's VNI, source and destination
PSH = 8


def pseudo_header(proto: int, addresses: bytes, length: int) -> bytes:
    return addresses + struct.pack("!HH", proto, length)


def with_checksum(proto: int, way: Way, body: bytes, at: int) -> bytes:
    addresses = socket.inet_aton(way[1][0]) + socket.inet_aton(way[2][0])
    total: bytes = checksum(pseudo_header(proto, addresses, len(body)) + body)
    return body[:at] + (total if any(total) or proto == TCP else b"\xff\xff") + body[at + 2 :]


def back(way: Way) -> Way:
    return way[0], way[2], way[1]


class Pieces:
    """Sends one thing at a time, puts together what comes out, and counts what is wrong with it."""

    def __init__(self, t: Tier, checks_mss: bool) -> None:
        self.t, self.checks_mss, self.dice, self.names, self.step = t, checks_mss, random.Random(1), itertools.count(1), ""
        self.wrong, self.keeps_sizes, self.cut = collections.Counter[str](), False, 0
        self.connections = list[tuple[Way, Way, int, bool, list[int]]]()

    def check(self, holds: object, what: str) -> None:
        self.wrong[f"{self.step}: {what}"] += not holds

    def collect(self, vni: int, packets: list[bytes], head: int, wanted: int) -> list[tuple[int, bytes]]:
        """Until so many bytes have come, behind `head` bytes in each packet."""
        first, switch = len(self.t.seen), self.dice.randrange(3)
        for packet in packets:
            self.t.send(vni, packet, switch)
        for _ in range(3000):
            if self.t.seen[first:] and sum(len(it.ip) - head for it in self.t.seen[first:]) >= wanted:
                break
            sleep(0.001)
        out = [(it.vni, it.ip) for it in self.t.seen[first:]]
        require(out, f"{self.step}: nothing came of {len(packets)} packets")
        self.check(all(int.from_bytes(it[2:4]) == len(it) and not any(checksum(it[:20])) for _, it in out), "a bad IP header")
        return out

    def datagram(self, way: Way, is_summed: bool = True) -> Way:
        size, data = self.dice.choice([584, 800, 1080, 1400]), self.dice.randbytes(self.dice.choice([590, 1100, 1401, 9000]))
        body = struct.pack("!HHHH", way[1][1], way[2][1], 8 + len(data), 0) + data
        body, name, packets = with_checksum(UDP, way, body, 6) if is_summed else body, next(self.names), []
        for at in range(0, len(body), size):
            packet = ip(UDP, way[1][0], way[2][0], body[at : at + size], at // 8 | 0x2000 * (at + size < len(body)))
            header = packet[:4] + struct.pack("!H", name) + packet[6:10] + bytes(2) + packet[12:20]
            packets.append(header[:10] + checksum(header) + packet[12:])
        out = self.collect(way[0], self.dice.sample(packets, len(packets)), 20, len(body))
        whole = b"".join(it[20:] for it in sorted((it for _, it in out), key=lambda it: int.from_bytes(it[6:8]) & 0x1FFF))
        vni, first = out[0]
        self.check(whole[8:] == data, "a datagram changed")
        is_right = not any(checksum(pseudo_header(UDP, first[12:20], len(whole)) + whole))
        self.check(is_right or not is_summed and not any(whole[6:8]), "a datagram's checksum")
        self.check(not self.keeps_sizes or max(len(it) for _, it in out) <= 20 + size, "a larger fragment")
        return way_of(vni, first[:20] + whole)

    def segment(self, way: Way, flags: int, seq: int, ack: int, options: bytes = b"", data: bytes = b"") -> list[tuple[int, bytes]]:
        head = struct.pack("!HHIIBBHHH", way[1][1], way[2][1], seq % 2**32, ack % 2**32, 0x50 + 4 * len(options), flags, 65535, 0, 0)
        packet = ip(TCP, way[1][0], way[2][0], with_checksum(TCP, way, head + options + data, 16))
        out = self.collect(way[0], [packet], 40 + len(options), len(data))
        self.check(not any(any(checksum(pseudo_header(TCP, it[12:20], len(it) - 20) + it[20:])) for _, it in out), "a checksum")
        return out

    def connect(self, way: Way) -> None:
        sizes, numbers = self.dice.sample([self.dice.choice([216, 536, 1060, 1239]), 1400], 2), [2**32 - 2000, 5000]
        ours, theirs = (struct.pack("!BBH", 2, 4, it) for it in sizes)
        beyond = way_of(*self.segment(way, SYN, numbers[0] - 1, 0, ours)[0])
        self.segment(back(beyond), SYN | ACK, numbers[1] - 1, numbers[0], theirs)
        self.segment(way, ACK, numbers[0], numbers[1])
        self.connections.append((way, beyond, min(sizes), self.keeps_sizes and self.checks_mss, numbers))

    def converse(self) -> None:
        for way, beyond, mss, keeps_size, numbers in self.connections:
            for end, (sent, wanted) in enumerate([(way, beyond), (back(beyond), back(way))]):
                options = self.dice.choice([b"", b"\1\1\x08\x0a" + bytes(8)])
                data, at = self.dice.randbytes(self.dice.choice([1, mss, mss + 1, 1228]) - 1) + b"!", numbers[end]
                data = data[: 1240 - len(options)]
                out = self.segment(sent, ACK | PSH, at, numbers[1 - end], options, data)
                for vni, it in out:
                    self.check(way_of(vni, it) == wanted, "a connection was remapped")
                    self.check(int.from_bytes(it[24:28]) == at % 2**32, "a segment's number")
                    self.check(not keeps_size or len(it) <= 40 + mss, "a segment over its MSS")
                    at += len(it) - 40 - len(options)
                self.check(b"".join(it[40 + len(options) :] for _, it in out) == data, "a stream changed")
                numbers[end], self.cut = numbers[end] + len(data), self.cut + (len(out) > 1)


def way_of(vni: int, packet: bytes) -> Way:
    ports = struct.unpack("!HH", packet[20:24])
    return vni, (socket.inet_ntoa(packet[12:16]), ports[0]), (socket.inet_ntoa(packet[16:20]), ports[1])


@case("pieces:upgrade", "B6 B8 D104", 50, needs_old=True, env=NAT_LOG, checks_mss=False)
@case("pieces:upgrade-by-udp", "B6 B8 D104", 50, needs_old=True, env=NAT_LOG | BY_UDP, checks_mss=False)
@case("pieces:small-mss", "B8", 50, "small-mss", needs_old=True, env=NAT_LOG, checks_mss=True)
def pieces(env: dict[str, str], checks_mss: bool) -> None:
    """Tenants and VIPs keep their bytes at each step of an upgrade. Once it is finalized, no piece is too large."""
    ports = itertools.count(2000)
    with tier(env, program=os.environ["OLD_FERRY"]) as t:
        add_tenant(t, "shared", 11)
        hosts, kinds = Pieces(t, checks_mss), [(TENANTS, SERVER), (11, SERVER), (OUTSIDE, VIP)]

        def talk(step: str) -> None:
            hosts.step = step
            for vni, target in kinds * 5:
                way = vni, ("100.64.0.1" if vni == OUTSIDE else tenant(1)[0], next(ports)), target
                beyond = hosts.datagram(way, is_summed=hosts.dice.random() < 0.5)
                hosts.check(hosts.datagram(back(beyond)) == back(way), "an answer was misdelivered")
                hosts.connect(way)
            hosts.converse()

        for names in ["switch-0"], INSTANCES[:2], [*INSTANCES[2:], *COORDINATORS, *SWITCHES[1:]]:
            for name in names:
                replace(t, name)
            with t.rescaling((4, 1, 3)):
                talk(f"after {names[-1]}")
                sleep(1)
                hosts.converse()
        t.program = os.environ["FERRY"]
        with t.meanwhile(lambda _: talk("amid the finalization"), 0):
            require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            sleep(1)
        add_tenant(t, "folded", 12, "--public 203.0.113.12")
        kinds.append((12, SERVER))
        hosts.keeps_sizes = True
        with t.rescaling((4, 1, 3, 2)):
            for _ in range(4):
                talk("finalized")
                sleep(1)
        note(f"{len(hosts.connections)} connections, and {hosts.cut} segments that were cut")
        expect(not +hosts.wrong, f"what was wrong: {dict(+hosts.wrong)}")
        expect(not t.dead(), f"nodes that have exited: {t.dead()}")
