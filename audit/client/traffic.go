// Package client is the world outside the tier: made-up connections, the kernel's TCP, and an operator.
package client

import (
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"ferry/audit/host"
	"ferry/audit/plan"
	"ferry/audit/record"
)

const (
	tick        = 2 * time.Millisecond
	resendAfter = time.Second
	// Every flow is visited this often, which keeps it inside its timeout and shows any state that it has lost.
	sweepEvery = plan.UDPTimeout / 3
	// A flow of which nothing arrives for this long is given up.
	patience = 25 * time.Second
	// The busy flows are drawn afresh this often.
	shiftEvery = 7 * time.Second
	// The last packets get this long to come out.
	drainFor = 2 * time.Second
	// A send that takes longer was held up by the client's own host.
	slowSend = 3 * time.Millisecond
)

type Load struct {
	Flows            int
	PacketsPerSecond int
}

type end struct {
	flow      *flow
	direction uint8
}

type traffic struct {
	load    Load
	random  *rand.Rand
	senders []*sender
	events  chan record.Event
	notes   record.Notes
	samples chan<- Sample

	// seats holds the flows. One that has ended is replaced when its seat is next free to open.
	seats          []*flow
	flows, packets uint32
	// recent finds the sender of a packet by its number, and byTuple that of a packet that was refused. The latter has
	// two generations, so that old tuples can be forgotten.
	recent  [1 << 20]end
	byTuple [2]map[tuple]end
	buffer  []byte
	// idle holds flows that have fallen silent, oldest first.
	idle []*flow

	// visited and opening are how far the sweep, and the search for a free seat, have got.
	visited, opening int
}

// Traffic sends until the context ends, and records all that goes in and comes out. It gives a sample to whoever waits for one.
func Traffic(ctx context.Context, p *plan.Plan, load Load, out string, notes record.Notes, samples chan<- Sample) error {
	t := &traffic{load: load, random: p.Random("traffic"), events: make(chan record.Event, 1<<18), notes: notes, samples: samples,
		seats: make([]*flow, load.Flows), byTuple: [2]map[tuple]end{{}, {}}}
	for _, node := range p.All(plan.Switch) {
		sender, err := newSender(p.Client.Addr(), node.Public())
		if err != nil {
			return err
		}
		defer unix.Close(sender.socket)
		t.senders = append(t.senders, sender)
	}
	conn, err := host.Listen(p.Client)
	if err != nil {
		return err
	}
	arrivals, written := make(chan arrival, 1<<16), make(chan error)
	go receive(conn, p.Client.Addr(), t.senders, arrivals, notes)
	go func() { written <- record.WritePackets(filepath.Join(out, record.PacketsFile), t.events) }()

	t.run(ctx, arrivals)
	time.AfterFunc(drainFor, func() { conn.Close() })
	for arrival := range arrivals {
		t.record(arrival)
	}
	close(t.events)
	return <-written
}

func (t *traffic) run(ctx context.Context, arrivals <-chan arrival) {
	ticker, forget := time.NewTicker(tick), time.NewTicker(2*patience)
	for last := record.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case arrival := <-arrivals:
			t.take(arrival)
		case <-forget.C:
			t.byTuple = [2]map[tuple]end{{}, t.byTuple[0]}
		case <-ticker.C:
			now := record.Now()
			t.offer(now, min(now-last, 25*tick))
			t.sample()
			last = now
		}
	}
}

// share is how many of something that happens `count` times a `period` fall into `elapsed`.
func (t *traffic) share(count int, period, elapsed time.Duration) int {
	return int(float64(count)*elapsed.Seconds()/period.Seconds() + t.random.Float64())
}

func (t *traffic) offer(now record.Time, elapsed time.Duration) {
	before := t.packets
	for range t.share(t.load.Flows/6, time.Second, elapsed) {
		t.open(now)
	}
	for range t.share(t.load.Flows, sweepEvery, elapsed) {
		t.visited++
		t.visit(t.seats[t.visited%len(t.seats)], now)
	}
	wanted := uint32(t.share(t.load.PacketsPerSecond, time.Second, elapsed))
	for tries := 4 * wanted; tries > 0 && t.packets-before < wanted; tries-- {
		// A flow's share falls as 1/rank, and its packets come in trains, where order is most at risk.
		rank := int(math.Pow(float64(len(t.seats)), t.random.Float64()))
		if f := t.seats[(rank+int(now/shiftEvery)*617)%len(t.seats)]; f != nil && f.talks() {
			t.talk(f, uint8(t.random.IntN(2)), 1+t.random.IntN(3), [...]int{0, 20, 20, 517, 1340}[t.random.IntN(5)])
		}
	}
	// An ICMP error is a packet of its flow like any other, and must keep its place between them.
	for range t.share(t.load.Flows/30, time.Second, elapsed) {
		if f := t.seats[t.random.IntN(len(t.seats))]; f != nil && f.talks() {
			direction := uint8(t.random.IntN(2))
			t.talk(f, direction, 1, 20)
			t.send(end{f, direction}, record.ACK|record.TooBig, 0)
		}
	}
	// A late copy of a SYN may be the first that an heir sees of a connection, whose data must not follow it through.
	for range t.share(t.load.Flows/20, time.Second, elapsed) {
		if f := t.seats[t.random.IntN(len(t.seats))]; f != nil && f.talks() && f.isTCP() {
			t.send(end{f, record.Forth}, record.SYN, 0)
			t.talk(f, record.Forth, 1, 20)
			t.talk(f, record.Back, 1, 20)
		}
	}
	for ; len(t.idle) > 0 && now-t.idle[0].closeAt > plan.ExpiredAfter+time.Second; t.idle = t.idle[1:] {
		t.talk(t.idle[0], record.Back, 1, 20)
	}
	// Now and then, a burst that is larger than the move buffer.
	if f := t.seats[t.random.IntN(len(t.seats))]; f != nil && f.talks() && t.share(15, time.Second, elapsed) > 0 {
		t.talk(f, uint8(t.random.IntN(2)), 56, 1340)
	}
}

