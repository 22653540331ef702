package check

import (
	"slices"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// lived is the samples of one process, which uses so much more at each age.
func lived(node string, born, lasts time.Duration, extra func(age time.Duration) record.Usage) (notes []record.Note) {
	for age := time.Duration(0); age <= lasts; age += 2 * second {
		more := extra(age)
		usage := record.Usage{Node: node, Born: start + born, ResidentKiB: 15000 + more.ResidentKiB, Descriptors: 40 + more.Descriptors}
		notes = append(notes, record.Note{Begin: start + born + age, Usage: &usage})
	}
	return notes
}

func steady(time.Duration) record.Usage { return record.Usage{} }

// fenced has the second worker of instance 0 join again after every period.
func fenced(period time.Duration) (notes []record.Note) {
	for t := time.Duration(0); t < 30*time.Minute; t += period {
		move := tier.Move{Source: tier.Party{Worker: plan.WorkerStride}, Destination: tier.Party{Worker: sibling, Incarnation: uint64(t)}}
		notes = append(notes, record.Note{Move: &tier.PastMove{Of: move, ClosedUnixUs: (start + t).Microseconds()}})
	}
	return notes
}

func TestALongRunJudgesTheGrowthOfEveryKindOfNode(t *testing.T) {
	const minute, whole = time.Minute, 30 * time.Minute
	const pass, fail, tooLittle = 0, 1, 3
	instance := func(extra func(time.Duration) record.Usage) []record.Note {
		return lived("instance-0", 0, whole, extra)
	}
	memory := func(age time.Duration) record.Usage { return record.Usage{ResidentKiB: 5 * int(age/second)} }
	descriptors := func(age time.Duration) record.Usage { return record.Usage{Descriptors: int(age / minute)} }
	untilFenced := func(age time.Duration) record.Usage { return memory(2 * (age % (11 * minute))) }
	others := slices.Concat(lived("switch-1", 0, whole, steady), lived("coordinator-2", 0, whole, steady), lived("log-0", 0, whole, steady))
	restarted := slices.Concat(lived("instance-0", 0, 9*minute, steady), lived("instance-0", 10*minute, 9*minute, steady))
	for _, test := range []struct {
		name  string
		run   time.Duration
		notes []record.Note
		want  int
	}{
		{"nothing grows", whole, slices.Concat(others, instance(steady)), pass},
		{"memory leaks", whole, slices.Concat(others, instance(memory)), fail},
		{"descriptors leak", whole, slices.Concat(others, instance(descriptors)), fail},
		{"a leak outlasts fences", whole, slices.Concat(others, instance(memory), fenced(4*minute)), fail},
		{"a fence clears one", whole, slices.Concat(others, instance(untilFenced), fenced(11*minute)), fail},
		{"every instance was fenced too often", whole, slices.Concat(others, instance(steady), fenced(9*minute)), tooLittle},
		{"seldom enough", whole, slices.Concat(others, instance(steady), fenced(11*minute)), pass},
		{"every instance was killed too often", whole, slices.Concat(others, restarted), tooLittle},
		{"only an instance lived long", whole, instance(steady), tooLittle},
		{"a short run need judge none", 20 * minute, restarted, pass},
	} {
		c := newChecker(tested, nil, Options{})
		c.report.run = span{start, start + test.run}
		if c.checkGrowth(test.notes); c.report.ExitCode() != test.want {
			t.Errorf("%s: found %v, and lacks %v", test.name, c.report.Broken, c.report.lacks)
		}
	}
}
