package check

import (
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// The documents' figures, and "The edges of a fault" in crates/lab/README.md.
const (
	maxPause    = 50 * time.Millisecond
	heirsWithin = 5 * time.Second
	mendsWithin = 500 * time.Millisecond
	// An heir waits until the last renewal "is a lease old, plus a tenth for the drift of clocks".
	heirWaits = plan.Lease + plan.Lease/10
	// A worker "asks the leader eight times a lease".
	asksEvery = 250 * time.Millisecond
	// The answer waits for a write, which comes "at least every 200 ms". We ask as much of the switches, which have no figure.
	renewedWithin = asksEvery + 200*time.Millisecond
	// A quarantine may end half a second late. A packet that came in time may then have waited, for which we allow four leases.
	usualLag, longestLag = 500 * time.Millisecond, 4 * plan.Lease
)

// The audit's own figures, where the documents give none.
const (
	// A worker is fenced after a lease of silence, which may have begun just after it last asked for one.
	fencedAfter = plan.Lease * 5 / 8
	// After a fault in the coordinators or the log, this long may pass before there is a leader that all follow.
	electionWithin = 3 * time.Second
	// A stall this long may overflow a switch's socket, which has then not accepted the packets.
	longStall = 500 * time.Millisecond
)

// A peril is a time in which an instance may have died.
type peril struct {
	span
	instance int
	killed   bool
	// since is when the last fault that could have caused it had surely begun. An heir's time counts from then.
	since instant
}

// A timeline says what the faults can excuse, and when. It knows nothing of slots.
type timeline struct {
	faults []record.Fault
	// doubt is how long after its Begin a fault may truly have begun.
	doubt time.Duration
	// edges are the times at which anything that `when` is asked about can change.
	edges []instant
	// stalls is when some machine stood still.
	stalls spans
	// starved is when each node waited for a core. That slows only the packets that pass it, and excuses nothing else.
	starved map[string]spans
	// blind is when the audit's own socket overflowed, or the machine stood still for long.
	blind spans

	// unsettled is when the leader may be changing.
	unsettled spans
	// For each switch: when it cannot take packets; when its table may be old; when no heir can be made known to it.
	out, stale, noHeirs [plan.Switches]spans
	// For each instance: when its packets may not reach the client.
	unseen [plan.Instances]spans
	// For each instance: when it may be unable to answer the leader.
	away [plan.Instances]spans
	// For each instance: when it may have had no renewal, and when the leader may have heard no request for one.
	unrenewed, unheard [plan.Instances]spans
	// slow is when packets may wait between a switch and an instance, and apart between two instances.
	slow   [plan.Switches][plan.Instances]spans
	apart  [plan.Instances][plan.Instances]spans
	perils []peril
	// outages is when so many instances may be silent that failover is held back.
	outages spans
	// For each switch: when it may say nothing to any worker.
	silent [plan.Switches]spans
	// For each switch: when it had SIGTERM, and may have finished draining.
	drained [plan.Switches]spans
	// lost is when a switch that has ended may have lost packets. A quarantine lasts for a timeout after that.
	lost spans
	// stillWatermark is when the watermark may have stood still.
	stillWatermark spans
	// awaited is the same, but a silent switch counts only until a slot that is asked for a new flow must give up on it.
	awaited spans
}

// newTimeline takes `passed`: when the packets that came through each switch were sent.
func newTimeline(faults []record.Fault, doubt time.Duration, notes []record.Note, passed [plan.Switches]spans) *timeline {
	t := &timeline{faults: faults, doubt: doubt, starved: map[string]spans{}}
	for _, f := range faults {
		t.edges = append(t.edges, f.Begin, f.End)
	}
	for _, note := range notes {
		s := span{note.Begin, note.End}
		if note.Starved != "" {
			t.starved[note.Starved] = append(t.starved[note.Starved], s)
		} else if note.Stall && !t.explainsStall(s) {
			t.stalls = append(t.stalls, s)
			if s.length() > longStall {
				t.blind = append(t.blind, s)
			}
		} else if note.Overflow > 0 {
			t.blind = append(t.blind, s)
		}
	}
	t.stalls, t.blind = union(t.stalls), union(t.blind).extended(mendsWithin)
	for node, waits := range t.starved {
		t.starved[node] = union(waits)
	}
	t.traceControl(passed)
	for instance := range plan.Instances {
		t.traceInstance(instance)
	}
	t.traceOutages()
	for instance := range plan.Instances {
		t.tracePaths(instance)
	}
	t.traceWatermark()
	return t
}

// explainsStall says that a canary was frozen along with its host's nodes, which is a fault and no excuse for the rest.
func (t *timeline) explainsStall(stall span) bool {
	return stall.length() > longStall && slices.ContainsFunc(t.faults, func(f record.Fault) bool {
		return f.Kind == record.Freeze && f.Begin <= stall.begin+maxPause && stall.end <= f.End+maxPause && len(f.Nodes) > 1
	})
}

// when is the spans in which something holds. It may change only at an edge.
func (t *timeline) when(holds func(m moment, now instant) bool) (list spans) {
	slices.Sort(t.edges)
	t.edges = slices.Compact(t.edges)
	for i := 1; i < len(t.edges); i++ {
		s := span{t.edges[i-1], t.edges[i]}
		middle := s.begin + s.length()/2
		var m moment
		for _, f := range t.faults {
			if f.Begin <= middle && middle < f.End {
				m = append(m, f)
			}
		}
		if holds(m, middle) {
			list = append(list, s)
		}
	}
	return union(list)
}

// edged makes the ends of the spans edges, so that `when` may depend on them.
func (t *timeline) edged(list spans) spans {
	for _, s := range list {
		t.edges = append(t.edges, s.begin, s.end)
	}
	return list
}

func (t *timeline) killed(node string) spans {
	return t.when(func(m moment, _ instant) bool { return m.has(record.Kill, node) })
}

// shutOut says that a packet surely never reached its switch, which was dead or could not hear the client.
func (t *timeline) shutOut(switchID int, sent instant) bool {
	name := plan.Name(plan.Switch, switchID)
	return slices.ContainsFunc(t.faults, func(f record.Fault) bool {
		m, surely := moment{f}, span{f.Begin + t.doubt + maxPause, f.End - t.doubt - mendsWithin}
		deaf := f.Kind == record.OneWay && slices.Contains(f.Nodes, plan.ClientName) && slices.Contains(f.Others, name)
		return surely.meets(at(sent)) && (deaf || m.has(record.Kill, name) || m.link(name, plan.ClientName, record.Partition))
	})
}

// outOfTouch is when a node may not be following the leader, because it misses some coordinator or lately did.
func (t *timeline) outOfTouch(node string) spans {
	return t.when(func(m moment, _ instant) bool { return m.partedFromACoordinator(node, moment.misses) }).extended(electionWithin)
}

// voteless is when each member of the log has no vote: "A restarted member votes again only when both others are up."
func (t *timeline) voteless() (lists [plan.Members]spans) {
	for id := range lists {
		name := plan.Name(plan.Log, id)
		lonely := t.when(func(m moment, _ instant) bool {
			return some(plan.Log, func(_ int, other string) bool { return m.misses(name, other) })
		})
		for _, s := range t.killed(name) {
			lists[id] = append(lists[id], span{s.begin, lonely.after(s.end, mendsWithin)})
		}
		lists[id] = t.edged(union(lists[id]))
	}
	return lists
}

// traceControl finds when there may be no leader, and what that and their own faults mean for the switches.
func (t *timeline) traceControl(passed [plan.Switches]spans) {
	voteless := t.voteless()
	leads := func(m moment, now instant, coordinator string) bool {
		votes := func(id int, name string) bool { return !voteless[id].meets(at(now)) && m.reaches(coordinator, name) }
		return some(plan.Log, func(id int, name string) bool {
			return votes(id, name) && most(plan.Log, func(id int, other string) bool { return votes(id, other) && m.reaches(name, other) })
		})
	}
	t.unsettled = t.edged(t.when(func(m moment, _ instant) bool {
		return some(plan.Log, func(_ int, member string) bool {
			missed := func(_ int, other string) bool { return m.misses(member, other) }
			return some(plan.Coordinator, missed) || some(plan.Log, missed)
		})
	}).extended(electionWithin))

	var uncontrolled [plan.Switches]spans
	for id := range plan.Switches {
		name := plan.Name(plan.Switch, id)
		uncontrolled[id] = t.when(func(m moment, now instant) bool {
			return !some(plan.Coordinator, func(_ int, c string) bool { return m.reaches(name, c) && leads(m, now, c) })
		})
		t.out[id] = t.when(func(m moment, _ instant) bool { return m.misses(name, plan.ClientName) })
		for _, s := range t.killed(name) {
			// It has a table by the time that a packet passes. No document says how soon; we allow what an heir gets.
			joined := union(uncontrolled[id], t.stalls).after(s.end, heirsWithin)
			if later := passed[id].meeting(span{s.end, forever}); len(later) > 0 {
				joined = min(joined, max(s.end, later[0].begin))
			}
			t.out[id] = append(t.out[id], span{s.begin, joined})
		}
		t.out[id] = t.edged(union(t.out[id]))
		t.drained[id] = t.edged(t.afterDraining(name))
		t.lost = union(t.lost, t.lostAt(name))
		t.stale[id] = union(t.unsettled, t.out[id].extended(mendsWithin), t.outOfTouch(name))
	}
	// A fence counts only once so many switches have it that "every majority includes one of them".
	unfenceable := t.when(func(_ moment, now instant) bool {
		return most(plan.Switch, func(id int, _ string) bool { return uncontrolled[id].meets(at(now)) || t.mayNotVote(id, now) })
	})
	for id := range plan.Switches {
		t.silent[id] = t.when(func(_ moment, now instant) bool { return t.mayNotVote(id, now) }).extended(mendsWithin)
		t.noHeirs[id] = union(uncontrolled[id], unfenceable, t.stalls)
	}
}

// afterDraining is what is left of each termination of a switch, which serves for its drain timeout and only then
// "gives up its vote".
func (t *timeline) afterDraining(name string) (list spans) {
	for _, f := range t.faults {
		if drained := f.Begin + plan.DrainTimeout - t.doubt; (moment{f}).has(record.Term, name) && drained < f.End {
			list = append(list, span{drained, f.End})
		}
	}
	return union(list)
}

// lostAt is when the router may have sent packets to a switch that had ended. Its drain timeout is far below the hold time.
func (t *timeline) lostAt(name string) (list spans) {
	holdTime := plan.RouterHoldTime * 11 / 10
	for _, s := range t.killed(name) {
		list = append(list, span{s.begin, min(s.begin+holdTime, s.end+mendsWithin)})
	}
	for _, s := range t.afterDraining(name) {
		list = append(list, span{s.begin, s.begin + holdTime})
	}
	return list
}

// mayNotVote is true of a switch that is out, or that has drained. The latter loses no packet.
func (t *timeline) mayNotVote(switchID int, now instant) bool {
	return t.out[switchID].meets(at(now)) || t.drained[switchID].meets(at(now))
}

// leaseless is when neither the leader nor most switches are sure to renew the instance's leases, if `parted` links fail.
func (t *timeline) leaseless(name string, parted func(m moment, a, b string) bool) spans {
	return t.when(func(m moment, now instant) bool {
		noSwitches := most(plan.Switch, func(id int, s string) bool { return parted(m, name, s) || t.mayNotVote(id, now) })
		noLeader := t.unsettled.meets(at(now)) || m.partedFromACoordinator(name, parted)
		return m.has(record.Freeze, name) || noSwitches && noLeader
	})
}

func (t *timeline) traceInstance(instance int) {
	name := plan.Name(plan.Instance, instance)
	t.unseen[instance] = t.when(func(m moment, _ instant) bool { return m.harmed(name, plan.ClientName) })
	t.away[instance] = t.when(func(m moment, _ instant) bool {
		return m.has(record.Freeze, name) || m.partedFromACoordinator(name, moment.cut)
	})
	t.unrenewed[instance] = union(t.leaseless(name, moment.harmed).extended(mendsWithin), t.stalls)
	t.unheard[instance] = union(t.unsettled, t.stalls, t.starved[name], t.when(func(m moment, _ instant) bool {
		return m.has(record.Freeze, name) || m.partedFromACoordinator(name, moment.harmed)
	}).extended(mendsWithin))
	for _, s := range t.killed(name) {
		t.perils = append(t.perils, peril{s, instance, true, s.begin + t.doubt})
	}
	for _, s := range union(t.leaseless(name, moment.cut), t.blind) {
		if s.length() < fencedAfter || !t.leftBehind(s) {
			continue
		}
		p := peril{s, instance, false, s.begin + t.doubt}
		for _, f := range t.faults {
			if s.meets(at(f.Begin)) && (slices.Contains(f.Nodes, name) || slices.Contains(f.Others, name)) {
				p.since = max(p.since, f.Begin+t.doubt)
			}
		}
		t.perils = append(t.perils, p)
	}
}

func (t *timeline) tracePaths(instance int) {
	name := plan.Name(plan.Instance, instance)
	leaseless := t.leaseless(name, moment.cut)
	for id := range plan.Switches {
		slow := union(leaseless, t.unseen[instance], t.when(func(m moment, _ instant) bool { return m.harmed(name, plan.Name(plan.Switch, id)) }))
		slow = append(slow, t.passedOver(name, id)...)
		for _, p := range t.perils {
			if p.instance == instance {
				slow = append(slow, span{p.begin, t.withoutSuccessors(p, id).after(p.since, heirsWithin)})
			}
		}
		t.slow[id][instance] = slow.extended(mendsWithin)
	}
	for other := range plan.Instances {
		t.apart[instance][other] = t.when(func(m moment, _ instant) bool { return m.harmed(name, plan.Name(plan.Instance, other)) }).extended(mendsWithin)
	}
}

// lag is how far the watermark may be behind the clock. It stands still while a switch is silent, or keeps a packet for
// any instance.
func (t *timeline) lag(now instant) time.Duration {
	lag := usualLag
	consider := func(lists []spans) {
		for _, list := range lists {
			for _, s := range list.meeting(span{now - usualLag, now}) {
				lag = max(lag, usualLag+now-s.begin)
			}
		}
	}
	consider(t.silent[:])
	for id := range t.slow {
		consider(t.slow[id][:])
	}
	for instance := range t.apart {
		consider(t.apart[instance][:])
	}
	return min(lag, longestLag)
}

// arrival is when a packet that was answered now may have reached the tier.
func (t *timeline) arrival(now instant) span {
	return span{now - t.lag(now), now}
}

// mayKeepFlows says that the watermark may have stood still for the whole span. For want of a leader it does so only if a
// switch has come or gone meanwhile.
func (t *timeline) mayKeepFlows(during span) bool {
	return t.stillWatermark.within(during) >= during.length()
}

// watermarkPasses is by when the watermark must have passed an instant, apart from its usual lag, or a slot must do without it.
func (t *timeline) watermarkPasses(mark instant) instant {
	for _, s := range union(t.awaited, t.lost.extended(plan.UDPTimeout)) {
		if s.begin <= mark+usualLag {
			mark = max(mark, s.end)
		}
	}
	return mark
}

func (t *timeline) traceWatermark() {
	lists := []spans{t.stalls}
	silent := union(t.silent[:]...)
	for instance, unheard := range t.unheard {
		behind := slices.DeleteFunc(slices.Clone(unheard), func(s span) bool { return !silent.meets(s) })
		lists = append(append(lists, behind, t.starved[plan.Name(plan.Instance, instance)]), t.apart[instance][:]...)
	}
	for id := range t.slow {
		lists = append(lists, t.slow[id][:]...)
	}
	others := union(lists...)
	t.stillWatermark = union(others, silent)
	// A worker counts a switch's silence from its own start, and afresh once it has heard nobody. And it waits for the latest.
	restarts := union(others, union(t.away[:]...))
	for instance := range plan.Instances {
		restarts = union(restarts, t.when(func(m moment, _ instant) bool { return m.down(plan.Name(plan.Instance, instance)) }))
	}
	t.awaited = others
	for _, s := range silent {
		from := s.begin
		for _, other := range slices.Concat(t.silent[:]...) {
			if s.meets(other) {
				from = max(from, other.begin)
			}
		}
		for _, other := range restarts.meeting(s) {
			if other.end < s.end {
				from = max(from, other.end)
			}
		}
		t.awaited = union(t.awaited, spans{{s.begin, min(s.end, from+givenUpAfter)}})
	}
}

// givenUpAfter is the router's hold time and a timeout, each with a tenth for drift.
const givenUpAfter = (plan.RouterHoldTime+plan.UDPTimeout)*11/10 + usualLag

// passedOver is when a switch may be sending to an instance that has left: "A switch is passed over only if neither the
// leader nor the worker hears it." Its packets then wait until it has a new table.
func (t *timeline) passedOver(instance string, switchID int) (list spans) {
	name := plan.Name(plan.Switch, switchID)
	unheard := t.when(func(m moment, _ instant) bool {
		return m.has(record.Term, instance) && (m.down(name) || m.cut(instance, name))
	})
	for _, s := range unheard {
		list = append(list, span{s.begin, t.stale[switchID].after(s.end, 0)})
	}
	return list
}

// heirsDue is when a switch must know the heirs of an instance that died in the peril. Nothing public names an heir before
// it serves, so any other instance that may die meanwhile may have been the heir, and starts the clock again.
func (t *timeline) heirsDue(p peril, switchID int) instant {
	due := t.withoutSuccessors(p, switchID).after(p.since, heirsWithin)
	for extended := true; extended; {
		extended = false
		for _, other := range t.perils {
			if later := t.withoutSuccessors(other, switchID).after(other.since, heirsWithin); other.begin <= due && later > due {
				due, extended = later, true
			}
		}
	}
	return due
}

// earliestHeir is when an instance that was killed may have an heir. The wait counts from its last renewal, not its death.
func (t *timeline) earliestHeir(instance int, killed, restarted instant) instant {
	renewed := t.unrenewed[instance].before(killed, renewedWithin)
	// The leader answers even the last request, unless a new life or a new leader comes before its next write.
	if answered := t.stalls.after(killed, mendsWithin); restarted > answered && !t.unsettled.meets(span{killed, answered}) {
		renewed = max(renewed, t.unheard[instance].before(killed, asksEvery))
	}
	return renewed + heirWaits
}

// mayBeDead is when the life of an instance that was seen at some time may be over.
func (t *timeline) mayBeDead(instance int, seen instant) (list spans) {
	for _, p := range t.perils {
		// A fence may come just after its cause has gone, but a restarted instance is another life.
		if p.instance == instance && (p.end >= seen || !p.killed && p.end+mendsWithin >= seen) {
			list = append(list, span{p.begin, forever})
		}
	}
	return union(list)
}

// flipDue is when the log must have a release that was made in the span. A leader asks the source, and the destination
// only if the source is fenced. So the clock stands still while there is no leader, or the one to ask is away.
func (t *timeline) flipDue(source, destination int, released span) instant {
	unasked := union(t.unsettled, t.away[source], t.away[destination].common(t.mayBeDead(source, released.begin)))
	return unasked.after(released.end, heirsWithin)
}
