package check

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
)

func TestAnHeirWaitsOutTheLastRenewalThatAKilledOwnerIsSureToHaveHad(t *testing.T) {
	type faults = []record.Fault
	kill := killed(10*second, "instance-0")
	brief := fault(record.Kill, 100*ms, "instance-0")
	// cut lasts from 9 s until the kill.
	cut := func(kind record.FaultKind, node string, from ...plan.Kind) record.Fault {
		f := record.Fault{Begin: start + 9*second, End: kill.Begin, Kind: kind, Nodes: []string{node}}
		for _, other := range tested.Nodes {
			if slices.Contains(from, other.Kind) {
				f.Others = append(f.Others, other.Name())
			}
		}
		return f
	}
	isolated := cut(record.Partition, "instance-0", plan.Coordinator, plan.Switch)
	longAgo, forLong := isolated, isolated
	longAgo.Begin, longAgo.End, forLong.Begin = start+8*second, start+9*second, start+7*second
	quiet := func(heirFrom instant) func(instant) fate {
		return staged(stage{9 * second, fate{}}, stage{heirFrom, fate{record.Refused, heir, ms}})
	}
	unrefused := func(heirFrom instant) func(instant) fate {
		return staged(stage{10 * second, fate{}}, stage{heirFrom, passes(heir)})
	}
	for _, test := range []changeTest{
		{"2.2 s after a request that was 250 ms old", dies(11950 * ms), faults{kill}, nil, true},
		{"sooner, as with no tenth for drift", dies(11900 * ms), faults{kill}, nil, false},
		{"a new life came before the last request was answered", dies(11750 * ms), faults{brief}, nil, true},
		{"or a new leader", dies(11750 * ms), faults{kill, killed(10100*ms, "coordinator-0")}, nil, true},
		{"sooner than 2.2 s after the request before", dies(11700 * ms), faults{brief}, nil, false},
		{"too soon, in a slot that had been quiet for a second", quiet(11900 * ms), faults{kill}, nil, false},
		{"an owner that had been cut off for a second", dies(10950 * ms), faults{kill, isolated}, nil, true},
		{"sooner than that allows", dies(10900 * ms), faults{kill, isolated}, nil, false},
		{"the switches still renewed it", dies(11700 * ms), faults{kill, cut(record.Partition, "instance-0", plan.Coordinator)}, nil, false},
		{"the leader still did", dies(11700 * ms), faults{kill, cut(record.Partition, "instance-0", plan.Switch)}, nil, false},
		{"both may have been lost", dies(11700 * ms), faults{kill, cut(record.Loss, "instance-0", plan.Coordinator, plan.Switch)}, nil, true},
		{"another had been cut off", dies(11700 * ms), faults{kill, cut(record.Partition, "instance-1", plan.Coordinator, plan.Switch)}, nil, false},
		{"it had been back for a second", dies(11700 * ms), faults{kill, longAgo}, nil, false},
		{"it served on a lease until the kill", dies(10100 * ms), faults{kill, forLong}, nil, false},
		{"a frozen owner's last renewal counts too", dies(11750 * ms), faults{fault(record.Freeze, 3*second, "instance-0")}, nil, true},
		{"and its heir may be no sooner", dies(11700 * ms), faults{fault(record.Freeze, 3*second, "instance-0")}, nil, false},
		{"a short silence with no refusal is no death", unrefused(11750 * ms), faults{brief}, nil, false},
		{"a whole lease of it is", unrefused(12 * second), faults{kill}, nil, true},
	} {
		test.run(t)
	}
}

