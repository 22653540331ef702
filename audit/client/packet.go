package client

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"

	"ferry/audit/plan"
	"ferry/audit/record"
)

const (
	vxlanBytes = 8 + 14 // with the inner Ethernet header
	ipBytes    = 20
	tcpBytes   = 36 // with the options

	echoReply, unreachable, echoRequest = 0, 3, 8
	// The code of an error that the client sends. The tier refuses with others.
	fragmentationNeeded = 4
	pathMTU             = 1280
)

var be = binary.BigEndian

// A tuple names one direction of a flow, on one side of the tier.
type tuple struct {
	side                plan.Side
	protocol            uint8
	source, destination netip.AddrPort
}

func (t tuple) reversed() tuple { return tuple{t.side, t.protocol, t.destination, t.source} }

// A packet carries a stamp: its number, and a digest of all that the tier must leave alone. TCP has the stamp in its
// timestamps, so that a segment with no data has one too.
type packet struct {
	tuple
	number    uint32
	flags     uint8
	seq, ack  uint32
	dataBytes int
	// back makes an echo a reply.
	back bool
}

func appendVXLAN(b []byte, side plan.Side) []byte {
	b = append(b, 0x08, 0, 0, 0, 0, 0, byte(side), 0)
	return append(b, 2, 0xfe, 0, 0, 0, 1, 2, 0, 0, 0, 0, byte(side), 0x08, 0)
}

// encode appends the packet, in VXLAN.
func (p packet) encode(b []byte) []byte {
	b = appendVXLAN(b, p.side)
	if p.flags&record.TooBig != 0 {
		return p.appendError(b)
	}
	return p.appendIP(b)
}

// appendHeader leaves the length and the checksum for later.
func (p packet) appendHeader(b []byte, protocol uint8) []byte {
	b = append(b, 0x45, 0, 0, 0, byte(p.number>>8), byte(p.number), 0x40, 0, 64, protocol, 0, 0)
	return append(append(b, p.source.Addr().AsSlice()...), p.destination.Addr().AsSlice()...)
}

func (p packet) appendIP(b []byte) []byte {
	start := len(b)
	b = p.appendTransport(p.appendHeader(b, p.protocol))
	for i := range p.dataBytes {
		b = append(b, byte(p.number)+byte(i))
	}
	ip := b[start:]
	be.PutUint16(ip[2:], uint16(len(ip)))
	stamp := stampOf(ip)
	be.PutUint32(stamp, p.number)
	be.PutUint32(stamp[4:], digest(ip))
	setChecksums(ip)
	return b
}

// appendError quotes the whole of a packet from the other end, which carries the error's stamp.
func (p packet) appendError(b []byte) []byte {
	start := len(b)
	quoted := packet{tuple: p.reversed(), number: p.number, flags: record.ACK, seq: p.ack, ack: p.seq, back: !p.back}
	b = append(p.appendHeader(b, plan.ICMP), unreachable, fragmentationNeeded, 0, 0, 0, 0)
	b = quoted.appendIP(be.AppendUint16(b, pathMTU))
	be.PutUint16(b[start+2:], uint16(len(b)-start))
	setChecksums(b[start:])
	return b
}

func (p packet) appendTransport(b []byte) []byte {
	switch {
	case p.protocol == plan.TCP:
		b = be.AppendUint16(be.AppendUint16(b, p.source.Port()), p.destination.Port())
		b = be.AppendUint32(be.AppendUint32(b, p.seq), p.ack)
		b = append(b, tcpBytes/4<<4, p.flags, 0xff, 0xff, 0, 0, 0, 0)
		if p.flags&record.SYN != 0 {
			b = append(b, 1, 3, 3, 14) // the largest window scale
		} else {
			b = append(b, 1, 1, 1, 1)
		}
		b = append(b, 1, 1, 8, 10)
	case p.protocol == plan.UDP:
		b = be.AppendUint16(be.AppendUint16(b, p.source.Port()), p.destination.Port())
		b = append(be.AppendUint16(b, uint16(16+p.dataBytes)), 0, 0)
	case p.back:
		b = be.AppendUint16(be.AppendUint16(append(b, echoReply, 0, 0, 0), p.destination.Port()), uint16(p.number))
	default:
		b = be.AppendUint16(be.AppendUint16(append(b, echoRequest, 0, 0, 0), p.source.Port()), uint16(p.number))
	}
	return be.AppendUint64(b, 0)
}

// stampOf is nil if the packet is too short to have one.
func stampOf(ip []byte) []byte {
	at := ipBytes + 8
	if ip[9] == plan.TCP {
		at = ipBytes + tcpBytes - 8
	}
	if len(ip) < at+8 {
		return nil
	}
	return ip[at:]
}

func digest(ip []byte) uint32 {
	transport, stamp := ip[ipBytes:], stampOf(ip)
	parts := [...][]byte{transport[4:6], nil, stamp[:4], stamp[8:]}
	switch ip[9] {
	case plan.TCP:
		parts[0], parts[1] = transport[4:16], transport[18:tcpBytes-8]
	case plan.ICMP:
		parts[0], parts[1] = transport[:2], transport[6:8]
	}
	var sum uint32
	for _, part := range parts {
		sum = crc32.Update(sum, crc32.IEEETable, part)
	}
	return sum
}

