package check

import (
	"slices"
	"testing"

	"ferry/audit/record"
)

func TestOnlyAnOperationThatGivesUpMayLeaveAMoveToFlip(t *testing.T) {
	cut := []record.Fault{cutFromCoordinators(8*second, "instance-0")}
	for _, test := range []struct {
		outcome, reason string
		faults          []record.Fault
		unasked         bool
	}{
		{"rolled_back", "no plan fits", cut, false},
		{"rolled_back", "no plan fits", nil, true},
		{"rolled_back", "cancelled", cut, true},
		{"complete", "", cut, true},
	} {
		history := moved(0, sibling, 19*second, "")
		ended := history[1].Operation
		ended.Outcome, ended.Reason, ended.EndedUnixUs = test.outcome, test.reason, (start + 12*second).Microseconds()
		if got := judge(staged(stage{10 * second, passes(sibling)}), test.faults, history); slices.Contains(got, MovedAfterEnd) != test.unasked {
			t.Errorf("%+v: found %v", test, got)
		}
	}
}

func TestACommandThatSucceedsHasReachedItsGoal(t *testing.T) {
	for _, test := range []struct {
		words  []string
		code   int
		moves  instant
		missed bool
	}{
		{[]string{"drain", "0"}, 0, 10 * second, false},
		{[]string{"drain", "0"}, 0, 11 * second, true},
		{[]string{"drain", "0"}, 1, 11 * second, false},
		{[]string{"scale", "1"}, 0, 10 * second, false},
		{[]string{"scale", "1"}, 0, 11 * second, true},
		{[]string{"scale", "2"}, 0, 11 * second, false},
	} {
		command := record.Note{Begin: start, End: start + 10*second, Command: &record.Command{Words: test.words, Code: test.code}}
		got := judge(staged(stage{test.moves, passes(stranger)}), nil, append(moved(0, stranger, test.moves, ""), command))
		if slices.Contains(got, GoalMissed) != test.missed {
			t.Errorf("%+v: found %v", test, got)
		}
	}
}

func TestOnlyACommandThatIsMeantBeginsAnOperation(t *testing.T) {
	for _, test := range []struct {
		words    []string
		code     int
		ended    instant
		unbidden bool
	}{
		{[]string{"scale", "2"}, 0, second, false},
		{[]string{"scale", "2", "--dry-run"}, 0, second, true},
		{[]string{"scale", "3"}, 0, second, true},
		{[]string{"scale", "2"}, 2, second, true},
		{[]string{"scale", "2"}, 0, -second, true},
		{[]string{"scale", "2"}, 3, -second, false},
	} {
		history := moved(0, stranger, 10*second, "")
		history[1].Operation.Goal = map[string]any{"scale": 2.0}
		command := record.Note{Begin: start - 2*second, End: start + test.ended, Command: &record.Command{Words: test.words, Code: test.code}}
		got := judge(staged(stage{10 * second, passes(stranger)}), nil, append(history, command))
		if slices.Contains(got, BegunUnasked) != test.unbidden {
			t.Errorf("%+v: found %v", test, got)
		}
	}
}
