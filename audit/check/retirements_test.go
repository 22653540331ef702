package check

import (
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
)

func weigh(at instant, weights ...int) record.Note {
	return record.Note{Begin: start + at, End: start + at, Command: &record.Command{Words: []string{"config"}, Settings: &plan.Settings{Weights: weights}}}
}

func TestOnlyAnUnansweredSYNToARetiredBackendMayBeReset(t *testing.T) {
	outage := func(from, to instant, backend int) record.Note {
		return record.Note{Begin: start + from, End: start + to, Outage: plan.VIPBackends[backend]}
	}
	type notes = []record.Note
	for _, test := range []struct {
		name                       string
		notes                      notes
		checked, answered, allowed bool
	}{
		{"its backend serves", nil, false, false, false},
		{"it has weight 0", notes{weigh(10*second, 0, 1, 1)}, false, false, true},
		{"but had answered", notes{weigh(10*second, 0, 1, 1)}, false, true, false},
		{"another has", notes{weigh(10*second, 1, 0, 1)}, false, false, false},
		{"it has a weight again", notes{weigh(second, 0, 1, 1), weigh(2*second, 1, 1, 1)}, false, false, false},
		{"it refuses its checks", notes{outage(7*second, 17*second, 0)}, true, false, true},
		{"those of another VIP", notes{outage(7*second, 17*second, 0)}, false, false, false},
		{"another refuses them", notes{outage(7*second, 17*second, 1)}, true, false, false},
		{"it has long recovered", notes{outage(0, 5*second, 0)}, true, false, false},
	} {
		s := newScript(plan.TCP)
		s.send(9*second, record.Forth, record.SYN, passes(0), 0)
		if test.answered {
			s.send(9*second+second/2, record.Back, record.SYN|record.ACK, passes(0), 0)
		}
		if test.checked {
			s.flows[0].server = plan.CheckedVIP
		}
		s.send(11*second, record.Forth, record.SYN, refuses(0), 0)
		if s.checkPackets(test.notes); s.report.Broken[WronglyReset] == 0 != test.allowed {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestARetirementExcusesOneResetForEachSYNThatMetIt(t *testing.T) {
	for _, test := range []struct {
		name   string
		notes  []record.Note
		resets int
		wrong  bool
	}{
		{"the third SYN met it", []record.Note{weigh(3*second, 0, 1, 1)}, 1, false},
		{"and was reset twice", []record.Note{weigh(3*second, 0, 1, 1)}, 2, true},
		{"it began and ended between two SYNs", []record.Note{weigh(3*second, 0, 1, 1), weigh(4*second, 1, 1, 1)}, 1, true},
	} {
		s := newScript(plan.TCP)
		s.send(second, record.Forth, record.SYN, passes(0), 0)
		s.send(2*second, record.Forth, record.SYN, passes(0), 0)
		s.send(9*second, record.Forth, record.SYN, refuses(0), 0)
		s.checkPackets(test.notes)
		retired, excused := s.findRetirements(test.notes), true
		for range test.resets {
			excused = retired.stopsHandshake(s.refusals[0])
		}
		if excused == test.wrong {
			t.Errorf("%s: excused is %v", test.name, excused)
		}
	}
}
