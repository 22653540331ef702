package check

import (
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A backend is back after two good checks, of which the first begins within an interval. Its verdict spreads in one more.
const recoversWithin = 4 * healthInterval

// retirements knows when a backend had a true reason to take no new connection: its weight was 0, or it refused its checks.
// That the tier lists a backend as down is no such reason.
type retirements struct {
	*checker
	configured []setting
	outages    []record.Note
	unheard    [plan.Instances]spans
	// reset holds the numbers of the SYNs that have explained a reset. Each explains one.
	reset map[int]bool
}

func (c *checker) findRetirements(notes []record.Note) retirements {
	outages := slices.DeleteFunc(slices.Clone(notes), func(note record.Note) bool { return !note.Outage.IsValid() })
	return retirements{c, c.settings(notes), outages, c.deaf(), map[int]bool{}}
}

// stopsHandshake says that a reset may be for a retransmitted SYN, whose backend had not answered and has been retired.
// A reset does not say which packet it answers, but that cannot be one which came out.
func (r retirements) stopsHandshake(reset ending) bool {
	f := &reset.before
	if !f.balanced || f.syns < 2 || f.answered || f.established {
		return false
	}
	for number, p := range r.packets {
		isCandidate := p.flow == reset.Flow && p.flags == record.SYN && p.arrived == 0 && f.resent <= p.sent && p.sent <= reset.At
		if isCandidate && !r.reset[number] && r.wasRetired(f, span{p.sent, reset.At}) {
			r.reset[number] = true
			return true
		}
	}
	return false
}

// wasRetired says that the flow's owner may have known its backend as retired at some time in which the reset can have been made.
func (r retirements) wasRetired(f *flow, made span) bool {
	if f.server != plan.CheckedVIP {
		return slices.ContainsFunc(r.configured, func(s setting) bool { return s.meets(made) && !s.Allows(f.mapping) })
	}
	return slices.ContainsFunc(r.outages, func(outage record.Note) bool {
		return outage.Outage == f.mapping && slices.ContainsFunc(r.slots[f.slot].owners(made), func(instance int) bool {
			return made.meets(span{outage.Begin, r.unheard[instance].after(outage.End, recoversWithin)})
		})
	})
}
