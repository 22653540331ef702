package check

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

const second, start = time.Second, 1000 * time.Second

// A fate is what happens to a packet: an event from a worker, after a delay. The zero fate is a loss.
type fate struct {
	what   record.What
	worker int
	delay  time.Duration
}

func passes(worker int) fate { return fate{record.Arrived, worker, time.Millisecond} }

// dies has instance 0 fall silent at 10 s, and instance 2 reset its flow from `heir` on.
func dies(heir instant) func(instant) fate {
	return func(t instant) fate {
		if t < 10*second {
			return passes(0)
		} else if t < heir {
			return fate{}
		}
		return fate{record.Refused, 2 * plan.WorkerStride, time.Millisecond}
	}
}

// except has instance 0 pass every packet but that of 11 s.
func except(odd fate) func(instant) fate {
	return func(t instant) fate {
		if t == 11*second {
			return odd
		}
		return passes(0)
	}
}

func fault(kind record.FaultKind, lasts time.Duration, nodes ...string) record.Fault {
	return record.Fault{Begin: start + 10*second, End: start + 10*second + lasts, Kind: kind, Nodes: nodes}
}

// tested has the client, switch 0 and instances 0 and 2 each on a host of its own.
var tested, testedFlow = plan.New(1, plan.Pool[4], plan.Pool[:4]), netip.MustParseAddrPort("198.18.0.1:1024")

func outcome(number uint32, sent instant, f fate) record.Event {
	from := tested.All(plan.Instance)[instanceOf(f.worker)].Listen()
	return record.Event{What: f.what, At: start + sent + f.delay, Packet: number, Side: plan.Backends,
		Source: testedFlow, Destination: plan.VIPBackends[0], From: netip.AddrPortFrom(from.Addr(), from.Port()+uint16(f.worker%plan.WorkerStride))}
}

// follow records one flow, which sends through switch 0 every 50 ms.
func follow(fateAt func(instant) fate, faults []record.Fault) *checker {
	return followWith(Options{}, fateAt, faults)
}

func followWith(options Options, fateAt func(instant) fate, faults []record.Fault) *checker {
	c := newChecker(tested, faults, options)
	c.take(record.Event{What: record.Opened, Protocol: plan.TCP, Side: plan.Outside, Source: testedFlow, Destination: plan.VIP})
	for number := range uint32(500) {
		t := time.Duration(number) * 50 * time.Millisecond
		c.take(record.Event{What: record.Sent, At: start + t, Flags: record.ACK})
		if f := fateAt(t); f.what != 0 {
			c.take(outcome(number, t, f))
		}
	}
	return c
}

func judge(fateAt func(instant) fate, faults []record.Fault, notes []record.Note) []Kind {
	c := follow(fateAt, faults)
	c.checkPackets(notes)
	return slices.Sorted(maps.Keys(c.report.Broken))
}

