package check

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

type flow struct {
	client, server netip.AddrPort
	// mapping is the public address:port or the backend, once a packet has come out.
	mapping  netip.AddrPort
	protocol uint8
	balanced bool
	slot     int
	// newest is one more than the highest number that has come out, each way.
	newest [2]uint32
	opened instant
	// The tier had the flow from `first` to `last` at least, and started its idle timer no sooner than `refreshed`.
	first, last, refreshed instant
	// seen is when a packet last came out, even after the flow was over.
	seen instant
	// closed is when the latest FIN, or the first reset, that came out was sent.
	closed instant
	// resetUnseen is when a reset was sent that may have closed the flow where the client could not see it come out.
	resetUnseen instant
	established bool
	// answered: its server's SYN has come out.
	answered bool
	// syns counts the client's SYNs, with their copies.
	syns int
	// resent is when the second of those was sent.
	resent instant
	// challenges counts the ACKs that the tier itself has sent to the client.
	challenges int
	// doubted: a late SYN has come out, and nothing of the client's since. An heir may have opened a flow for it.
	doubted bool
	// retried is the latest copy of its SYN to come out, if that had another mapping and the handshake was not done.
	retried retry
	// A flow is over once it was refused or may have expired. Whatever has its addresses afterwards is another flow.
	over bool
}

// A retry is what an heir opens for a SYN that was sent again. It is another connection, and nobody answers it.
type retry struct {
	mapping netip.AddrPort
	last    instant
}

type packet struct {
	sent, arrived              instant
	flow                       uint32
	direction, switchID, flags uint8
	// late: it is a copy of the SYN of a connection that is established.
	late bool
}

// An ending is a sign that the tier no longer has a flow: a refusal, or a copy of its SYN that got another mapping.
type ending struct {
	record.Event
	// before is the flow as the event found it.
	before flow
}

func (f *flow) String() string {
	name := map[uint8]string{plan.TCP: "TCP", plan.UDP: "UDP", plan.ICMP: "echo"}[f.protocol]
	return fmt.Sprintf("(%s %s > %s, slot %d)", name, f.client, f.server, f.slot)
}

// lifetime is how long after `refreshed` the tier must keep the flow.
func (f *flow) lifetime() time.Duration {
	switch {
	case f.protocol != plan.TCP:
		return plan.UDPTimeout
	case f.closed != 0:
		return plan.PortHoldDown - (f.refreshed - f.closed)
	case f.established:
		return plan.TCPEstablished
	}
	return plan.TCPTransitory
}

func (f *flow) mayHaveExpired(now instant) bool {
	return f.first != 0 && now >= f.refreshed+f.lifetime()
}

func (f *flow) mayHaveClosedUnseen(now instant) bool {
	return f.resetUnseen != 0 && now >= f.resetUnseen+plan.PortHoldDown
}

func (f *flow) mustHaveExpired(now instant) bool {
	return f.protocol != plan.TCP && f.seen != 0 && now > f.seen+plan.ExpiredAfter
}

// take checks all that needs no excuse, as the record is read.
func (c *checker) take(e record.Event) {
	switch e.What {
	case record.Opened:
		f := flow{client: e.Source, server: e.Destination, protocol: e.Protocol, balanced: e.Side == plan.Outside, opened: e.At}
		f.slot = c.plan.Slot(f.protocol, f.balanced, f.client, f.server)
		c.flows = append(c.flows, f)
		c.report.flows++
		return
	case record.Sent:
		late := e.Flags == record.SYN && c.flows[e.Flow].established
		c.packets = append(c.packets, packet{sent: e.At, flow: e.Flow, direction: e.Direction, switchID: e.Switch, flags: e.Flags, late: late})
		c.report.sent++
		if e.Flags == record.SYN && e.Direction == record.Forth {
			f := &c.flows[e.Flow]
			if f.syns++; f.syns == 2 {
				f.resent = e.At
			}
		}
		return
	}
	worker, known := c.senders.of(e)
	if e.What == record.Damaged || !known {
		c.report.add(Corrupted, e.At, "not a packet that went in, nor a refusal of one, from a worker: %s", e)
	} else if e.What == record.Refused {
		c.takeRefusal(e, worker)
	} else if e.What == record.Challenged {
		c.takeChallenge(e)
	} else {
		c.takeArrival(e, worker)
	}
}

