"""A host that sends and takes edge bundles, of either version."""

import socket
import struct
import time
from typing import Any

from .hosts import Hop, Seen
from .packets import ICMP, bundle
from .tier import HOP_PORT, Nodes, Tier, route

SIZE = 1472
PREFIXES = {"tenants": "10.0.0.0/8", "outside": "0.0.0.0/0", "backends": "172.16.0.0/12"}
ROUTES = "".join(route(side, prefix, more="bundled = true\nmtu = 1450") for side, prefix in PREFIXES.items())


class BundledHop(Hop):
    def receive(self) -> None:
        while True:
            data, via = self.socket.recvfrom(65535)
            for vni, packet in self.split(data):
                seen = Seen.parse(time.time(), self.address, via, vni, packet)
                is_marker = seen.proto == ICMP and seen.flags == 8 and seen.ip[8] == 1
                self.answer(seen) if is_marker else self.tier.seen.append(seen)

    def split(self, data: bytes) -> list[tuple[int, bytes]]:
        if data[0] != 0xF0:
            return [(data[6], data[22:])]
        packets, at = [], 4
        while any(data[at : at + 2]):
            length, vni = struct.unpack_from("!HI", data, at)
            packets.append((vni, data[at + 6 : at + 6 + length]))
            at += 6 + length
        assert not any(data[at:]) and (at == len(data) or data[1] == 2), f"a bundle ends badly: {data.hex()}"
        if at < len(data):
            self.tier.padded.append(time.time())
        return packets


class BundledTier(Tier):
    """Its host sends bundles of `version`. `padded` are the times at which it got one with padding."""

    def __init__(self, settings: str, **more: Any) -> None:
        Nodes.__init__(self, settings, routes=ROUTES, **more)
        self.seen, self.padded, self.version = list[Seen](), list[float](), 1
        self.hop = BundledHop(self, HOP_PORT)

    def send(self, vni: int, packet: bytes, switch: int | None = None, through: socket.socket | None = None) -> None:
        data = bundle(vni, [packet])
        if self.version == 2:
            data = b"\xf0\2" + data[2:] + bytes(min(packet[5] % 9 * packet[5] % 11, SIZE - len(data)))
        (through or self.hop.socket).sendto(data, self.edge(switch or 0))
