"""Clients that keep opening and closing flows, their servers, and the judgement of what each sent and got.

Every packet has a tag with its flow and its number: UDP in its data, and TCP in an option. A server answers to
whatever address it sees. A UDP client goes on after a refusal, as WireGuard does."""

import collections
import dataclasses
import heapq
import itertools
import random
import socket
import struct
import time
from typing import Any, Self

from .hosts import Seen, background, socket_drops
from .packets import ACK, FIN, ICMP, OUTSIDE, RST, SYN, TCP, UDP, checksum, ip, udp
from .verdicts import expect, note, require

Address = tuple[str, int]
Way = tuple[int, Address, Address]  # a packet's VNI, source and destination
TAG, MAGIC = struct.Struct("!4sII"), b"\xfd\x0cFy"  # an experimental option, of 12 bytes
CLIENT = -1  # among the packets that are due, in place of the way on which a server sends


@dataclasses.dataclass
class Kind:
    """Flows from `vni` to `target`, which must leave by `exit`. A NAT flow must leave from one of `public`."""

    name: str
    vni: int
    target: Address
    public: tuple[str, ...] = ()
    exit: int = OUTSIDE
    protocols: tuple[int, ...] = (TCP, UDP)
    lives: tuple[float, ...] = (0, 0, 0, 0, 0, 0, 1, 1, 3, 12)
    gap: float = 0.25  # between a client's packets


@dataclasses.dataclass
class Sent:
    at: float
    switch: int
    is_answer: bool
    is_replay: bool = False
    came: float | None = None
    bytes: int = 0  # as it came out
    refused: bool = False


@dataclasses.dataclass
class Flow:
    number: int
    kind: Kind
    proto: int
    client: Address
    began: float
    ends: float
    first_number: int
    sent: list[Sent] = dataclasses.field(default_factory=list)
    ways: list[tuple[Way, float, float]] = dataclasses.field(default_factory=list)  # with when each was first and last seen
    told: list[float] = dataclasses.field(default_factory=list)
    repeats: int = 0  # how many of those refusals came a second time
    newest: dict[tuple[bool, int], int] = dataclasses.field(default_factory=dict)
    is_open: bool = False


def filled(tag: bytes) -> bytes:
    """A datagram's data. One in four is nearly as large as a bundle."""
    _, number, index = TAG.unpack(tag)
    return tag * (1 if (number + index) % 4 else 100 + number % 17)


def is_intact(seen: Seen) -> bool:
    if seen.proto == UDP:
        return seen.data == filled(seen.data[:12])
    return checksum(seen.ip[12:20] + struct.pack("!HH", TCP, len(seen.ip) - 20) + seen.ip[20:]) == bytes(2)


def is_repeat(seen: Seen) -> bool:
    """A successor's second error for a client that it has refused: code 13, about a datagram with no data."""
    return seen.proto == ICMP and seen.ip[20:22] == bytes([3, 13]) and seen.data[9] == UDP and seen.data[24:26] == b"\0\x08"


def reversed_way(way: Way) -> Way:
    return way[0], way[2], way[1]


