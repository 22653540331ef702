package check

import (
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

func TestNoAnswerGoesBackInTime(t *testing.T) {
	version := func(mark uint64) tier.Reading { return tier.Reading{Marks: map[string]uint64{"version": mark}} }
	newer, changed := version(8), plan.Settings{Weights: []int{0, 1, 2, 3}}
	// Both were asked for at 10 s, and answered at 12 s.
	before := []record.Note{
		{Begin: 10 * second, End: 12 * second, Reading: &newer},
		{Begin: 10 * second, End: 12 * second, Command: &record.Command{Settings: &changed}},
	}
	first := plan.New(1, plan.Pool[0], plan.Pool).FirstSettings()
	for _, test := range []struct {
		name    string
		asked   instant
		reading tier.Reading
		stale   bool
	}{
		{"the same version", 13 * second, version(8), false},
		{"an older one", 13 * second, version(7), true},
		{"which was asked for before the newer was told", 11 * second, version(7), false},
		{"the new weights", 13 * second, tier.Reading{Weights: changed.Weights}, false},
		{"the old ones", 13 * second, tier.Reading{Weights: first.Weights}, true},
		{"while they were being changed", 11 * second, tier.Reading{Weights: first.Weights}, false},
	} {
		s := newScript(plan.TCP)
		s.checkReadings(append(before, record.Note{Begin: test.asked, End: 20 * second, Reading: &test.reading}))
		if stale := s.report.Broken[Stale] > 0; stale != test.stale {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}
