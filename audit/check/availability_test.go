package check

import (
	"slices"
	"testing"

	"ferry/audit/record"
)

func TestAFlowMayBeResetOnlyIfItsOwnerWasOutOfReachWhileOthersWereNot(t *testing.T) {
	type faults = []record.Fault
	owner := func(lasts instant) record.Fault { return fault(record.Freeze, lasts, "instance-0") }
	others := fault(record.Freeze, 3*second, "instance-1", "instance-2", "instance-3", "instance-4")
	for _, test := range []struct {
		name      string
		successor instant
		faults    faults
		allowed   bool
	}{
		{"it alone was out of reach", 13 * second, faults{owner(3 * second)}, true},
		{"all were", 13 * second, faults{owner(3 * second), others}, false},
		{"it was the last to return", 15 * second, faults{owner(5 * second), others}, false},
		{"it was still away after the grace", 23500 * ms, faults{owner(14 * second), others}, true},
		{"it died in the outage", 23500 * ms, faults{fault(record.Kill, 14*second, "instance-0"), others}, true},
	} {
		got := judge(dies(test.successor), test.faults, nil)
		if test.allowed && len(got) > 0 || !test.allowed && !slices.Contains(got, WronglyReset) {
			t.Errorf("%s: found %v", test.name, got)
		}
	}
}

func TestOnlyTheSilenceOfMoreThanARackPutsAFailoverOff(t *testing.T) {
	owner, others := fault(record.Kill, 14*second, "instance-0"), []string{"instance-1", "instance-3"}
	for silent, isLate := range map[int]bool{1: true, 2: false} {
		got := judge(dies(23500*ms), []record.Fault{owner, fault(record.Freeze, 3*second, others[:silent]...)}, nil)
		if slices.Contains(got, LateHeir) != isLate {
			t.Errorf("with %d others silent: found %v", silent, got)
		}
	}
}

func TestNeitherABlinkNorTheAuditsOwnOverflowPutsAFailoverOff(t *testing.T) {
	owner := fault(record.Kill, 14*second, "instance-0")
	blink := fault(record.Freeze, 200*ms, "instance-1", "instance-3")
	overflow := record.Note{Begin: start + 11*second, End: start + 11*second + 100*ms, Overflow: 1}
	for name, got := range map[string][]Kind{
		"blink":    judge(dies(19*second), []record.Fault{owner, blink}, nil),
		"overflow": judge(dies(19*second), []record.Fault{owner}, []record.Note{overflow}),
	} {
		if !slices.Contains(got, LateHeir) {
			t.Errorf("%s: found %v", name, got)
		}
	}
}