class Crowd:
    """`with` it, `rate` flows open each second. `switches` are those to which the router sends.

    With `replays`, servers go on sending to flows that have ended: late segments of TCP, and a stream for one UDP flow in ten."""

    def __init__(self, tier: Any, kinds: list[Kind], rate: int = 200, seed: int = 0, replays: bool = False) -> None:
        self.tier, self.kinds, self.rate, self.dice, self.replays = tier, kinds, rate, random.Random(seed), replays
        self.switches, self.flows = [0, 1, 2], list[Flow]()
        self.by_client, self.by_way = dict[tuple[int, int, Address], Flow](), dict[tuple[int, Way], Flow]()
        self.due, self.wrong = list[tuple[float, int, int]](), collections.defaultdict[str, list[str]](list)
        self.by_quote, self.identifications = dict[tuple[bytes, Way], tuple[Flow, int]](), itertools.cycle(range(1 << 16))
        self.began, self.is_opening, self.is_going, self.lag = time.time(), True, True, 0.0

    def __enter__(self) -> Self:
        self.began, self.thread = time.time(), background(self.run)
        return self

    def __exit__(self, *_: object) -> None:
        """Waits until nothing has come for three seconds."""
        self.is_opening, count = False, -1
        while count < (count := len(self.tier.seen)):
            time.sleep(3)
        self.is_going = False
        self.thread.join()

    def run(self) -> None:
        read = len(self.tier.seen)
        while self.is_going:
            now, fresh = time.time(), self.tier.seen[read:]
            read += len(fresh)
            for seen in fresh:
                self.lag = max(self.lag, time.time() - seen.at)
                self.receive(seen)
            while self.is_opening and len(self.flows) < (now - self.began) * self.rate:
                self.open(now)
            while self.is_opening and self.due and self.due[0][0] <= now:
                _, number, way = heapq.heappop(self.due)
                self.speak(self.flows[number], now) if way == CLIENT else self.replay(self.flows[number], way)
            time.sleep(0.002)

    # Sending

    def send(self, flow: Flow, way: Way, flags: int = ACK, is_answer: bool = False, is_replay: bool = False) -> None:
        (vni, src, dst), tag, switches = way, TAG.pack(MAGIC, flow.number, len(flow.sent)), self.switches
        if flow.proto == UDP:
            packet = udp(src, dst, filled(tag))
        else:
            ours = flow.first_number + (flags != SYN)
            theirs = (flow.first_number * 7 + 1) + (flags != SYN | ACK)
            if flags & FIN and is_answer:
                ours += 1
            if flow.ends < 0 and not is_answer:  # the last ACK
                ours, theirs = ours + 1, theirs + 1
            seq, ack = (theirs, ours) if is_answer else (ours, theirs * (flags != SYN))
            body = struct.pack("!HHIIBBHHH", src[1], dst[1], seq % 2**32, ack % 2**32, 0x80, flags, 65535, 0, 0) + tag
            body += b"data" if is_replay else b""
            pseudo = socket.inet_aton(src[0]) + socket.inet_aton(dst[0]) + struct.pack("!HH", TCP, len(body))
            packet = ip(TCP, src[0], dst[0], body[:16] + checksum(pseudo + body) + body[18:])
        if switches:
            # An ICMP error does not quote the tag, so the identification names the packet too.
            name = struct.pack("!H", next(self.identifications))
            head = packet[:4] + name + packet[6:10] + bytes(2) + packet[12:20]
            packet = head[:10] + checksum(head) + packet[12:]
            self.by_quote[name, way] = flow, len(flow.sent)
            flow.sent.append(Sent(time.time(), switches[(flow.number + is_answer) % len(switches)], is_answer, is_replay))
            self.tier.send(vni, packet, flow.sent[-1].switch)

    def open(self, now: float) -> None:
        number, kind = len(self.flows), self.dice.choice(self.kinds)
        # Tenants share their hosts' addresses, so only the VNI tells them apart.
        client = (f"{'100.64' if kind.vni == OUTSIDE else '10.0'}.{number % 5}.{number % 199 + 1}", 2000 + number // 5)
        life, proto = self.dice.choice(kind.lives), self.dice.choice(kind.protocols)
        flow = Flow(number, kind, proto, client, now, now + life, self.dice.getrandbits(32))
        self.flows.append(flow)
        self.by_client[proto, kind.vni, client] = flow
        self.speak(flow, now)

    def speak(self, flow: Flow, now: float) -> None:
        way, has_ended = (flow.kind.vni, flow.client, flow.kind.target), now >= flow.ends
        if flow.proto == TCP and flow.told:
            return
        if flow.proto == TCP and not flow.is_open:
            return self.send(flow, way, SYN)
        self.send(flow, way, FIN | ACK if has_ended else ACK)
        if not has_ended:
            heapq.heappush(self.due, (now + flow.kind.gap, flow.number, CLIENT))

    def replay(self, flow: Flow, way: int) -> None:
        self.send(flow, reversed_way(flow.ways[way][0]), ACK, is_answer=True, is_replay=True)
        heapq.heappush(self.due, (time.time() + (self.dice.uniform(5, 25) if flow.proto == TCP else 1), flow.number, way))

    # Receiving

    def blame(self, what: str, flow: Flow, seen: Seen) -> None:
        when = f"at {seen.at - self.began:.3f} s"
        self.wrong[what].append(f"{flow.kind.name} {flow.proto} {flow.client} {when}: {seen[3:8]}; {flow.ways[-2:]}")

    def receive(self, seen: Seen) -> None:
        if seen.proto == ICMP:
            return self.receive_error(seen)
        way = seen.vni, seen.src, seen.dst
        if seen.data[:4] != MAGIC:
            # A reset for the server may be about a late segment of another connection.
            flow = self.by_client.get((TCP, seen.vni, seen.dst)) or (None if self.replays else self.by_way.get((TCP, way)))
            if flow and seen.flags & RST:
                flow.told.append(seen.at)
            return
        _, number, index = TAG.unpack(seen.data[:12])
        flow = self.flows[number]
        sent = flow.sent[index]
        if not is_intact(seen):
            self.blame("damaged", flow, seen)
        if sent.came:
            return self.blame("doubled", flow, seen)
        if index < flow.newest.get((sent.is_answer, sent.switch), -1):
            self.blame("reordered", flow, seen)
        sent.came, sent.bytes, flow.newest[sent.is_answer, sent.switch] = seen.at, len(seen.ip), index
        if not sent.is_answer:
            return self.serve(flow, seen, way)
        if way != (flow.kind.vni, flow.kind.target, flow.client):
            return self.blame("misdelivered", flow, seen)
        if seen.flags == SYN | ACK:
            flow.is_open = True
            self.send(flow, reversed_way(way))
            self.speak(flow, time.time())
        elif seen.flags & FIN:
            flow.ends = -1
            self.send(flow, reversed_way(way))
            if self.replays:
                heapq.heappush(self.due, (time.time() + self.dice.uniform(2, 12), flow.number, 0))

    def serve(self, flow: Flow, seen: Seen, way: Way) -> None:
        kind = flow.kind
        if seen.vni != kind.exit or kind.public and (seen.src[0] not in kind.public or seen.dst != kind.target):
            return self.blame("mistranslated", flow, seen)
        if flow.ways and flow.ways[-1][0] == way:
            flow.ways[-1] = way, flow.ways[-1][1], seen.at
        else:
            if flow.ways and not (flow.proto == UDP and flow.told and flow.told[-1] >= flow.ways[-1][2]):
                self.blame("remapped", flow, seen)
            flow.ways.append((way, seen.at, seen.at))
            self.by_way[flow.proto, way] = flow
            if self.replays and flow.proto == UDP and flow.number % 10 == 0:
                heapq.heappush(self.due, (time.time() + 1, flow.number, len(flow.ways) - 1))
        if flow.proto == UDP or flow.ends >= 0:
            self.send(flow, reversed_way(way), seen.flags | ACK, is_answer=True)

    def receive_error(self, seen: Seen) -> None:
        quote = Seen.parse(seen.at, seen.hop, seen.via, seen.vni, seen.data)
        if is_repeat(seen):
            return self.receive_repeat(seen, quote)
        flow, index = self.by_quote.get((quote.ip[4:6], (seen.vni, quote.src, quote.dst)), (None, 0))
        if not flow:
            return self.wrong["misdelivered"].append(f"an error about a packet that was not sent from there: {seen}")
        sent = flow.sent[index]
        if sent.came or sent.refused:
            self.blame("doubled", flow, seen)
        sent.refused = True
        if not sent.is_answer:
            flow.told.append(seen.at)
            if seen.dst[0] != flow.client[0]:
                self.blame("misdelivered", flow, seen)

    def receive_repeat(self, seen: Seen, quote: Seen) -> None:
        """Each refusal may come once more. That accounts for no packet, and excuses no remap."""
        flow = self.by_client.get((UDP, seen.vni, quote.src))
        if flow and (seen.dst[0], quote.dst) == (flow.client[0], flow.kind.target) and flow.repeats < len(flow.told):
            flow.repeats += 1
        else:
            self.wrong["misdelivered"].append(f"a second error for a client that has had no first: {seen}")

    # Judging

    def describe(self, events: list[tuple[float, Flow]]) -> str:
        seconds = collections.Counter(int(at - self.began) for at, _ in events)
        kinds = collections.Counter(f"{flow.kind.name}/{flow.proto}" for _, flow in events)
        return f"{len(events)}" + (f" (in the seconds {dict(sorted(seconds.items()))}: {dict(kinds)})" if events else "")

    def shared_ports(self) -> tuple[list[str], int]:
        """The public ports that two flows used at once, and how often one passed to another flow."""
        uses = collections.defaultdict(list)
        for flow in self.flows:
            for way, first, last in flow.ways if flow.kind.public else ():
                uses[way[1]].append((first, last, flow.number))
        pairs = [(port, a, b) for port, its in uses.items() for a, b in zip(sorted(its), sorted(its)[1:]) if a[2] != b[2]]
        return [str(pair) for pair in pairs if pair[2][0] <= pair[1][1]], len(pairs)

    def expect_right_answers(self) -> None:
        self.wrong["sharing a port"], reused = self.shared_ports()
        packets = [sent for flow in self.flows for sent in flow.sent]
        closed, replays = sum(flow.ends < 0 for flow in self.flows), sum(sent.is_replay for sent in packets)
        note(f"{len(self.flows)} flows, {closed} clean closes, {len(packets)} packets, {replays} late, {reused} ports reused")
        note(f"the clients and servers were up to {self.lag:.1f} s behind")
        require(not socket_drops(self.tier.hop.address[1]), "the clients' own socket has dropped packets")
        for kind in self.kinds:
            require(any(flow.ways for flow in self.flows if flow.kind is kind), f"no flow of {kind.name} opened")
        for what in "misdelivered", "mistranslated", "remapped", "sharing a port", "damaged", "doubled", "reordered":
            expect(not self.wrong[what], f"{what}: {len(self.wrong[what])} {self.wrong[what][:3]}")

    def losses(self) -> list[tuple[float, Flow]]:
        """The packets that neither came out nor were refused. A reset refuses all that its connection has outstanding."""
        return [
            (sent.at, flow)
            for flow in self.flows
            for sent in flow.sent
            if not (sent.came or sent.refused or sent.is_replay or flow.proto == TCP and flow.told)
        ]

    def ended(self) -> list[tuple[float, Flow]]:
        """When each flow was first reset or refused after it had opened."""
        told = [(next((at for at in flow.told if at > flow.ways[0][1]), 0), flow) for flow in self.flows if flow.ways]
        return [(at, flow) for at, flow in told if at]

    def refusals(self) -> list[tuple[float, Flow]]:
        return [(flow.began, flow) for flow in self.flows if flow.told and not (flow.ways and flow.ways[0][1] < flow.told[0])]

    def waits(self) -> list[float]:
        """For each UDP client that was refused and later let in, the time between those two packets."""
        waits = []
        for flow in self.flows:
            refused_at = None
            for sent in flow.sent:
                if not sent.is_answer and sent.refused:
                    refused_at = refused_at or sent.at
                elif not sent.is_answer and sent.came and refused_at:
                    waits.append(sent.at - refused_at)
                    refused_at = None
        return sorted(waits)

    def expect_none(self, what: str, events: list[tuple[float, Flow]], but: list[tuple[float, float]]) -> None:
        """`but` are the spans of time in which a fault may cause them."""
        others = [(at, flow) for at, flow in events if not any(begin <= at <= end for begin, end in but)]
        expect(not others, f"{what}: {self.describe(events)}; with no fault to explain them: {self.describe(others)}")
