"""The tier as a tunnel endpoint: the MTU, fragments and congestion marks."""

import socket
import struct
from time import sleep

from rig.hosts import passed, udp_socket
from rig.packets import (
    ICMP,
    OUTSIDE,
    SERVER,
    SYN,
    TCP,
    TENANTS,
    UDP,
    checksum,
    ip,
    tenant,
    udp,
)
from rig.tier import TO_BACKENDS, TO_TENANTS, Tier, route
from rig.verdicts import case, expect

MORE_FRAGMENTS = 0x2000
NOT_CAPABLE, CAPABLE, CONGESTED = 0, 2, 3


def syn_with_mss(mss: int) -> bytes:
    client = tenant(1)
    segment = struct.pack("!HHIIBBHHHBBH", client[1], SERVER[1], 999, 0, 0x60, SYN, 65535, 0, 0, 2, 4, mss)
    pseudo = socket.inet_aton(client[0]) + socket.inet_aton(SERVER[0]) + struct.pack("!HH", TCP, len(segment))
    return ip(TCP, client[0], SERVER[0], segment[:16] + checksum(pseudo + segment) + segment[18:])


def with_ecn(packet: bytes, mark: int) -> bytes:
    head = packet[:1] + bytes([mark]) + packet[2:10] + bytes(2) + packet[12:20]
    return head[:10] + checksum(head) + packet[12:]


@case("route-mtu", "D100", 6)
def route_mtu() -> None:
    """Towards a route with an MTU of 1,400, a larger packet is refused or fragmented, and a SYN's MSS is clamped."""
    payload = bytes(range(250)) * 8
    with Tier(routes=TO_TENANTS + route("outside", "0.0.0.0/0", more="mtu = 1400") + TO_BACKENDS) as t:
        out = t.burst(TENANTS, [udp(tenant(1), SERVER, bytes(1372))])
        expect([len(s.ip) for s in passed(out, OUTSIDE)] == [1400], "whether a packet of 1,400 bytes passes")

        out = t.burst(TENANTS, [udp(tenant(1), SERVER, bytes(1373))])
        answers = [(s.proto, s.dst[0], s.ip[20:22], s.ip[26:28]) for s in out]
        needed = ICMP, tenant(1)[0], bytes([3, 4]), struct.pack("!H", 1400)
        expect(answers == [needed], f"one of 1,401 bytes that forbids fragmentation gets {answers}")

        out = t.burst(TENANTS, [udp(tenant(1), SERVER, payload, fragment=0)])
        sizes, whole = [len(s.ip) for s in out], b"".join(s.ip[20:] for s in out)
        expect(whole[8:] == payload and max(sizes) <= 1400, f"one that allows it leaves as {sizes}")

        clamped = [s.data for s in t.burst(TENANTS, [syn_with_mss(1460)])]
        expect(clamped == [struct.pack("!BBH", 2, 4, 1360)], f"an MSS of 1,460 leaves as {clamped}")


@case("fragments", "D100", 6)
def fragments() -> None:
    """A packet that comes in fragments passes in fragments no larger, in whichever order they come."""
    payload = bytes(range(250)) * 8
    with Tier() as t:
        for n, order in enumerate([(0, 1), (1, 0)], 1):
            datagram = udp(tenant(n), SERVER, payload)[20:]
            parts = [(datagram[:1200], MORE_FRAGMENTS), (datagram[1200:], 1200 // 8)]
            out = t.burst(TENANTS, (ip(UDP, tenant(n)[0], SERVER[0], *parts[part]) for part in order))
            places, whole = [(len(s.ip), s.ip[6:8].hex()) for s in out], b"".join(s.ip[20:] for s in out)
            is_right = places == [(1220, "2000"), (828, "0096")] and whole[8:] == payload
            expect(is_right, f"in the order {order}, it leaves as {places}")


@case("congestion-marks", "D101", 6)
def congestion_marks() -> None:
    """A mark on the outer header reaches the inner one. A marked packet that is not ECN-capable is dropped."""
    with Tier() as t, udp_socket() as router:
        for outer, inner, wanted in (
            (CAPABLE, CAPABLE, [CAPABLE]),
            (CONGESTED, CAPABLE, [CONGESTED]),
            (NOT_CAPABLE, CONGESTED, [CONGESTED]),
            (CONGESTED, NOT_CAPABLE, []),
        ):
            router.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, outer)
            first = len(t.seen)
            t.send(TENANTS, with_ecn(udp(tenant(1), SERVER), inner), through=router)
            sleep(0.5)
            marks = [s.ip[1] & 3 for s in t.seen[first:] if checksum(s.ip[:20]) == bytes(2)]
            expect(marks == wanted, f"an outer {outer} and an inner {inner} leave as {marks}")
