package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A packet crosses its first link as it is sent, and its last as it arrives. A probe this near in time went with it.
const probeNear = 4 * record.ProbeEvery

// A switch spreads a backlog over "400 ms at most", from when the worker is back in touch.
const backlogWithin = 400 * time.Millisecond

const linkStallsShown = 3

// lateProbes is when each late probe was held up on one link. They may overlap.
type lateProbes struct {
	// waits is in the order of their ends.
	waits   []span
	longest span
}

type lateLinks map[record.Link]lateProbes

func findLateLinks(notes []record.Note) lateLinks {
	links := lateLinks{}
	for _, note := range notes {
		if note.Link != nil {
			probes, wait := links[*note.Link], span{note.Begin, note.End}
			probes.waits = append(probes.waits, wait)
			if wait.length() > probes.longest.length() {
				probes.longest = wait
			}
			links[*note.Link] = probes
		}
	}
	for _, probes := range links {
		slices.SortFunc(probes.waits, func(a, b span) int { return cmp.Compare(a.end, b.end) })
	}
	return links
}

// worst is the most of a flight for which any one probe waited, of those that were on the link at the crossing. Waits
// are not added up: a link that held every probe for 20 ms, all day, has held no packet for longer.
func (probes lateProbes) worst(crossing, flight span) (worst span) {
	first, _ := slices.BinarySearchFunc(probes.waits, crossing.begin, func(wait span, t instant) int { return cmp.Compare(wait.end, t) })
	for _, wait := range probes.waits[first:] {
		if wait.end > crossing.end+probes.longest.length() {
			break
		}
		if part := (span{max(wait.begin, flight.begin), min(wait.end, flight.end)}); wait.meets(crossing) && part.length() > worst.length() {
			worst = part
		}
	}
	return worst
}

// heldOnLinks is when a packet may have been held up on the links that it crossed, as far as their probes show.
func (c *checker) heldOnLinks(slotID, switchID int, flight span) spans {
	if len(c.links) == 0 {
		return nil
	}
	client, ingress, instances := c.plan.Client.Addr(), c.plan.All(plan.Switch)[switchID].Host, c.plan.All(plan.Instance)
	held := spans{c.links[record.Link{From: client, To: ingress}].worst(span{flight.begin, flight.begin + probeNear}, flight)}
	path := c.path(slotID, switchID, flight)
	for _, instance := range path {
		host := instances[instance].Host
		held = append(held, c.links[record.Link{From: ingress, To: host}].worst(flight, flight),
			c.links[record.Link{From: host, To: client}].worst(span{flight.end - probeNear, flight.end}, flight))
		for _, source := range path {
			held = append(held, c.links[record.Link{From: instances[source].Host, To: host}].worst(flight, flight))
		}
	}
	return union(held)
}

// ownStalls is those that the tier may have caused, by filling a link: they began while it had more to send than it was
// being given, which is during an operation, or as a fault mends.
func (c *checker) ownStalls() (own spans) {
	var mending spans
	for _, f := range c.faults {
		mending = append(mending, span{f.End - 2*c.options.Slack, f.End + mendsWithin + backlogWithin})
	}
	busy := union(c.running, mending)
	for _, probes := range c.links {
		for _, stall := range union(probes.waits) {
			if busy.meets(span{stall.begin - probeNear, stall.begin + probeNear}) {
				own = append(own, stall)
			}
		}
	}
	return union(own)
}

// apartFrom is those of the waits that have no part in any of the stalls.
func (waits spans) apartFrom(stalls spans) spans {
	return slices.DeleteFunc(slices.Clone(waits), func(wait span) bool { return stalls.within(wait) > 0 })
}

// stalled is when any link was.
func (links lateLinks) stalled() spans {
	var all spans
	for _, probes := range links {
		all = append(all, probes.waits...)
	}
	return union(all)
}

// worstFirst describes the longest stall of each of the worst links.
func (links lateLinks) worstFirst() (lines []string) {
	worst := slices.SortedFunc(maps.Keys(links), func(a, b record.Link) int {
		return cmp.Compare(links[b].longest.length(), links[a].longest.length())
	})
	for _, link := range worst[:min(len(worst), linkStallsShown)] {
		stall := links[link].longest
		lines = append(lines, fmt.Sprintf("%s to %s for %s, at %s", link.From, link.To, stall.length().Round(time.Millisecond), record.Clock(stall.begin)))
	}
	return lines
}
