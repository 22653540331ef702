package main

import (
	"encoding/binary"
	"fmt"
)

const (
	icmp, tcp, udp             = 1, 6, 17
	fin, syn, rst, psh, ack    = 1, 2, 4, 8, 16
	echoReply, unreachable     = 0, 3
	echoRequest                = 8
	tenants, outside, backends = 1, 2, 3 // the sides' VNIs
	ipAt, transportAt          = 22, 42  // in a frame: after VXLAN and Ethernet, and after IP too
	payloadSize                = 64
	// Our TCP segments carry their number as a timestamp option.
	tcpHeaderSize = 32
	// Our datagrams carry theirs here, which leaves room for a DNS message before it.
	udpNumberAt = 32
)

var be = binary.BigEndian

type end struct {
	ip   uint32
	port uint16
}

func (e end) String() string {
	return fmt.Sprintf("%d.%d.%d.%d:%d", e.ip>>24, e.ip>>16&255, e.ip>>8&255, e.ip&255, e.port)
}

func checksum(b []byte, sum uint32) uint16 {
	for ; len(b) > 1; b = b[2:] {
		sum += uint32(be.Uint16(b))
	}
	if len(b) == 1 {
		sum += uint32(b[0]) << 8
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}

func transportChecksum(ip, transport []byte) uint16 {
	if ip[9] == icmp {
		return checksum(transport, 0)
	}
	return checksum(transport, uint32(^checksum(ip[12:20], uint32(ip[9])+uint32(len(transport)))))
}

// seal writes both checksums of a frame.
func seal(frame []byte) {
	ip, transport := frame[ipAt:transportAt], frame[transportAt:]
	at := 6
	switch ip[9] {
	case icmp:
		at = 2
	case tcp:
		at = 16
	}
	clear(ip[10:12])
	clear(transport[at : at+2])
	be.PutUint16(ip[10:], checksum(ip, 0))
	be.PutUint16(transport[at:], transportChecksum(ip, transport))
}

func isIntact(ip, transport []byte) bool {
	hasNoChecksum := ip[9] == udp && be.Uint16(transport[6:]) == 0
	return checksum(ip, 0) == 0 && (hasNoChecksum || transportChecksum(ip, transport) == 0)
}

// send records and sends the next packet of flow n. The flags matter only to TCP.
func (e *edge) send(n uint32, way uint8, flags byte) {
	f := e.flows.at(n)
	source, destination, vni := e.client(n), f.server, byte(tenants)
	switch {
	case way == fromServer && f.class.isBalanced():
		source, destination, vni = f.mapped, source, backends
	case way == fromServer:
		source, destination, vni = f.server, f.mapped, outside
	case f.class.isBalanced():
		vni = outside
	}
	id, via := e.packets.add(), e.route(uint64(n)*2+uint64(way))
	frame := e.frame[:]
	clear(frame[:128])
	copy(frame, []byte{8, 0, 0, 0, 0, 0, vni, 0, 2, 0, 0, 0, 0, 9, 2, 0, 0, 0, 0, vni, 8, 0})
	ip, transport, length := frame[ipAt:transportAt], frame[transportAt:], 8+payloadSize
	be.PutUint16(transport, source.port)
	be.PutUint16(transport[2:], destination.port)
	switch f.class.protocol() {
	case udp:
		be.PutUint16(transport[4:], uint16(length))
		be.PutUint32(transport[udpNumberAt:], id)
		if f.class == dns {
			writeLookup(transport[8:], uint16(n), way == fromServer)
		}
	case icmp:
		kind, identifier := byte(echoRequest), source.port
		if way == fromServer {
			kind, identifier = echoReply, destination.port
		}
		transport[0], transport[1] = kind, 0
		be.PutUint16(transport[4:], identifier)
		be.PutUint32(transport[8:], id)
	case tcp:
		length = f.writeSegment(transport, way, flags, id)
	}
	copy(ip, []byte{0x45, 0, 0, 0, byte(id >> 8), byte(id), 0x40, 0, 64, f.class.protocol()})
	be.PutUint16(ip[2:], uint16(20+length))
	be.PutUint32(ip[12:], source.ip)
	be.PutUint32(ip[16:], destination.ip)
	frame = frame[:transportAt+length]
	seal(frame)
	*e.packets.at(id) = packet{now(), -1, n, way, int8(via)}
	if via >= 0 {
		e.transmit(frame, via)
	}
}

// writeLookup writes a DNS query for the root's address, or an empty answer to it.
func writeLookup(message []byte, identifier uint16, isAnswer bool) {
	be.PutUint16(message, identifier)
	copy(message[2:], []byte{1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1})
	if isAnswer {
		message[2] |= 0x80
	}
}

// writeSegment fills in a TCP header after its ports, and returns the segment's length.
func (f *flow) writeSegment(segment []byte, way uint8, flags byte, id uint32) int {
	if f.seq[way]-f.heard[way] > 30000 { // a sender stays within its window
		f.seq[way] = f.heard[way]
	}
	be.PutUint32(segment[4:], f.seq[way])
	if flags&ack != 0 {
		be.PutUint32(segment[8:], f.heard[1-way])
	}
	copy(segment[12:], []byte{tcpHeaderSize << 2, flags, 255, 255, 0, 0, 0, 0, 1, 1, 8, 10})
	be.PutUint32(segment[24:], id)
	if flags&psh != 0 {
		f.seq[way] += payloadSize
		return tcpHeaderSize + payloadSize
	}
	if flags&(syn|fin) != 0 {
		f.seq[way]++
	}
	return tcpHeaderSize
}

// acknowledge notes a segment that has arrived, for the acknowledgements of the other direction.
func (f *flow) acknowledge(segment []byte, way uint8) {
	next := be.Uint32(segment[4:]) + uint32(len(segment)-tcpHeaderSize)
	if segment[13]&(syn|fin) != 0 {
		next++
	}
	if int32(next-f.heard[way]) > 0 {
		f.heard[way] = next
	}
}
