package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"net"
)

func (e *edge) receive(socket *net.UDPConn) {
	frame, control, native := make([]byte, 65536), make([]byte, 128), binary.NativeEndian
	for {
		length, controlLength, _, from, err := socket.ReadMsgUDPAddrPort(frame, control)
		if err != nil {
			log.Fatal(err)
		}
		// The kernel's timestamp comes first, and its count of drops follows once there are any.
		at := int64(native.Uint64(control[16:]))*1e6 + int64(native.Uint64(control[24:]))/1e3 - began.UnixMicro()
		e.Lock()
		if controlLength > 32 {
			e.overflow = native.Uint32(control[48:])
		}
		e.handle(frame[:length], from.Addr().As4()[2], at)
		e.Unlock()
	}
}

// found counts a wrong answer, and describes the first few of each kind.
func (e *edge) found(kind string, n uint32, detail string) {
	if e.wrong[kind]++; e.wrong[kind] <= 20 {
		f := e.flows.at(n)
		log.Printf("%.3f %s: %s flow from %v to %v as %v, opened at %.3f, refused at %.3f: %s",
			seconds(now()), kind, classNames[f.class], e.client(n), f.server, f.mapped, seconds(f.born), seconds(f.refused), detail)
	}
}

// handle takes a frame that came from the tier's host with this number.
func (e *edge) handle(frame []byte, host uint8, at int64) {
	if len(frame) < transportAt+8 || !isIntact(frame[ipAt:transportAt], frame[transportAt:]) {
		e.found("damaged", 0, fmt.Sprintf("%x", frame))
		return
	}
	ip, transport := frame[ipAt:transportAt], frame[transportAt:]
	source := end{be.Uint32(ip[12:]), be.Uint16(transport)}
	destination := end{be.Uint32(ip[16:]), be.Uint16(transport[2:])}
	var id uint32
	switch protocol := ip[9]; {
	case protocol == icmp && transport[0] == echoRequest && destination.ip>>16 == 192<<8|168:
		e.answerPing(frame)
		return
	case protocol == icmp && transport[0] == unreachable:
		quote := transport[8:]
		from, to := end{be.Uint32(quote[16:]), be.Uint16(quote[22:])}, end{be.Uint32(quote[12:]), be.Uint16(quote[20:])}
		if quote[9] == icmp {
			from.port, to.port = be.Uint16(quote[24:]), be.Uint16(quote[24:])
		}
		e.refuse(quote[9], from, to)
		return
	case protocol == tcp && transport[13]&rst != 0:
		e.refuse(tcp, source, destination)
		return
	case protocol == tcp && transport[12]>>2 != tcpHeaderSize: // a successor's challenge ACK
		return
	case protocol == tcp:
		id = be.Uint32(transport[24:])
	case protocol == icmp:
		id, source.port, destination.port = be.Uint32(transport[8:]), be.Uint16(transport[4:]), be.Uint16(transport[4:])
	default:
		id = be.Uint32(transport[udpNumberAt:])
	}
	if id >= e.packets.len {
		e.found("damaged", 0, fmt.Sprint("packet ", id, " was never sent"))
		return
	}
	if p := e.packets.at(id); e.deliver(id, source, destination, at) {
		f := e.flows.at(p.flow)
		if f.owner = host; ip[9] == tcp {
			f.acknowledge(transport, p.way)
		}
		e.answer(p.flow, p.way)
	}
}

// deliver checks a packet that came out, and reports whether it is news to the right receiver.
func (e *edge) deliver(id uint32, source, destination end, at int64) bool {
	p := e.packets.at(id)
	n, f := p.flow, e.flows.at(p.flow)
	if p.delay >= 0 {
		e.found("doubled", n, fmt.Sprint("packet ", id))
		return false
	}
	p.delay = int32(max(0, min(at-p.sent, 2e9)))
	// When the router changes a flow's switch, it is the router that reorders.
	if newest := f.newest[p.way]; id > newest {
		f.newest[p.way] = id
	} else if e.packets.at(newest).via == p.via {
		e.found("reordered", n, fmt.Sprint("packet ", id, " after ", newest, " by switch ", p.via))
	}
	if p.way == fromServer {
		if destination != e.client(n) {
			e.found("misdelivered", n, fmt.Sprint("to ", destination))
		}
		return destination == e.client(n)
	}
	mapped, port := source, publicPort{f.class.protocol(), source}
	if f.class.isBalanced() {
		mapped = destination
	}
	switch {
	case f.mapped.ip == 0 && !f.class.isBalanced():
		e.holders[port], e.byTuple[outerTuple{port, f.server.ip}] = n, n
	case f.mapped.ip != 0 && mapped != f.mapped:
		e.found("remapped", n, fmt.Sprint("to ", mapped))
	case !f.class.isBalanced() && e.holders[port] != n && !f.done:
		e.found("port conflict", n, fmt.Sprint("with the flow from ", e.client(e.holders[port])))
	}
	f.mapped = mapped
	return true
}

// refuse notes a reset or an ICMP error, which either end of a flow may get.
func (e *edge) refuse(protocol byte, from, to end) {
	n, ok := e.flowOfClient(to)
	if !ok {
		n, ok = e.flowOfClient(from)
	}
	if !ok {
		n, ok = e.byTuple[outerTuple{publicPort{protocol, from}, to.ip}]
	}
	if ok && e.flows.at(n).refused == 0 {
		e.flows.at(n).refused = now()
	}
}

// answerPing answers the tier's ping to its next hop, as any host does.
func (e *edge) answerPing(frame []byte) {
	swap := func(a, b []byte) {
		for i := range a {
			a[i], b[i] = b[i], a[i]
		}
	}
	ip := frame[ipAt:transportAt]
	via := e.route(uint64(be.Uint32(ip[12:])))
	swap(frame[8:14], frame[14:20])
	swap(ip[12:16], ip[16:20])
	frame[transportAt] = echoReply
	seal(frame)
	if via >= 0 {
		answer := append([]byte(nil), frame...)
		answerAsRouter(func() { e.transmit(answer, via) })
	}
}
