package main

import (
	"math/rand"
	"sync"
)

// A class is a kind of flow. Those that name a VIP are balanced, and the others are translated.
type class uint8

const (
	longTCP class = iota
	longVIP
	longUDP
	longUDPVIP
	shortTCP
	shortVIP
	dns
	shortUDP
	ping
	muteSYN // no server answers it
)

var classNames = [...]string{"long-tcp", "long-vip", "long-udp", "long-udp-vip", "tcp", "vip", "dns", "udp", "ping", "mute-syn"}
var longMix = [...]class{longTCP, longVIP, longUDP, longUDPVIP, longTCP, longVIP, longTCP, longTCP}

func drawShortClass() class {
	switch percent := rand.Intn(100); {
	case percent < 45:
		return shortTCP
	case percent < 72:
		return shortVIP
	case percent < 92:
		return dns
	case percent < 97:
		return shortUDP
	case percent < 98:
		return ping
	}
	return muteSYN
}

func (c class) isLong() bool     { return c <= longUDPVIP }
func (c class) isBalanced() bool { return c == longVIP || c == longUDPVIP || c == shortVIP }

func (c class) protocol() byte {
	switch c {
	case longUDP, longUDPVIP, dns, shortUDP:
		return udp
	case ping:
		return icmp
	}
	return tcp
}

// The two directions of a flow.
const (
	fromClient uint8 = iota
	fromServer
)

type flow struct {
	born, refused int64     // refused is when a reset or an ICMP error first came, or 0
	ended         int64     // when the last packet of a short flow came out, or 0
	server        end       // as the client addresses it
	mapped        end       // its public address or its backend, once a packet has come out
	seq, heard    [2]uint32 // TCP's next number to send, and the next one that the far end expects
	newest        [2]uint32 // the newest packet that was delivered
	class         class
	delivered     uint8 // how many packets of its opening dialogue
	owner         uint8 // the host that last sent a packet of it on
	way           uint8 // of a long flow's last packet
	open, done    bool
}

type packet struct {
	sent  int64
	delay int32 // in microseconds, or -1 until it is delivered
	flow  uint32
	way   uint8
	via   int8 // the switch, or -1 if none was ready
}

// A list grows without copying, which would stall the traffic. Index 0 stands for none.
type list[T any] struct {
	parts [][]T
	len   uint32
}

func (l *list[T]) add() uint32 {
	if l.len%65536 == 0 {
		l.parts = append(l.parts, make([]T, 65536))
	}
	l.len++
	return l.len - 1
}

func (l *list[T]) at(i uint32) *T { return &l.parts[i/65536][i%65536] }

type publicPort struct {
	protocol byte
	end
}

// A successor may give a dead flow's port to a new one, so only the server tells the two apart.
type outerTuple struct {
	publicPort
	server uint32
}

// An edge is all the hosts around the tier, and all that they have sent and seen.
type edge struct {
	sync.Mutex
	transmit  func(frame []byte, via int)
	ready     []bool
	flows     list[flow]
	packets   list[packet]
	holders   map[publicPort]uint32 // the flow that was last given each
	byTuple   map[outerTuple]uint32
	wrong     map[string]int
	timerLate map[int64]int64 // for each second, how late our own timer was at worst
	overflow  uint32          // packets that our own socket dropped
	frame     [2048]byte
}

func newEdge(switches int, transmit func([]byte, int)) *edge {
	e := &edge{transmit: transmit, ready: make([]bool, switches)}
	e.holders, e.wrong, e.timerLate = map[publicPort]uint32{}, map[string]int{}, map[int64]int64{}
	e.byTuple = map[outerTuple]uint32{}
	e.flows.add()
	e.packets.add()
	return e
}

// client is the address of flow n's client, which no other flow has. Tenants are in 10/8, and the clients of the VIP in 11/8.
func (e *edge) client(n uint32) end {
	network := uint32(10 << 24)
	if e.flows.at(n).class.isBalanced() {
		network = 11 << 24
	}
	return end{network + 256 + n%4096, uint16(1024 + n/4096)}
}

// flowOfClient is the inverse of client.
func (e *edge) flowOfClient(client end) (uint32, bool) {
	n := uint32(client.port-1024)*4096 + client.ip&0xffffff - 256
	return n, (client.ip>>24 == 10 || client.ip>>24 == 11) && n < e.flows.len
}

func (e *edge) open(c class) uint32 {
	const servers, vip = 198<<24 | 18<<16, 198<<24 | 51<<16 | 100<<8 | 1
	n := e.flows.add()
	f := e.flows.at(n)
	*f = flow{born: now(), class: c, seq: [2]uint32{rand.Uint32(), rand.Uint32()}}
	f.heard = f.seq
	switch {
	case c.isBalanced():
		f.server = end{vip, 80}
	case c == dns:
		f.server = end{servers + 53 + uint32(rand.Intn(2)), 53}
	case c == ping:
		f.server = end{servers + 256 + uint32(rand.Intn(50)), 0}
	default:
		f.server = end{servers + 256 + uint32(rand.Intn(1000)), 443}
	}
	e.send(n, fromClient, syn)
	return n
}

// useLongFlow sends a packet on flow n, and returns it or the flow that replaces it.
// A client connects again a second after it was refused, or after three with no answer.
func (e *edge) useLongFlow(n uint32, c class, t int64) uint32 {
	switch f := e.flows.at(n); {
	case n == 0, f.refused != 0 && t-f.refused > 1e6, !f.open && f.refused == 0 && t-f.born > 3e6:
		return e.open(c)
	case f.open && f.refused == 0:
		f.way ^= 1
		e.send(n, f.way, psh|ack)
	}
	return n
}

// A short TCP connection has a handshake, one request with its answer, and a close.
var tcpDialogue = [...]byte{syn, syn | ack, psh | ack, psh | ack, fin | ack, fin | ack, ack}

// answer continues the dialogue of flow n, one of whose packets has arrived.
func (e *edge) answer(n uint32, way uint8) {
	f := e.flows.at(n)
	if f.refused != 0 || f.done || f.open {
		return
	}
	length := uint8(2)
	switch f.class {
	case muteSYN:
		length = 1
	case longTCP, longVIP:
		length = 3
	case shortUDP:
		length = 4
	case shortTCP, shortVIP:
		length = uint8(len(tcpDialogue))
	}
	if f.delivered++; f.delivered < length {
		e.send(n, 1-way, tcpDialogue[f.delivered])
		return
	}
	if f.open, f.done = f.class.isLong(), !f.class.isLong(); f.done {
		f.ended = now()
	}
}
