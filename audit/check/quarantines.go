package check

import (
	"cmp"
	"net/netip"
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// An orphan is what an heir can tell of a lost UDP flow whose server sends on: its remote end, or its balanced client.
type orphan struct {
	slot int
	end  netip.AddrPort
}

func (f *flow) orphan() orphan {
	if f.balanced {
		return orphan{f.slot, f.client}
	}
	return orphan{f.slot, f.server}
}

// quarantines says when heirs may refuse new flows that have no handshake. They take TCP at once.
type quarantines struct {
	ofSlots   map[int]spans
	ofOrphans map[orphan]spans
}

// findQuarantines gives each one timeout: from the heir's start, from the last packet that a switch took for the dead
// owner, and from each packet of a stream that began meanwhile and has not paused for so long. Each then waits for the watermark.
func (c *checker) findQuarantines() quarantines {
	q := quarantines{map[int]spans{}, map[orphan]spans{}}
	for id := range c.slots {
		for _, d := range c.slots[id].deaths {
			q.ofSlots[id] = append(q.ofSlots[id], span{d.begin, c.time.watermarkPasses(d.over + plan.UDPTimeout)})
		}
	}
	// Each is from when the packet reached the tier, at the soonest, until it was turned away.
	type stray struct {
		span
		flow *flow
	}
	var strays []stray
	refused := map[way][]instant{}
	for _, r := range c.refusals {
		refused[way{r.Flow, r.Direction}] = append(refused[way{r.Flow, r.Direction}], r.At)
		if r.Direction == record.Back && r.before.protocol == plan.UDP {
			strays = append(strays, stray{c.time.arrival(r.At), &c.flows[r.Flow]})
		}
	}
	for number := range c.packets {
		p := &c.packets[number]
		if p.arrived != 0 {
			continue
		}
		f := &c.flows[p.flow]
		if p.direction == record.Back && f.protocol == plan.UDP && p.flags&record.TooBig == 0 {
			strays = append(strays, stray{at(p.sent), f})
		}
		isLost := func(d death) bool {
			return span{d.over, d.due[p.switchID]}.meets(at(p.sent)) && d.over < d.due[p.switchID]
		}
		answers := func(t instant) bool { return span{p.sent, p.sent + maxPause}.meets(at(t)) }
		isLate := c.time.stale[p.switchID].meets(at(p.sent))
		if isLate && slices.ContainsFunc(c.slots[f.slot].deaths, isLost) && !slices.ContainsFunc(refused[way{p.flow, p.direction}], answers) &&
			!c.time.shutOut(int(p.switchID), p.sent) {
			q.ofSlots[f.slot] = append(q.ofSlots[f.slot], span{p.sent, c.time.watermarkPasses(p.sent + plan.UDPTimeout)})
		}
	}
	for id, list := range q.ofSlots {
		q.ofSlots[id] = union(list)
	}
	slices.SortFunc(strays, func(a, b stray) int { return cmp.Compare(a.end, b.end) })
	for _, s := range strays {
		if key := s.flow.orphan(); q.mayRefuse(s.flow, span{min(s.begin, s.end-usualLag), s.end}) {
			q.ofOrphans[key] = union(q.ofOrphans[key], spans{{s.begin, c.time.watermarkPasses(s.end + plan.UDPTimeout)}})
		}
	}
	return q
}

// mayRefuse says whether an heir may refuse a new flow that was first tried in the span.
func (q quarantines) mayRefuse(f *flow, tried span) bool {
	return f.protocol != plan.TCP && q.ofSlots[f.slot].meets(tried) || f.protocol == plan.UDP && q.ofOrphans[f.orphan()].meets(tried)
}
