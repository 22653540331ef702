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
}

func (c *checker) findRetirements(notes []record.Note) retirements {
	outages := slices.DeleteFunc(slices.Clone(notes), func(note record.Note) bool { return !note.Outage.IsValid() })
	return retirements{c, c.settings(notes), outages, c.deaf()}
}

// stopsHandshake says that a reset may be for a retransmitted SYN, whose backend had not answered and has been retired.
func (r retirements) stopsHandshake(f *flow, now instant) bool {
	if !f.balanced || f.syns < 2 || f.answered || f.established {
		return false
	}
	// The reset may have been made as soon as a second SYN had been sent.
	made := span{f.resent, now}
	if f.server != plan.CheckedVIP {
		return slices.ContainsFunc(r.configured, func(s setting) bool { return s.meets(made) && !s.Allows(f.mapping) })
	}
	return slices.ContainsFunc(r.outages, func(outage record.Note) bool {
		return outage.Outage == f.mapping && slices.ContainsFunc(r.slots[f.slot].owners(made), func(instance int) bool {
			return made.meets(span{outage.Begin, r.unheard[instance].after(outage.End, recoversWithin)})
		})
	})
}
