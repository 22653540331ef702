package check

import (
	"slices"
	"sort"
	"time"

	"ferry/audit/plan"
	"ferry/audit/tier"
)

const (
	// Packets of one slot that are further apart than this may have a whole ownership between them.
	turnGap = 100 * time.Millisecond
	// An heir waits a tenth of a lease longer than any lease can last.
	leastSilence = plan.Lease / 10
	// A switch in touch with the coordinators learns of a flip within this time.
	tableLag = 500 * time.Millisecond
)

// A turn is a time in which one worker was seen to serve a slot: each packet leaves the tier from its owner's address.
type turn struct {
	span
	worker int
}

// A release is a move whose source gave the slot up, or may have. If it never flipped, both of its parties may have died
// before either could tell the log, which then rolls the move back though the destination has served.
type release struct {
	tier.Move
	closed  instant
	flipped bool
	// taken: it did not flip, and the slot may have died with the destination all the same.
	taken bool
}

// A death is a peril of a slot's owner, after which the slot did fall silent.
type death struct {
	peril
	// due is when each switch must know the heir, and over when the heir is known to have begun.
	due  [plan.Switches]instant
	over instant
}

type slot struct {
	turns    []turn
	releases []release
	deaths   []death
	// heirs is those that the log names, each with the part of a silence in which it may have had the slot.
	heirs []turn
	// refusals is when the slot reset or refused something.
	refusals spans
	// forgotten has, for each live flow that was refused, the time from its last packet to the refusal.
	forgotten []span
}

func instanceOf(worker int) int { return worker / plan.WorkerStride }

func (s *slot) saw(worker int, t instant) {
	if last := len(s.turns) - 1; last >= 0 && s.turns[last].worker == worker && t-s.turns[last].end < turnGap {
		s.turns[last].end = max(s.turns[last].end, t)
	} else {
		s.turns = append(s.turns, turn{at(t), worker})
	}
}

// around is the turns from the last packet before the span to the first after it, and the span between those two.
func (s *slot) around(during span) ([]turn, span) {
	first := max(0, sort.Search(len(s.turns), func(i int) bool { return s.turns[i].begin > during.begin })-1)
	last := sort.Search(len(s.turns), func(i int) bool { return s.turns[i].end >= during.end })
	if len(s.turns) > 0 {
		during.begin = min(during.begin, s.turns[first].end)
	}
	if last == len(s.turns) {
		return s.turns[first:], span{during.begin, forever}
	}
	return s.turns[min(first, last) : last+1], span{during.begin, max(during.end, s.turns[last].begin)}
}

// firstRelease is the index of the first that was closed at t or later.
func (s *slot) firstRelease(t instant) int {
	return sort.Search(len(s.releases), func(i int) bool { return s.releases[i].closed >= t })
}

// owners is the instances that may have owned the slot during the span, even if they never sent a packet.
func (s *slot) owners(during span) (instances []int) {
	turns, wider := s.around(during)
	for _, turn := range turns {
		instances = append(instances, instanceOf(turn.worker))
	}
	for _, r := range s.releases[s.firstRelease(wider.begin):] {
		if r.closed > wider.end {
			break
		}
		if r.flipped || r.taken {
			instances = append(instances, r.Destination.Instance())
		}
	}
	for _, heir := range s.heirs {
		if heir.meets(during) {
			instances = append(instances, instanceOf(heir.worker))
		}
	}
	slices.Sort(instances)
	return slices.Compact(instances)
}

// A silence is the time between two turns, and the workers on either side of it.
type silence struct {
	span
	last, next int
}

// silences is those that meet the span. One that never ends has the same worker on both sides.
func (s *slot) silences(during span) (list []silence) {
	turns, wider := s.around(during)
	for i, turn := range turns {
		gap := silence{span{turn.end, wider.end}, turn.worker, turn.worker}
		if i+1 < len(turns) {
			gap.end, gap.next = turns[i+1].begin, turns[i+1].worker
		}
		list = append(list, gap)
	}
	return list
}