func TestASlotThatWasReleasedDoesNotDieWithItsSource(t *testing.T) {
	type faults = []record.Fault
	type kinds = []Kind
	const flip = 12200 * ms
	waits := func(t instant) fate {
		if 10*second <= t && t < flip {
			return fate{record.Arrived, stranger, flip - t + ms}
		}
		return staged(stage{flip, passes(stranger)})(t)
	}
	loses := staged(stage{10 * second, fate{}}, stage{flip, passes(stranger)})
	resets := staged(stage{10 * second, fate{}}, stage{flip, fate{record.Refused, stranger, ms}})
	arrived, left, leftAsHeir := moved(heir, 0, second, ""), moved(0, stranger, flip, ""), moved(0, stranger, flip, "")
	leftAsHeir[0].Move.Of.Source.Incarnation++
	source := killed(10*second, "instance-0")
	for _, test := range []struct {
		name    string
		fateAt  func(instant) fate
		faults  faults
		history []record.Note
		want    kinds
	}{
		{"its packets wait for the flip", waits, faults{source}, left, nil},
		{"they are lost", loses, faults{source}, left, kinds{Lost}},
		{"its flows are reset", resets, faults{source}, left, kinds{Lost, WronglyReset}},
		{"the source was fenced, not killed", resets, faults{fault(record.Freeze, 3*second, "instance-0")}, left, kinds{Lost, WronglyReset}},
		{"the destination died too", resets, faults{killed(10*second, "instance-0", "instance-1")}, left, nil},
		{"the source was the next life", resets, faults{source}, leftAsHeir, nil},
		{"or the other worker", resets, faults{source}, append(moved(heir, sibling, 2*second, ""), moved(sibling, stranger, flip, "")...), nil},
	} {
		if got := judge(test.fateAt, test.faults, slices.Concat(arrived, test.history)); !slices.Equal(got, test.want) {
			t.Errorf("%s: found %v, and not %v", test.name, got, test.want)
		}
	}
}

func TestAnHeirThatSentNothingIsOnThePathIfAMoveNamesIt(t *testing.T) {
	type kinds = []Kind
	const flip = 16 * second
	// The packets from `inherited` on wait at the heir, and are refused by the worker that it gives the slot to.
	waitFrom := func(inherited instant) func(instant) fate {
		return func(t instant) fate {
			if t < inherited {
				return dies(inherited)(t)
			}
			return fate{record.Refused, stranger, max(0, flip-t) + ms}
		}
	}
	deaf := func(instance string) record.Fault {
		return record.Fault{Begin: start + 14*second, End: start + 20*second, Kind: record.OneWay, Nodes: []string{"switch-0"}, Others: []string{instance}}
	}
	slowLater := func(t instant) fate {
		if t == 18*second {
			return fate{record.Refused, stranger, 80 * ms}
		}
		return waitFrom(14 * second)(t)
	}
	given := moved(heir, stranger, flip, "")
	for _, test := range []struct {
		name    string
		fateAt  func(instant) fate
		cut     record.Fault
		history []record.Note
		broken  bool
	}{
		{"it was cut off as it inherited", waitFrom(14 * second), deaf("instance-2"), given, false},
		{"the flip was logged after the first packet", waitFrom(14 * second), deaf("instance-2"), moved(heir, stranger, flip+20*ms, ""), false},
		{"no move names it", waitFrom(14 * second), deaf("instance-2"), nil, true},
		{"another instance was cut off", waitFrom(14 * second), deaf("instance-3"), given, true},
		{"it had the slot only later", waitFrom(14 * second), deaf("instance-2"), append(moved(stranger, heir, 22*second, ""), moved(heir, stranger, 23*second, "")...), true},
		{"it came late, so packets went unanswered", waitFrom(15500 * ms), deaf("instance-2"), given, true},
		{"it is off the path once it has given the slot away", slowLater, deaf("instance-2"), given, true},
	} {
		var want kinds
		if test.broken {
			want = kinds{LateHeir}
		}
		if got := judge(test.fateAt, []record.Fault{killed(10*second, "instance-0"), test.cut}, test.history); !slices.Equal(got, want) {
			t.Errorf("%s: found %v, and not %v", test.name, got, want)
		}
	}
}