func TestFaultsExcuseOnlyWhatTheDocumentsSay(t *testing.T) {
	type faults = []record.Fault
	type kinds = []Kind
	owner, slow := fault(record.Kill, 9*second, "instance-0"), fate{record.Arrived, 0, 80 * time.Millisecond}
	noCoordinators := fault(record.Kill, 4*second, "coordinator-0", "coordinator-1", "coordinator-2")
	leaves := fault(record.Term, 4*second, "instance-0")
	switchLeaves := fault(record.Term, 4*second, "switch-0")
	// No packet comes through this one.
	drained := fault(record.Term, 4*second, "switch-2")
	drained.Begin -= plan.DrainTimeout
	blink := fault(record.Freeze, 200*time.Millisecond, "switch-0")
	stall := []record.Note{{Begin: start + 11*second, End: start + 11*second + 60*time.Millisecond, Stall: true}}
	starved := func(node string, length time.Duration) []record.Note {
		return []record.Note{{Begin: start + 11*second, End: start + 11*second + length, Stall: true, Starved: node}}
	}
	for _, test := range []struct {
		name   string
		fateAt func(instant) fate
		faults faults
		notes  []record.Note
		want   kinds
	}{
		{"a dead owner's flow is reset", dies(14 * second), faults{owner}, nil, nil},
		{"another instance died", dies(14 * second), faults{fault(record.Kill, 9*second, "instance-1")}, nil, kinds{Lost, TwoOwners, WronglyReset}},
		{"a short freeze is no death", dies(14 * second), faults{fault(record.Freeze, second, "instance-0")}, nil, kinds{Lost, TwoOwners, WronglyReset}},
		{"a long freeze is", dies(14 * second), faults{fault(record.Freeze, 3*second, "instance-0")}, nil, nil},
		{"the heir is late", dies(16 * second), faults{owner}, nil, kinds{LateHeir}},
		{"time with no coordinator does not count", dies(18 * second), faults{owner, noCoordinators}, nil, nil},
		{"its switch was dead", except(fate{}), faults{fault(record.Kill, 2*second, "switch-0")}, nil, nil},
		{"another switch was dead", except(fate{}), faults{fault(record.Kill, 2*second, "switch-1")}, nil, kinds{Lost}},
		{"the coordinators excuse no loss", except(fate{}), faults{noCoordinators}, nil, kinds{Lost}},
		{"nor any delay", except(slow), faults{noCoordinators}, nil, kinds{Paused}},
		{"a frozen owner excuses a delay", except(slow), faults{fault(record.Freeze, second, "instance-0")}, nil, nil},
		{"SIGTERM is no death", dies(14 * second), faults{leaves}, nil, kinds{Lost, TwoOwners, WronglyReset}},
		{"it excuses no delay", except(slow), faults{leaves, noCoordinators}, nil, kinds{Paused}},
		{"but for a switch that was passed over, and has no new table", except(slow), faults{leaves, noCoordinators, blink}, nil, nil},
		{"which needs the SIGTERM", except(slow), faults{noCoordinators, blink}, nil, kinds{Paused}},
		{"and excuses no loss", except(fate{}), faults{leaves, noCoordinators, blink}, nil, kinds{Lost}},
		{"a switch's SIGTERM excuses no loss", except(fate{}), faults{switchLeaves, noCoordinators}, nil, kinds{Lost}},
		{"nor a delay", except(slow), faults{switchLeaves, noCoordinators}, nil, kinds{Paused}},
		{"nor a late heir", dies(16 * second), faults{owner, switchLeaves}, nil, kinds{LateHeir}},
		{"but with another dead, and no leader, a lease may lapse", except(slow), faults{drained, noCoordinators, fault(record.Kill, 4*second, "switch-1")}, nil, nil},
		{"though not while it drains", except(slow), faults{switchLeaves, noCoordinators, fault(record.Kill, 4*second, "switch-1")}, nil, kinds{Paused}},
		{"a stall is taken off a delay", except(slow), nil, stall, nil},
		{"but it excuses no loss", except(fate{}), nil, stall, kinds{Lost}},
		{"a starved owner excuses a delay", except(slow), nil, starved("instance-0", 60*time.Millisecond), nil},
		{"another starved instance does not", except(slow), nil, starved("instance-1", 60*time.Millisecond), kinds{Paused}},
		{"nor does it excuse a loss, however long", except(fate{}), nil, starved("instance-1", second), kinds{Lost}},
		{"or a late heir", dies(16 * second), faults{owner}, starved("instance-2", 3*second), kinds{LateHeir}},
	} {
		if got := judge(test.fateAt, test.faults, test.notes); !slices.Equal(got, test.want) {
			t.Errorf("%s: found %v, and not %v", test.name, got, test.want)
		}
	}
}

func TestAnHeirHasFiveSecondsFromWhenTheFaultHadSurelyBegun(t *testing.T) {
	for _, kind := range []record.FaultKind{record.Kill, record.Freeze} {
		for _, test := range []struct {
			slack, heirAfter time.Duration
			late             bool
		}{
			{0, 5050 * ms, false},
			{0, 5100 * ms, true},
			{300 * ms, 4850 * ms, false},
			{300 * ms, 5350 * ms, false},
			{300 * ms, 5400 * ms, true},
		} {
			// The flow's last unanswered packet is sent 50 ms before its first refusal.
			c := followWith(Options{Slack: test.slack}, dies(10*second+test.heirAfter), []record.Fault{fault(kind, 9*second, "instance-0")})
			c.checkPackets(nil)
			if found := c.report.Broken; test.late != (found[LateHeir] > 0) || !test.late && len(found) > 0 {
				t.Errorf("%s, %+v: found %v", kind, test, found)
			}
		}
	}
}
