package client

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A step of an opening or a closing is sent again until it arrives, and only then is the next one sent.
type step struct{ direction, flags uint8 }

// A flow is both ends of a connection. Each end learns only from what reaches it.
type flow struct {
	number uint32
	// tuples are as sent. The way back is known once a packet has arrived.
	tuples   [2]tuple
	switches [2]uint8
	// sent is each end's next sequence number, and heard the highest of those that the other end has seen.
	sent, heard [2]uint32
	// initial is the sequence number of the client's SYN.
	initial uint32

	steps []step
	// stepPacket is the first packet that was sent for steps[0], and stepAt the time of the latest.
	stepPacket uint32
	stepAt     record.Time

	lastArrival record.Time
	closeAt     record.Time
	// A quiet flow sends nothing between its opening and its closing, which then shows whether its state was kept.
	quiet          bool
	closing, ended bool
}

func newFlow(number uint32, random *rand.Rand, now record.Time) *flow {
	f := &flow{number: number, lastArrival: now, tuples: [2]tuple{drawTuple(number, random)}}
	for direction := range 2 {
		f.switches[direction] = uint8(random.IntN(plan.Switches))
		f.sent[direction] = random.Uint32()
		f.heard[direction] = f.sent[direction]
	}
	f.initial = f.sent[record.Forth]
	// Pareto: half last under 4 s, and one in a hundred over 90 s.
	lifetime := time.Duration(min(2*math.Pow(1-random.Float64(), -1/1.2), 3600) * float64(time.Second))
	f.steps = []step{{record.Forth, 0}, {record.Back, 0}}
	if f.isTCP() {
		// The last two steps show the tier each end's scaled window, before any burst relies on it.
		f.steps = []step{{record.Forth, record.SYN}, {record.Back, record.SYN | record.ACK}, {record.Forth, record.ACK}, {record.Back, record.ACK}}
		f.quiet = random.IntN(5) == 0
		if f.quiet {
			lifetime = min(3*lifetime, patience/2)
		}
	}
	f.closeAt = now + lifetime
	return f
}

// drawTuple gives every flow a client address:port that no other has had.
func drawTuple(number uint32, random *rand.Rand) tuple {
	host, port := number%4096, uint16(1024+number/4096)
	t := tuple{
		side:        plan.Tenants,
		protocol:    [...]uint8{plan.TCP, plan.TCP, plan.TCP, plan.TCP, plan.UDP, plan.UDP, plan.ICMP}[random.IntN(7)],
		source:      netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(host >> 8), byte(host)}), port),
		destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 0, byte(1 + random.IntN(200))}), uint16(1+random.IntN(1000))),
	}
	if t.protocol == plan.ICMP {
		t.destination = netip.AddrPortFrom(t.destination.Addr(), 0)
	} else if random.IntN(2) == 0 {
		t.side, t.destination = plan.Outside, plan.VIP
		if random.IntN(8) == 0 {
			t.destination = plan.CheckedVIP
		}
		t.source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(host >> 8), byte(host)}), port)
	}
	return t
}

func (f *flow) isTCP() bool { return f.tuples[record.Forth].protocol == plan.TCP }

func (f *flow) talks() bool { return len(f.steps) == 0 && !f.closing && !f.ended && !f.quiet }

// close ends TCP with FINs or a reset, from either end. Other flows just fall silent.
func (f *flow) close(random *rand.Rand) {
	first := uint8(random.IntN(2))
	f.closing = true
	switch {
	case !f.isTCP():
		f.ended = true
	case f.sent == f.heard && random.IntN(4) == 0:
		f.steps = []step{{first, record.RST | record.ACK}}
	default:
		f.steps = []step{{first, record.FIN | record.ACK}, {1 - first, record.FIN | record.ACK}, {first, record.ACK}}
	}
}

func (f *flow) packet(direction, flags uint8, dataBytes int) packet {
	p := packet{tuple: f.tuples[direction], flags: flags, seq: f.sent[direction], dataBytes: dataBytes, back: direction == record.Back}
	if flags&record.ACK != 0 {
		p.ack = f.heard[1-direction]
	} else if flags == record.SYN {
		p.seq = f.initial
	}
	f.sent[direction] += uint32(dataBytes)
	return p
}

// hear takes a packet that has arrived, and says whether it was the awaited step.
func (f *flow) hear(direction uint8, p packet, now record.Time) (stepped bool) {
	f.lastArrival = now
	end := p.seq + uint32(p.dataBytes)
	if p.flags&(record.SYN|record.FIN) != 0 {
		end++
	}
	if f.isTCP() && int32(end-f.heard[direction]) > 0 {
		f.heard[direction] = end
	}
	if len(f.steps) == 0 || f.steps[0].direction != direction || p.number < f.stepPacket {
		return false
	}
	f.sent[direction] = f.heard[direction]
	f.steps = f.steps[1:]
	f.ended = f.closing && len(f.steps) == 0
	return true
}
