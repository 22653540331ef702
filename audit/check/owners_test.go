package check

import (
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