// takeChallenge allows the tier's own ACK only towards a client whose connection the tier has lost, and for whose
// further copy of a SYN it has just kept back a server's answer. Each copy allows one.
func (c *checker) takeChallenge(e record.Event) {
	if f := &c.flows[e.Flow]; e.Direction != record.Forth || !f.over || f.challenges >= f.syns-1 {
		c.report.add(Corrupted, e.At, "the tier made an ACK that no repeated SYN of a lost connection explains: %s", e)
	}
	c.flows[e.Flow].challenges++
}

func (c *checker) takeRefusal(e record.Event, worker int) {
	f := &c.flows[e.Flow]
	if !c.wakes(worker, f.last, e.At) || f.last == 0 {
		c.slots[f.slot].saw(worker, e.At)
	}
	// Any owner refuses what has expired, so that is no sign of an heir.
	if !f.mustHaveExpired(e.At) {
		c.slots[f.slot].refusals = append(c.slots[f.slot].refusals, at(e.At))
	}
	if f.first != 0 && !f.over && !f.mayHaveExpired(e.At) {
		c.slots[f.slot].forgotten = append(c.slots[f.slot].forgotten, span{f.last, e.At})
	}
	c.refusals = append(c.refusals, ending{e, *f})
	f.over = true
}

// wakes says that a worker has just thawed, and that it may have had the packet before it froze.
func (c *checker) wakes(worker int, sent, arrived instant) bool {
	return c.freezeBefore(worker, sent, arrived) >= 0
}

// freezeBefore is the position among the faults of the freeze from which it wakes, or -1.
func (c *checker) freezeBefore(worker int, sent, arrived instant) int {
	return slices.IndexFunc(c.faults, func(f record.Fault) bool {
		return arrived-sent > maxPause && f.Kind == record.Freeze && sent <= f.Begin+2*c.options.Slack+time.Millisecond &&
			span{f.End - 2*c.options.Slack - maxPause, f.End + mendsWithin}.meets(at(arrived)) &&
			slices.Contains(f.Nodes, plan.Name(plan.Instance, instanceOf(worker)))
	})
}

// callDatagrams is the most that a worker gives to one system call. All are from one source port.
const callDatagrams = 256

type waking struct{ worker, fault int }

type call struct {
	from      netip.AddrPort
	datagrams int
}

// inLastCall says that a packet may be of the one call that a worker was about to make as it froze, and counts it in.
func (c *checker) inLastCall(e record.Event, worker int, sent instant) bool {
	key := waking{worker, c.freezeBefore(worker, sent, e.At)}
	last, begun := c.lastCalls[key]
	if key.fault < 0 || begun && (last.from != e.From || last.datagrams == callDatagrams) {
		return false
	}
	c.lastCalls[key] = call{e.From, last.datagrams + 1}
	return true
}

// superseded says that another worker took the slot over after this one froze, and has served it since the packet was
// sent. One that had the slot before the freeze is the source of a move, and the frozen one is then the new owner.
func (c *checker) superseded(s *slot, worker int, sent, arrived instant) bool {
	last := len(s.turns) - 1
	if last < 0 || s.turns[last].worker == worker || s.turns[last].end <= sent {
		return false
	}
	first := last
	for first > 0 && s.turns[first-1].worker == s.turns[last].worker {
		first--
	}
	freeze := c.freezeBefore(worker, sent, arrived)
	return freeze >= 0 && s.turns[first].begin > c.faults[freeze].Begin
}