func checksum(sum uint32, b []byte) uint16 {
	for ; len(b) > 1; b = b[2:] {
		sum += uint32(be.Uint16(b))
	}
	if len(b) == 1 {
		sum += uint32(b[0]) << 8
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}

func transportChecksum(ip []byte) uint16 {
	if ip[9] == plan.ICMP {
		return checksum(0, ip[ipBytes:])
	}
	return checksum(uint32(^checksum(uint32(ip[9])+uint32(len(ip)-ipBytes), ip[12:20])), ip[ipBytes:])
}

func setChecksums(ip []byte) {
	field := ip[ipBytes+[...]int{plan.ICMP: 2, plan.UDP: 6, plan.TCP: 16}[ip[9]]:]
	be.PutUint16(field, 0)
	sum := transportChecksum(ip)
	if sum == 0 && ip[9] == plan.UDP {
		sum = 0xffff
	}
	be.PutUint16(field, sum)
	be.PutUint16(ip[10:], 0)
	be.PutUint16(ip[10:], checksum(0, ip[:ipBytes]))
}

// tupleOf needs the IP header and eight bytes more.
func tupleOf(side plan.Side, ip []byte) tuple {
	transport := ip[ipBytes:]
	from, to := be.Uint16(transport), be.Uint16(transport[2:])
	if ip[9] == plan.ICMP {
		from, to = be.Uint16(transport[4:]), 0
		if transport[0] == echoReply {
			from, to = to, from
		}
	}
	return tuple{side, ip[9],
		netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[12:])), from), netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[16:])), to)}
}

// unwrap gives no packet unless the datagram is VXLAN for one of the client's sides.
func unwrap(datagram []byte) (side plan.Side, ip []byte) {
	if len(datagram) < vxlanBytes+ipBytes+8 || datagram[0] != 0x08 || be.Uint16(datagram[20:]) != 0x0800 {
		return 0, nil
	}
	side = plan.Side(datagram[6])
	if side < plan.Tenants || side > plan.Backends || [6]byte(datagram[8:]) != [6]byte{2, 0, 0, 0, 0, byte(side)} {
		return 0, nil
	}
	return side, datagram[vxlanBytes:]
}

// decode says what came out of the tier. For a refusal or a challenge, the tuple is that of the packet that it answers.
func decode(datagram []byte) (record.What, packet) {
	side, ip := unwrap(datagram)
	if ip == nil {
		return record.Damaged, packet{}
	}
	if quoteOf(ip) != nil {
		return decodeError(side, ip)
	}
	return decodeIP(side, ip)
}

// quoteOf is nil unless the packet is an error of the kind that the client sends.
func quoteOf(ip []byte) []byte {
	if icmp := ip[ipBytes:]; ip[9] == plan.ICMP && icmp[0] == unreachable && icmp[1] == fragmentationNeeded && len(icmp) >= 8+ipBytes+8 {
		return icmp[8:]
	}
	return nil
}

func sound(ip []byte) bool {
	return ip[0] == 0x45 && int(be.Uint16(ip[2:])) == len(ip) && checksum(0, ip[:ipBytes]) == 0 && transportChecksum(ip) == 0
}

// decodeError wants the error and its quote to be translated alike. The tuple is that of the way that the error goes.
func decodeError(side plan.Side, ip []byte) (record.What, packet) {
	what, quoted := decodeIP(side, quoteOf(ip))
	p, outer := packet{tuple: quoted.reversed(), number: quoted.number, flags: record.TooBig}, tupleOf(side, ip)
	if what != record.Arrived || !sound(ip) || be.Uint16(ip[ipBytes+6:]) != pathMTU ||
		outer.source.Addr() != p.source.Addr() || outer.destination.Addr() != p.destination.Addr() {
		return record.Damaged, p
	}
	return record.Arrived, p
}

func decodeIP(side plan.Side, ip []byte) (record.What, packet) {
	p, transport := packet{tuple: tupleOf(side, ip)}, ip[ipBytes:]
	if !sound(ip) {
		return record.Damaged, p
	}
	if p.protocol == plan.TCP && len(transport) >= 20 {
		p.seq, p.flags, p.dataBytes = be.Uint32(transport[4:]), transport[13], len(transport)-tcpBytes
	}
	switch stamp := stampOf(ip); {
	case p.protocol == plan.ICMP && transport[0] == unreachable && len(transport) >= 8+ipBytes+8:
		return record.Refused, packet{tuple: tupleOf(side, transport[8:])}
	case stamp != nil && be.Uint32(stamp[4:]) == digest(ip):
		p.number = be.Uint32(stamp)
		return record.Arrived, p
	case p.flags&record.RST != 0:
		p.tuple = p.reversed()
		return record.Refused, p
	case p.flags == record.ACK && len(transport) == 20:
		p.tuple = p.reversed()
		return record.Challenged, p
	}
	return record.Damaged, p
}