// findTaken marks the rollbacks whose destination may have died owning the slot, before it sent anything. Both parties
// must have been struck, and the slot silent from then on: a source that had not released would have resumed.
func (c *checker) findTaken(s *slot) {
	for i := range s.releases {
		r := &s.releases[i]
		turns, _ := s.around(at(r.closed))
		if r.flipped || len(turns) == 0 {
			continue
		}
		seen := turns[0].end
		struck := c.time.mayBeDead(r.Destination.Instance(), seen)
		r.taken = struck.meets(at(r.closed)) && seen <= struck[0].begin+2*c.options.Slack+maxPause &&
			c.time.mayBeDead(r.Source.Instance(), seen).meets(at(r.closed))
	}
}

// escaped says that the slot was silent only because its source failed after the release. It then waits for the flip, which
// may take as long as an heir would, but its flows are at the destination and must all go on.
func (c *checker) escaped(s *slot, p peril, gap span, firstMoved map[tier.Party]instant) bool {
	turns, _ := s.around(at(gap.begin))
	for _, r := range slices.Backward(s.releases[s.firstRelease(gap.begin):s.firstRelease(gap.end+c.options.Slack)]) {
		if r.flipped || r.taken {
			// Another worker, or a later life of this one, may have had the slot as an heir.
			lastServed := turns[0].worker == r.Source.Worker || turns[0].worker == r.Destination.Worker
			return r.flipped && lastServed && firstMoved[r.Source] < p.begin &&
				r.Source.Instance() == p.instance && r.Destination.Instance() != p.instance
		}
	}
	return false
}

// heirSeen says that an heir had shown itself between a silence and t: another instance served, or the struck one no
// longer knew a flow. Only a flow that it had just served counts, for it may be an heir itself, and be refusing older ones.
func (s *slot) heirSeen(p peril, wait silence, t instant) bool {
	return instanceOf(wait.next) != p.instance || slices.ContainsFunc(s.forgotten, func(flow span) bool {
		if flow.begin < p.begin-plan.Lease || flow.end < wait.end || flow.end > t {
			return false
		}
		turns, _ := s.around(at(flow.begin))
		return instanceOf(turns[0].worker) == p.instance
	})
}

// handedOn says that each of the slot's moves in the span was from the very life that the move before had left it with.
// The log then has no room for an heir before the last of them.
func (s *slot) handedOn(during span) bool {
	for i := s.firstRelease(during.begin); i < s.firstRelease(during.end); i++ {
		if i == 0 || s.releases[i].Source != s.releases[i-1].leftWith() {
			return false
		}
	}
	return true
}

// waitForHeir is the silence in which a slot died, if it did. A quiet slot has many that fit, and its owner may serve
// between them until it is fenced. So it is the last that the struck instance had a part in, before an heir was seen.
func (c *checker) waitForHeir(s *slot, p peril, during span, fits func(gap span) bool, firstMoved map[tier.Party]instant) (wait silence, found bool) {
	for _, gap := range s.silences(during) {
		if !fits(gap.span) || !slices.Contains(s.owners(gap.span), p.instance) {
			continue
		}
		inherited := found && s.heirSeen(p, wait, gap.begin)
		if c.escaped(s, p, gap.span, firstMoved) {
			// If the life that was struck gave the slot away, or no heir ever had it, it had only been idle before.
			sameLife := !inherited && wait.last == wait.next && wait.next == gap.last
			found = found && !sameLife && !s.handedOn(span{p.begin, gap.end + c.options.Slack})
		} else if !inherited || gap.begin <= p.end {
			// Only while the peril lasts can a slot that came back to the instance die again.
			wait, found = gap, true
		}
	}
	return wait, found
}