func (c *checker) takeArrival(e record.Event, worker int) {
	p := &c.packets[e.Packet]
	f := &c.flows[p.flow]
	if c.superseded(&c.slots[f.slot], worker, p.sent, e.At) && c.inLastCall(e, worker, p.sent) {
		// The documents excuse one thing: the last system call of a fenced worker, which it may make as it wakes.
		c.report.sentOnWaking++
		p.arrived = max(p.arrived, e.At)
		return
	}
	c.slots[f.slot].saw(worker, e.At)
	if p.arrived != 0 {
		c.report.add(Duplicated, e.At, "packet %d of flow %d %s came out again, from %s", e.Packet, p.flow, f, workerName(worker))
		return
	}
	p.arrived = e.At
	c.report.arrived++
	if p.flags&record.TooBig != 0 {
		c.report.errorsTranslated++
	}
	if p.late {
		c.report.lateSYNs++
	}
	c.notePassage(p)
	if newest := f.newest[p.direction]; e.Packet < newest && p.overtakenBy(c.packets[e.Packet+1:newest]) {
		c.report.add(Reordered, e.At, "packet %d of flow %d %s came out after %d, from %s", e.Packet, p.flow, f, newest-1, workerName(worker))
	}
	f.newest[p.direction] = max(f.newest[p.direction], e.Packet+1)
	if p.direction == record.Back && f.mustHaveExpired(p.sent) {
		e.Flow = p.flow
		c.lateReplies = append(c.lateReplies, ending{e, *f})
	}
	f.seen = e.At
	f.over = f.over || f.mayHaveExpired(e.At)
	if !f.over {
		c.checkTranslation(f, p, e)
		f.doubted = p.late || f.doubted && p.direction == record.Back
		if !f.doubted && f.retried.last == 0 {
			f.refresh(p)
		}
	} else if p.flags != record.SYN {
		c.checkAbandoned(f, p, e)
	} else if e.Source == f.mapping || e.Destination == f.mapping {
		f.retried = retry{}
	}
}

// overtakenBy says that one of the later packets was read before p, and had also reached the client's host no later. The
// kernel's stamps tell: between its device and the socket, packets that it handles on two cores can change places.
func (p *packet) overtakenBy(later []packet) bool {
	return slices.ContainsFunc(later, func(other packet) bool {
		return other.flow == p.flow && other.direction == p.direction && other.arrived != 0 && other.arrived <= p.arrived
	})
}

func (c *checker) notePassage(p *packet) {
	passed := c.passed[p.switchID]
	if last := len(passed) - 1; last >= 0 && p.sent >= passed[last].begin && p.sent-passed[last].end < 10*time.Millisecond {
		passed[last].end = max(passed[last].end, p.sent)
	} else {
		c.passed[p.switchID] = append(passed, at(p.sent))
	}
}

func (f *flow) refresh(p *packet) {
	f.last = p.arrived
	if f.first == 0 {
		f.first = p.arrived
	}
	// Only its client keeps an echo alive, and an ICMP error keeps no flow.
	if p.flags&record.TooBig == 0 && (p.direction == record.Forth || f.protocol != plan.ICMP) {
		f.refreshed = max(f.refreshed, p.sent)
	}
	if p.flags&record.FIN != 0 || p.flags&record.RST != 0 && f.closed == 0 {
		f.closed = p.sent
	}
	f.answered = f.answered || p.flags == record.SYN|record.ACK
	f.established = f.established || p.flags == record.ACK
}

func (c *checker) checkTranslation(f *flow, p *packet, e record.Event) {
	var right bool
	mapping := f.mapping
	switch {
	case p.direction == record.Back:
		right = e.Source == f.server && e.Destination == f.client && (e.Side == plan.Outside) == f.balanced && e.Side != plan.Backends
	case f.balanced:
		mapping, right = e.Destination, e.Source == f.client && slices.Contains(c.plan.Backends(f.server), e.Destination) && e.Side == plan.Backends
	default:
		mapping, right = e.Source, e.Destination == f.server && plan.SlotOfPort(e.Source) == f.slot && e.Side == plan.Outside
	}
	if !right {
		c.report.add(Mistranslated, e.At, "flow %d %s: %s", p.flow, f, e)
	}
	if f.first == 0 {
		f.mapping = mapping
	} else if p.flags == record.SYN && (!p.late || f.retried.last != 0) {
		c.takeRetry(f, p, mapping, e)
	} else if f.retried.last != 0 {
		c.checkAbandoned(f, p, e)
	} else if mapping != f.mapping && p.late {
		c.reopenings = append(c.reopenings, ending{e, *f})
		// The data behind it is reset, so only the port's earlier holder is judged.
		c.holdForCopy(f, p, mapping, e.At, e.At)
	} else if mapping != f.mapping {
		c.report.add(Remapped, e.At, "flow %d %s went from %s to %s", p.flow, f, f.mapping, mapping)
	}
}