func (t *traffic) sample() {
	if f := t.seats[t.random.IntN(len(t.seats))]; f != nil && f.talks() {
		select {
		case t.samples <- f.sample():
		default:
		}
	}
}

func (t *traffic) open(now record.Time) {
	for range t.seats {
		t.opening = (t.opening + 1) % len(t.seats)
		if old := t.seats[t.opening]; old == nil || old.ended {
			f := newFlow(t.flows, t.random, now)
			t.seats[t.opening] = f
			t.flows++
			t.events <- t.event(record.Opened, now, end{f, record.Forth}, packet{tuple: f.tuples[record.Forth]})
			t.begin(f)
			return
		}
	}
}

func (t *traffic) visit(f *flow, now record.Time) {
	switch {
	case f == nil || f.ended:
	case now-f.lastArrival > patience:
		f.ended = true
	case len(f.steps) > 0:
		if now-f.stepAt > resendAfter {
			t.sendStep(f)
		}
	case now > f.closeAt:
		f.close(t.random)
		t.begin(f)
		f.closeAt = now
		// A backend's reply shows whether the flow has expired. One to a public port might find another flow there.
		if !f.isTCP() && f.tuples[record.Forth].side == plan.Outside {
			t.idle = append(t.idle, f)
		}
	case !f.quiet:
		t.talk(f, record.Forth, 1, 20)
		t.talk(f, record.Back, 1, 20)
	}
}

// begin starts the flow's next step, if it has one.
func (t *traffic) begin(f *flow) {
	if len(f.steps) > 0 {
		f.stepPacket = t.packets
		t.sendStep(f)
	}
}

func (t *traffic) sendStep(f *flow) {
	f.stepAt = record.Now()
	t.send(end{f, f.steps[0].direction}, f.steps[0].flags, 0)
}

func (t *traffic) talk(f *flow, direction uint8, packets, dataBytes int) {
	var flags uint8
	if f.isTCP() {
		flags = record.ACK
	}
	for range packets {
		t.send(end{f, direction}, flags, dataBytes)
	}
}

func (t *traffic) send(from end, flags uint8, dataBytes int) {
	p := from.flow.packet(from.direction, flags, dataBytes)
	p.number = t.packets
	t.buffer = p.encode(t.buffer[:0])
	before := record.Now()
	if t.senders[from.flow.switches[from.direction]].send(t.buffer) != nil {
		return
	}
	if after := record.Now(); after-before > slowSend {
		t.notes.Add(record.Note{Begin: before, End: after, Stall: true})
	}
	t.packets++
	t.recent[int(p.number)%len(t.recent)] = from
	t.byTuple[0][p.tuple] = from
	t.events <- t.event(record.Sent, before, from, p)
}

func (t *traffic) event(what record.What, at record.Time, of end, p packet) record.Event {
	e := record.Event{What: what, At: at, Packet: p.number, Direction: of.direction, Protocol: p.protocol,
		Flags: p.flags, Side: p.side, Source: p.source, Destination: p.destination}
	if of.flow != nil {
		e.Flow, e.Switch = of.flow.number, of.flow.switches[of.direction]
	}
	return e
}

// record writes an arrival down, and says whose it is.
func (t *traffic) record(a arrival) (of end) {
	switch a.what {
	case record.Arrived:
		of = t.recent[int(a.packet.number)%len(t.recent)]
	case record.Refused, record.Challenged:
		if of = t.byTuple[0][a.packet.tuple]; of.flow == nil {
			of = t.byTuple[1][a.packet.tuple]
		}
	}
	if of.flow == nil {
		a.what = record.Damaged
	}
	e := t.event(a.what, a.at, of, a.packet)
	e.From = a.from
	t.events <- e
	return of
}

func (t *traffic) take(a arrival) {
	of := t.record(a)
	f := of.flow
	if f == nil || f.ended || a.what == record.Challenged {
		return
	}
	if a.what == record.Refused {
		f.ended = true
		return
	}
	if a.packet.flags&record.TooBig != 0 {
		return
	}
	if of.direction == record.Forth {
		back := a.packet.reversed()
		// To a server, a packet with another mapping is not of this connection.
		if known := f.tuples[record.Back]; known.side != 0 && known != back {
			f.ended = true
			return
		}
		f.tuples[record.Back] = back
	}
	if f.hear(of.direction, a.packet, a.at) {
		t.begin(f)
	}
}