// findDeaths decides which slots died in each peril: those that its instance held, and that then waited for an heir.
func (c *checker) findDeaths(firstMoved map[tier.Party]instant) {
	for id := range c.slots {
		c.findTaken(&c.slots[id])
		c.slots[id].refusals = union(c.slots[id].refusals)
	}
	for _, p := range c.time.perils {
		d := death{peril: p}
		for id := range d.due {
			d.due[id] = c.time.heirsDue(p, id)
		}
		held, silent := p.span, span{p.begin, slices.Max(d.due[:])}
		if p.killed {
			held = span{p.begin, p.begin + 2*c.options.Slack + time.Millisecond}
			silent = span{p.begin, held.end + maxPause}
		}
		awaitsHeir := func(gap span) bool {
			if !p.killed {
				return gap.length() >= leastSilence && gap.end >= c.time.earliestHeir(p.instance, p.begin, p.begin)
			}
			// A kill was no sooner than the slot's last packet, which says more than a time with slack in it.
			killed, restarted := max(p.begin, gap.begin-maxPause), p.end-2*c.options.Slack
			return gap.length() >= leastSilence && gap.end >= c.time.earliestHeir(p.instance, killed, restarted)
		}
		for id := range c.slots {
			s := &c.slots[id]
			gap, found := c.waitForHeir(s, p, silent, awaitsHeir, firstMoved)
			// Short of a kill and a whole lease of silence, the slot may have lived. Its heir would have refused something.
			inherited := p.killed && gap.length() >= plan.Lease || s.refusals.meets(span{p.begin, silent.end + plan.UDPTimeout})
			if found && inherited && slices.Contains(s.owners(held), p.instance) {
				d.over = gap.end
				s.deaths = append(s.deaths, d)
				c.report.slotDeaths++
				if p.killed {
					c.report.quickestHeir = min(c.report.quickestHeir, gap.end-p.begin-c.options.Slack)
				}
			}
		}
	}
}

// findHeirs finds the heirs that gave the slot away, perhaps before they had sent anything. Only an heir can be the
// source of a move without the move before having left the slot with it.
func (s *slot) findHeirs() {
	for i, r := range s.releases {
		if i > 0 && r.Source == s.releases[i-1].leftWith() {
			continue
		}
		for _, d := range s.deaths {
			if d.begin < r.closed && !s.diedAgain(d, r.closed) && (i == 0 || s.releases[i-1].closed < d.over) {
				s.heirs = append(s.heirs, turn{span{d.begin, min(d.over, r.closed)}, r.Source.Worker})
			}
		}
	}
}

// leftWith is the owner, as the log has it, once the move was closed.
func (r *release) leftWith() tier.Party {
	if r.flipped {
		return r.Destination
	}
	return r.Source
}

// diedAgain says that the slot came back from a death, and had another by t.
func (s *slot) diedAgain(first death, t instant) bool {
	return slices.ContainsFunc(s.deaths, func(d death) bool { return d.over > first.over && d.begin < t })
}

// diedDuring says whether the slot may have lost its flows in the span.
func (s *slot) diedDuring(during span) bool {
	return slices.ContainsFunc(s.deaths, func(d death) bool { return during.meets(span{d.begin, d.over}) })
}

// path is the instances that a packet may have had to pass: the owner, and those that a late switch still sends to.
func (c *checker) path(slotID, switchID int, flight span) []int {
	from := flight.begin
	if stale := c.time.stale[switchID].meeting(span{from - tableLag, from}); len(stale) > 0 {
		from = min(from, stale[0].begin)
	}
	s := &c.slots[slotID]
	return append(s.owners(span{from - tableLag, flight.end}), s.unloggedSource(from-tableLag, c.options.Slack)...)
}

// unloggedSource is the instance, if any, that had released the slot at t with no flip in the log yet. Every switch
// still sends to it.
func (s *slot) unloggedSource(t instant, slack time.Duration) []int {
	next := s.firstRelease(t)
	if next == len(s.releases) {
		return nil
	}
	r := &s.releases[next]
	turns, _ := s.around(span{t, r.closed})
	// The destination may also have had the slot at t in an earlier life, and an heir since.
	another := func(turn turn) bool { return turn.worker != r.Destination.Worker && turn.begin < r.closed-slack }
	if len(turns) == 0 || turns[0].worker != r.Destination.Worker || slices.ContainsFunc(turns, another) {
		return nil
	}
	return []int{r.Source.Instance()}
}

// harms is when a fault slowed a packet's own path. A fault in the coordinators or the log alone is never among them.
func (c *checker) harms(slotID, switchID int, flight span) spans {
	lists := []spans{c.time.out[switchID].meeting(span{flight.begin - mendsWithin, flight.end}).extended(mendsWithin)}
	path := c.path(slotID, switchID, flight)
	for _, instance := range path {
		lists = append(lists, c.time.slow[switchID][instance].meeting(flight))
		for _, other := range path {
			lists = append(lists, c.time.apart[instance][other].meeting(flight))
		}
	}
	return union(lists...)
}