// checkAbandoned lets nothing of a handshake pass once its SYN has got another mapping, even after a refusal.
func (c *checker) checkAbandoned(f *flow, p *packet, e record.Event) {
	if f.retried.last != 0 {
		c.report.add(Remapped, e.At, "flow %d %s went on, though its SYN had gone from %s to %s: %s", p.flow, f, f.mapping, f.retried.mapping, e)
	}
}

// holdForCopy notes the new port that a copy of a SYN came out with. A further copy prolongs that holding.
func (c *checker) holdForCopy(f *flow, p *packet, public netip.AddrPort, now, free instant) {
	if f.balanced {
		return
	}
	name, holdings := fmt.Sprint("a copy of the SYN of flow ", p.flow), c.holdings[public]
	if last := len(holdings) - 1; last >= 0 && holdings[last].name == name {
		holdings[last].end, holdings[last].free = now, free
	} else {
		c.holdings[public] = append(holdings, holding{at(now), free, name})
	}
}

// takeRetry takes a SYN that was sent again during the handshake. Each change of its mapping needs a death of its own.
func (c *checker) takeRetry(f *flow, p *packet, mapping netip.AddrPort, e record.Event) {
	before := *f
	if f.retried.last != 0 {
		before.mapping, before.last = f.retried.mapping, f.retried.last
	}
	f.retried = retry{}
	if mapping != f.mapping {
		f.retried = retry{mapping, e.At}
		c.holdForCopy(f, p, mapping, e.At, p.sent+plan.TCPTransitory)
	}
	if mapping == before.mapping {
		return
	}
	// A death ends with the heir's first packet, which may have been the last copy.
	before.last++
	c.reopenings = append(c.reopenings, ending{e, before})
}

// checkReopenings lets only an heir take a copy of a SYN for a new connection.
func (c *checker) checkReopenings() {
	for _, r := range c.reopenings {
		f := &r.before
		// An owner that is cut off serves on for a while, and what it does then is no heir's doing.
		inherited := func(d death) bool {
			return span{f.last, r.At}.meets(span{d.begin, d.over}) && r.At >= c.time.earliestHeir(d.instance, d.begin, d.begin)
		}
		if slices.ContainsFunc(c.slots[f.slot].deaths, inherited) {
			c.report.reopened++
		} else {
			c.report.add(Remapped, r.At, "flow %d %s had %s, its owner had not died, and a late SYN got another mapping: %s", r.Flow, f, f.mapping, r.Event)
		}
	}
}

// checkLateReplies lets a flow outlive its timeout only while the watermark may have stood still.
func (c *checker) checkLateReplies() {
	for _, r := range c.lateReplies {
		if !c.time.mayKeepFlows(span{r.before.seen + plan.UDPTimeout + time.Second, r.At - time.Second}) {
			c.report.add(Unexpired, r.At, "flow %d %s still passed a reply after %s of silence", r.Flow, &r.before, r.At-r.before.seen)
		}
	}
}

func (c *checker) checkRefusals(notes []record.Note) {
	quarantines, retired := c.findQuarantines(), c.findRetirements(notes)
	for _, r := range c.refusals {
		f, s := &r.before, &c.slots[r.before.slot]
		switch {
		case f.over:
		case f.first == 0 && quarantines.mayRefuse(f, c.time.arrival(r.At)):
			c.report.refusedNew++
		case f.first == 0:
			c.report.add(WronglyRefused, r.At, "new flow %d %s was refused by %s", r.Flow, f, c.senders.name(r.Event))
		case s.diedDuring(span{f.last, r.At}):
			c.report.diedWithOwner++
		case f.mayHaveExpired(r.At):
			c.report.expired++
		case r.Direction == record.Forth && retired.stopsHandshake(r):
		default:
			c.report.add(WronglyReset, r.At, "flow %d %s, last seen %s before, was reset or refused by %s, and its owner had not died",
				r.Flow, f, r.At-f.last, c.senders.name(r.Event))
		}
	}
}
