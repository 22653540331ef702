"""The hosts at a tier's edge, and the record of what they get."""

import collections
import contextlib
import os
import socket
import struct
import threading

from .packets import ACK, DOMAIN, ICMP, RST, SYN, TCP, UDP, icmp, tcp

SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35


class Seen(collections.namedtuple("Seen", "at hop via vni proto src dst flags seq ack data ip")):
    """A packet that left the tier: when the kernel got it, at which next hop, and from which worker's port.

    ICMP has its type in `flags`, and an echo's identifier in both ports."""

    __slots__ = ()

    @classmethod
    def parse(cls, at, hop, via, vni, packet):
        proto, body = packet[9], packet[(packet[0] & 15) * 4 :]
        a, b, seq, ack = struct.unpack("!HHII", body[:12].ljust(12, b"\0"))
        if proto == ICMP:
            a = b = seq >> 16
        flags = b"" if proto == UDP else body[13:14] if proto == TCP else body[:1]
        src, dst = (socket.inet_ntoa(packet[12:16]), a), (socket.inet_ntoa(packet[16:20]), b)
        data = body[20:] if proto == TCP else body[8:]
        return cls(at, hop, via, vni, proto, src, dst, int.from_bytes(flags, "big"), seq, ack, data, packet)

    @property
    def number(self):
        return int.from_bytes(self.data[13:17] if self.data[17:24] == DOMAIN else self.data[:4], "big")

    @property
    def delay(self):
        """Of a packet that carries `stamp(now())`."""
        return self.at - struct.unpack("!d", self.data)[0]


def stamp(moment):
    return struct.pack("!d", moment)


def passed(seen, vni, proto=None):
    return [s for s in seen if s.vni == vni and proto in (None, s.proto)]


def udp_socket(address=None):
    """Bound and never read, it is a next hop that costs nothing."""
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    if address:
        made.bind(address)
    return made


def socket_drops(*ports):
    """How many datagrams have met a full socket, at these ports or at any."""
    with open("/proc/net/udp") as table:
        rows = [line.split() for line in table][1:]
    return sum(int(row[-1]) for row in rows if not ports or int(row[1][-4:], 16) in ports)


def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


@contextlib.contextmanager
def own_process(function):
    """Runs `function(socket)` where no thread of this process can hold it up, and waits for it at the end."""
    if (child := os.fork()) == 0:
        try:
            os.closerange(3, 1000)
            function(udp_socket())
            os._exit(0)
        finally:
            os._exit(1)
    yield
    assert os.waitpid(child, 0)[1] == 0, "the sender failed"


class Hop:
    """A next hop. It adds what it gets to `tier.seen`, and answers markers as Linux does.

    It answers after `delay(via)` seconds, or never if that is None."""

    def __init__(self, tier, port, host=None, delay=lambda via: 0):
        self.tier, self.address, self.delay, self.last_answer = tier, (host or tier.host, port), delay, None
        self.socket = udp_socket(self.address)
        try:
            self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        except OSError:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.markers_by = None  # the switch that it answers by, if not the usual one
        self.health_checks = {}  # for the address of each VIP, the ports at which its checks are accepted
        background(self.receive)

    def receive(self):
        while True:
            data, extra, _, via = self.socket.recvmsg(65535, 64)
            seconds, nanoseconds = struct.unpack("qq", extra[0][2])
            seen = Seen.parse(seconds + nanoseconds / 1e9, self.address, via, data[6], data[22:])
            if seen.proto == ICMP and seen.flags == 8 and seen.ip[8] == 1:
                self.answer(seen)
            elif seen.src[0] in self.health_checks and seen.proto == TCP and seen.flags == SYN:
                flags = SYN if seen.dst[1] in self.health_checks[seen.src[0]] else RST
                self.tier.send(seen.vni, tcp(seen.dst, seen.src, flags | ACK, 0, (seen.seq + 1) % 2**32))
            else:
                self.tier.seen.append(seen)

    def answer(self, marker):
        self.last_answer = icmp(marker.dst[0], marker.src[0], 0, 0, marker.ip[(marker.ip[0] & 15) * 4 + 4 :])
        reply, delay = (marker.vni, self.last_answer, self.markers_by), self.delay(marker.via)
        if delay:
            threading.Timer(delay, self.tier.send, reply).start()
        elif delay is not None:
            self.tier.send(*reply)
