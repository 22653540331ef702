"""IPv4 packets, and the two ways to hand them to a switch."""

import socket
import struct

TENANTS, OUTSIDE, BACKENDS = 1, 2, 3  # the sides, by their VNIs
ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
PUBLIC, VIP = "203.0.113.1", ("198.51.100.1", 80)
SERVER, DNS = ("198.18.0.1", 443), ("198.18.0.2", 53)
DOMAIN = b"\5ferry\0"


def tenant(n):
    return f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}", 5000


def checksum(data):
    total = int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF or 0xFFFF
    return struct.pack("!H", ~total & 0xFFFF)


def ip(proto, src, dst, body, fragment=0x4000, options=b""):
    length = 20 + len(options)
    head = struct.pack("!BBHHHBBH", 0x40 + length // 4, 0, length + len(body), 0, fragment, 64, proto, 0)
    head += socket.inet_aton(src) + socket.inet_aton(dst) + options
    return head[:10] + checksum(head) + head[12:] + body


def udp(src, dst, data=b"", **more):
    """If `data` is a number, it is what `Seen.number` will give."""
    data = data if isinstance(data, bytes) else struct.pack("!I", data)
    return ip(UDP, src[0], dst[0], struct.pack("!HHHH", src[1], dst[1], 8 + len(data), 0) + data, **more)


def message(port: int, n: int, is_answer: bool = False) -> bytes | int:
    """A datagram's data, for which `Seen.number` will give `n`. At port 53 it is DNS, and at port 123 it is NTP."""
    name = struct.pack("!BI", 4, n) + DOMAIN
    if port == 53:
        return struct.pack("!6H", n % 2**16, 0x8180 if is_answer else 0x100, 1, 0, 0, 0) + name + b"\0\1\0\1"
    if port == 123:  # The name fills the reference ID and timestamp. The answer's origin is the query's transmit time.
        times = (n, 0, 0) if is_answer else (0, 0, n)
        return bytes([0x24 if is_answer else 0x23]) + bytes(11) + name + struct.pack("!3Q", *times)
    return n


def tcp(src, dst, flags, seq, ack=0, data=b"", window=65535):
    body = struct.pack("!HHIIBBHHH", src[1], dst[1], seq % 2**32, ack % 2**32, 0x50, flags, window, 0, 0) + data
    pseudo = socket.inet_aton(src[0]) + socket.inet_aton(dst[0]) + struct.pack("!HH", TCP, len(body))
    return ip(TCP, src[0], dst[0], body[:16] + checksum(pseudo + body) + body[18:])


def icmp(src, dst, kind, code, rest):
    return ip(ICMP, src, dst, bytes([kind, code]) + checksum(bytes([kind, code, 0, 0]) + rest) + rest)


def echo(src, dst, identifier, n):
    return icmp(src, dst, 8, 0, struct.pack("!HHI", identifier, 1, n))


def echo_reply(src, dst, identifier, n):
    return icmp(src, dst, 0, 0, struct.pack("!HHI", identifier, 1, n))


def too_big(src, dst, quote):
    return icmp(src, dst, 3, 4, struct.pack("!HH", 0, 1280) + quote)


def vxlan(vni, packet):
    return struct.pack("!II", 8 << 24, vni << 8) + b"\2\0\0\0\0\1" * 2 + b"\10\0" + packet


def bundle(vni, packets):
    return b"\xf0\1\0\0" + b"".join(struct.pack("!HI", len(packet), vni) + packet for packet in packets)