func TestAQuietSlotDiesInItsWaitForAnHeirAndInNoOtherSilence(t *testing.T) {
	type kinds = []Kind
	// A step is one packet of a flow. The slot is idle between steps.
	type step struct {
		at   instant
		flow uint32
		fate fate
	}
	// Instance 0 is frozen from 10 s to 12.25 s. It serves flow 0 once more, which is then reset if there is an heir.
	served := []step{{9900 * ms, 0, passes(0)}, {12300 * ms, 0, passes(0)}}
	inherits := func(worker int) []step {
		return []step{{13 * second, 0, refuses(worker)}, {13050 * ms, 1, passes(worker)}}
	}
	then := func(steps []step, more ...step) []step { return slices.Concat(steps, more) }
	leaves := func(source int) []record.Note { return moved(source, stranger, 14*second, "") }
	returns := slices.Concat(moved(heir, sibling, 13100*ms, ""), leaves(sibling))
	returned := then(inherits(heir), step{13150 * ms, 1, passes(sibling)})
	for _, test := range []struct {
		name    string
		steps   []step
		history []record.Note
		want    kinds
	}{
		{"it comes back to the instance, and leaves while idle", then(returned, step{14500 * ms, 1, passes(stranger)}), returns, nil},
		{"that move may end no flow", then(returned, step{14500 * ms, 1, refuses(stranger)}), returns, kinds{WronglyReset}},
		{"nor may the instance, once it is back", then(returned, step{13500 * ms, 1, refuses(sibling)}), returns, kinds{WronglyReset}},
		{"the heir keeps its own flow", then(inherits(heir), step{14500 * ms, 1, passes(heir)}), nil, nil},
		{"it resets it after an idle moment", then(inherits(heir), step{14500 * ms, 1, refuses(heir)}), nil, kinds{WronglyReset}},
		{"the next life is the heir", then(inherits(0), step{14500 * ms, 1, passes(0)}), nil, nil},
		{"and resets its own flow", then(inherits(0), step{14500 * ms, 1, refuses(0)}), nil, kinds{WronglyReset}},
		{"the other worker is the heir, and gives it away", then(inherits(sibling), step{14500 * ms, 1, passes(stranger)}), leaves(sibling), nil},
		{"the owner is idle again before its fence", then([]step{{12600 * ms, 0, passes(0)}}, inherits(heir)...), nil, nil},
		{"the owner lives, and gives it away", []step{{14500 * ms, 0, passes(stranger)}}, leaves(0), nil},
		{"so its silences end no flow", []step{{9950 * ms, 1, passes(0)}, {14500 * ms, 1, refuses(stranger)}}, leaves(0), kinds{WronglyReset}},
		{"nor is a reset of its own an heir's", then(inherits(0), step{14500 * ms, 1, passes(stranger)}), leaves(0), kinds{WronglyReset}},
		{"it gives it away by way of the other worker", []step{{9950 * ms, 1, passes(0)}, {13150 * ms, 0, passes(sibling)}, {14500 * ms, 1, refuses(stranger)}},
			slices.Concat(moved(0, sibling, 13100*ms, ""), leaves(sibling)), kinds{WronglyReset}},
		{"a slot that no heir had excuses no loss", then(inherits(0), step{11 * second, 0, fate{}}, step{14500 * ms, 1, passes(stranger)}),
			leaves(0), kinds{Lost, WronglyReset}},
		{"and no second owner", []step{{12800 * ms, 0, refuses(heir)}, {13150 * ms, 1, passes(sibling)}, {14500 * ms, 1, passes(stranger)}},
			slices.Concat(moved(0, sibling, 13100*ms, ""), leaves(sibling)), kinds{TwoOwners, WronglyReset}},
	} {
		c := newChecker(tested, []record.Fault{fault(record.Freeze, 2250*ms, "instance-0")}, Options{})
		steps := then(served, test.steps...)
		slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
		// From the last step on, a third flow keeps the slot busy.
		for last := steps[len(steps)-1]; last.at < 16*second; last.at += 50 * ms {
			steps = append(steps, step{last.at + ms, 2, passes(last.fate.worker)})
		}
		for number, s := range steps {
			for int(s.flow) >= len(c.flows) {
				c.take(record.Event{What: record.Opened, Protocol: plan.TCP, Side: plan.Outside, Source: testedFlow, Destination: plan.VIP})
			}
			c.take(record.Event{What: record.Sent, At: start + s.at, Flow: s.flow, Flags: record.ACK})
			e := outcome(uint32(number), s.at, s.fate)
			if e.Flow = s.flow; s.fate != (fate{}) {
				c.take(e)
			}
		}
		c.checkPackets(slices.Concat(moved(heir, sibling, second, ""), moved(sibling, 0, 2*second, ""), test.history))
		if got := slices.Sorted(maps.Keys(c.report.Broken)); !slices.Equal(got, test.want) {
			t.Errorf("%s: found %v, and not %v", test.name, got, test.want)
		}
	}
}
