package check

import (
	"maps"
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

type way struct {
	flow      uint32
	direction uint8
}

// checkLosses wants, for each packet that never came out, an excuse or a refusal of its own.
func (c *checker) checkLosses() {
	answers, ownStalls := map[way][]instant{}, c.ownStalls()
	for _, r := range c.refusals {
		answers[way{r.Flow, r.Direction}] = append(answers[way{r.Flow, r.Direction}], r.At)
	}
	refusedAt := c.pairRefusals(answers)
	for number := range c.packets {
		p := &c.packets[number]
		if p.arrived != 0 {
			continue
		}
		f, w := &c.flows[p.flow], way{p.flow, p.direction}
		inside := c.inside(p, f)
		// Nothing of the flow may have come out since, for that shows what became of it.
		if p.flags&record.RST != 0 && f.resetUnseen == 0 && f.last <= inside.end && c.mayHavePassedUnseen(p, f, inside) {
			f.resetUnseen = p.sent
		}
		inTime := func(answered instant) bool { return c.answeredInTime(p, inside, answered, nil) }
		if excuse := c.excuse(p, f, inside); excuse != "" {
			c.report.excused[excuse]++
		} else if index := slices.IndexFunc(answers[w], inTime); index >= 0 && p.flags&record.TooBig == 0 {
			if !c.answeredInTime(p, inside, answers[w][index], ownStalls) {
				c.report.undecided++
			}
			answers[w] = answers[w][index+1:]
			c.report.excused["answered by a reset or an ICMP error"]++
		} else if d := c.slots[f.slot].lateHeir(p); d != nil {
			c.report.add(LateHeir, p.sent, "packet %d of flow %d %s through switch-%d got no answer, %s after instance-%d died and %s after its heir was due",
				number, p.flow, f, p.switchID, p.sent-d.begin-c.options.Slack, d.instance, p.sent-d.due[p.switchID])
		} else if answered, ok := refusedAt[number]; ok && p.flags&record.TooBig == 0 {
			flight := span{p.sent, answered}
			c.report.add(RefusedLate, p.sent, "packet %d of flow %d %s through switch-%d was refused after %s and not %s; its path, instances %v, waited %s for a core",
				number, p.flow, f, p.switchID, flight.length(), inside.length(), c.path(f.slot, int(p.switchID), flight), c.stalled(f.slot, int(p.switchID), flight).within(flight))
		} else {
			c.report.add(Lost, p.sent, "packet %d (flags %02x) of flow %d %s through switch-%d; its path was instances %v%s",
				number, p.flags, p.flow, f, p.switchID, c.path(f.slot, int(p.switchID), at(p.sent)), c.sheds.remark(int(p.switchID), inside))
		}
	}
}

// pairRefusals says when each packet that never came out was refused. A refusal does not name its packet, so this says
// nothing of a flow's direction unless every such packet in it has a later refusal of its own.
func (c *checker) pairRefusals(answers map[way][]instant) map[int]instant {
	missing := map[way][]int{}
	for number, p := range c.packets {
		if w := (way{p.flow, p.direction}); p.arrived == 0 && len(answers[w]) > 0 {
			missing[w] = append(missing[w], number)
		}
	}
	refusedAt := map[int]instant{}
	for w, numbers := range missing {
		left, paired := answers[w], map[int]instant{}
		for _, number := range numbers {
			if index := slices.IndexFunc(left, func(t instant) bool { return t >= c.packets[number].sent }); index >= 0 {
				paired[number], left = left[index], left[index+1:]
			}
		}
		if len(paired) == len(numbers) {
			maps.Copy(refusedAt, paired)
		}
	}
	return refusedAt
}

// answeredInTime takes the waits on a packet's links off the delay of its refusal, but for those in the `uncounted` stalls.
func (c *checker) answeredInTime(p *packet, inside span, answered instant, uncounted spans) bool {
	if answered <= inside.end {
		return answered >= p.sent
	}
	flight := span{p.sent, answered}
	return answered-c.heldOnLinks(c.flows[p.flow].slot, int(p.switchID), flight).apartFrom(uncounted).within(flight) <= inside.end
}

// inside is how long a packet may have been in the tier: a pause, and longer while its path or the machine stood still.
func (c *checker) inside(p *packet, f *flow) span {
	inside := span{p.sent, c.time.stalls.after(p.sent, maxPause)}
	for {
		harms := c.harms(f.slot, int(p.switchID), inside)
		if len(harms) == 0 || harms[len(harms)-1].end <= inside.end {
			return inside
		}
		inside.end = harms[len(harms)-1].end
	}
}

// excuse is stricter than crates/lab/README.md: since a switch keeps each packet, an owner that is frozen or cut off excuses
// no loss unless it dies of it.
func (c *checker) excuse(p *packet, f *flow, inside span) string {
	switch s := &c.slots[f.slot]; {
	case c.time.out[p.switchID].meets(inside):
		return "its switch was down"
	case slices.ContainsFunc(s.deaths, func(d death) bool { return inside.meets(span{d.begin, d.due[p.switchID]}) }):
		return "its owner was dead, and no heir was due yet"
	case c.ownerUnseen(f, inside):
		return "its owner was cut off from the client"
	case p.flags&(record.RST|record.TooBig) != 0 && (s.diedDuring(span{f.last, p.sent}) || f.mayHaveExpired(inside.end) || f.mayHaveClosedUnseen(inside.end)):
		return "a reset or an ICMP error for a flow that is gone, which nobody may answer"
	case c.time.blind.meets(inside):
		return "not judged: the audit was blind"
	}
	return ""
}

// ownerUnseen says that the flow's owner may have sent a packet on, and the client not have got it.
func (c *checker) ownerUnseen(f *flow, inside span) bool {
	return slices.ContainsFunc(c.slots[f.slot].owners(inside), func(instance int) bool { return c.time.unseen[instance].meets(inside) })
}

func (c *checker) mayHavePassedUnseen(p *packet, f *flow, inside span) bool {
	return (c.ownerUnseen(f, inside) || c.time.blind.meets(inside)) && !c.time.shutOut(int(p.switchID), p.sent)
}

// lateHeir is the death, if any, that a packet was lost to after its time was up.
func (s *slot) lateHeir(p *packet) *death {
	for i, d := range s.deaths {
		if (span{d.begin, max(d.over, d.due[p.switchID]) + heirsWithin}).meets(at(p.sent)) {
			return &s.deaths[i]
		}
	}
	return nil
}

// stalled is when, in a packet's flight, the machine stood still or a node on its own path waited for a core.
func (c *checker) stalled(slotID, switchID int, flight span) spans {
	lists := []spans{c.time.stalls.meeting(flight), c.time.starved[plan.Name(plan.Switch, switchID)].meeting(flight)}
	for _, instance := range c.path(slotID, switchID, flight) {
		lists = append(lists, c.time.starved[plan.Name(plan.Instance, instance)].meeting(flight))
	}
	return union(lists...)
}

// checkDelays holds every packet to the longest pause, whether or not its slot was moving.
func (c *checker) checkDelays() {
	r, ownStalls := c.report, c.ownStalls()
	for number := range c.packets {
		p := &c.packets[number]
		flight := span{p.sent, p.arrived}
		if p.arrived == 0 {
			continue
		}
		r.delays[min(max(0, int(flight.length()/delayStep)), len(r.delays)-1)]++
		if flight.length() <= r.longestDelay && flight.length() <= maxPause {
			continue
		}
		f := &c.flows[p.flow]
		stalled, held := c.stalled(f.slot, int(p.switchID), flight), c.heldOnLinks(f.slot, int(p.switchID), flight)
		own := flight.length() - union(stalled, held).within(flight)
		if own <= r.longestDelay && flight.length() <= maxPause {
			continue
		}
		switch harmed := len(c.harms(f.slot, int(p.switchID), flight)) > 0; {
		case harmed && flight.length() > maxPause:
			r.slowByFault++
		case harmed:
		case own > maxPause:
			r.add(Paused, p.sent, "packet %d of flow %d %s through switch-%d took %s, %s of it with the machine and its links running; its path was instances %v",
				number, p.flow, f, p.switchID, flight.length(), own, c.path(f.slot, int(p.switchID), flight))
			r.longestDelay = max(r.longestDelay, own)
		default:
			r.longestDelay = max(r.longestDelay, own)
			if flight.length() > maxPause {
				r.slowByStall++
			}
			if flight.length()-union(stalled, held.apartFrom(ownStalls)).within(flight) > maxPause {
				r.undecided++
			}
		}
	}
}
