package check

import (
	"slices"

	"ferry/audit/plan"
)

// The figures of "Outages" in docs/design/failover.md.
const (
	longestHold   = 15 * plan.Lease
	outageGrace   = 5 * plan.Lease
	rackInstances = 2
	// A switch misses a worker after half a lease, of which a quarter of a lease may have passed before the fault.
	missedAfter = plan.Lease / 5
)

// surelyOut says that nobody can be renewing an instance's leases.
func (m moment) surelyOut(instance string) bool {
	inReach := func(_ int, other string) bool { return !m.down(other) && !m.cut(instance, other) }
	return m.down(instance) || !some(plan.Switch, inReach) && !some(plan.Coordinator, inReach)
}

// leftBehind is the budget for availability. An instance that lives may lose its flows only if it was out of reach while
// others were not. The last link to return after an outage of all has a grace, of which the audit demands all but a lease.
func (t *timeline) leftBehind(outOfReach span) bool {
	allOut := t.when(func(m moment, _ instant) bool {
		return count(plan.Instance, func(_ int, name string) bool { return m.surelyOut(name) }) == plan.Instances
	})
	var protected spans
	for _, s := range allOut.common(spans{outOfReach}) {
		if s.length() >= plan.Lease {
			s.end += outageGrace - plan.Lease
		}
		protected = append(protected, s)
	}
	return union(protected).within(outOfReach) < outOfReach.length()
}

// traceOutages finds when failover may be held back: while more than a rack of instances may be silent, and for a grace
// afterwards. The audit does not know which instances serve, so it takes any so many for a majority.
func (t *timeline) traceOutages() {
	var silent [plan.Instances]spans
	for id := range silent {
		name := plan.Name(plan.Instance, id)
		away := union(t.killed(name), t.leaseless(name, moment.cut), t.stalls)
		away = slices.DeleteFunc(away, func(s span) bool { return s.length() < missedAfter })
		silent[id] = t.edged(away.extended(mendsWithin))
	}
	t.outages = t.when(func(_ moment, now instant) bool {
		return count(plan.Instance, func(id int, _ string) bool { return silent[id].meets(at(now)) }) > rackInstances
	})
}

// withoutSuccessors is when a switch cannot be told of successors to an instance that died in the peril.
func (t *timeline) withoutSuccessors(p peril, switchID int) spans {
	held := spans{}
	for _, s := range t.outages.meeting(span{p.begin, t.noHeirs[switchID].after(p.since, heirsWithin)}) {
		held = append(held, span{s.begin, min(s.end+outageGrace, s.begin+longestHold)})
	}
	return union(t.noHeirs[switchID], held)
}
