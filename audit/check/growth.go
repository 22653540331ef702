package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

const (
	// JudgedLife is the least that is judged. In a shorter life, buffers may not have met their worst moment yet.
	JudgedLife = 10 * time.Minute
	// A run this long proves too little unless it judges a life of every kind of node.
	longRun = 25 * time.Minute
	// Growth is a rise by more than this, from the middle third of a life to the last.
	growthPercent     = 10
	growthKiB         = 2048
	growthDescriptors = 3
)

// A life is the samples of one process, or of a part of its time.
type life []record.Note

func (l life) length() time.Duration {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Begin - l[0].Begin
}

// checkGrowth judges each process as a whole, for what leaks at every fence. It also judges an instance from one fence to
// the next, and only that counts as a life of its kind: a fence "drops everything", and could drop a leak with it.
func (c *checker) checkGrowth(notes []record.Note) {
	processes, joins, judged := findProcesses(notes), findJoins(notes), map[plan.Kind]bool{}
	for _, node := range c.plan.Nodes {
		var longest life
		for _, process := range processes[node.Name()] {
			unfenced := process.cutAt(joins[node.Name()])
			if len(unfenced) > 1 {
				c.judgeLife(process)
			}
			for _, part := range unfenced {
				c.judgeLife(part)
				if part.length() > longest.length() {
					longest = part
				}
			}
		}
		if longest.length() >= JudgedLife {
			judged[node.Kind] = true
			c.report.usage = append(c.report.usage, longest.String())
		}
	}
	for _, kind := range []plan.Kind{plan.Instance, plan.Switch, plan.Coordinator, plan.Log} {
		if judged[kind] {
			continue
		}
		lack := fmt.Sprintf("no %s had a life of %s, so their growth is not judged", kind, JudgedLife)
		c.report.usage = append(c.report.usage, lack)
		if c.report.run.length() >= longRun {
			c.report.lacks = append(c.report.lacks, lack)
		}
	}
}

func findProcesses(notes []record.Note) map[string]map[instant]life {
	processes := map[string]map[instant]life{}
	for _, note := range notes {
		if usage := note.Usage; usage != nil {
			if processes[usage.Node] == nil {
				processes[usage.Node] = map[instant]life{}
			}
			processes[usage.Node][usage.Born] = append(processes[usage.Node][usage.Born], note)
		}
	}
	return processes
}

// firstMoves is when each life of a worker was first seen in a move.
func firstMoves(notes []record.Note) map[tier.Party]instant {
	first := map[tier.Party]instant{}
	for _, note := range notes {
		if move := note.Move; move != nil {
			for _, party := range []tier.Party{move.Of.Source, move.Of.Destination} {
				first[party] = min(cmp.Or(first[party], forever), fromMicroseconds(move.ClosedUnixUs))
			}
		}
	}
	return first
}

// findJoins is when each instance was seen with a new life of a worker, as it is after a fence.
func findJoins(notes []record.Note) map[string][]instant {
	first, joins := firstMoves(notes), map[string][]instant{}
	for _, party := range slices.SortedFunc(maps.Keys(first), func(a, b tier.Party) int { return cmp.Compare(first[a], first[b]) }) {
		name := plan.Name(plan.Instance, party.Instance())
		joins[name] = append(joins[name], first[party])
	}
	return joins
}

func (l life) cutAt(times []instant) (parts []life) {
	for _, t := range times {
		if before := sort.Search(len(l), func(i int) bool { return l[i].Begin >= t }); before > 0 && before < len(l) {
			parts, l = append(parts, l[:before]), l[before:]
		}
	}
	return append(parts, l)
}

func (c *checker) judgeLife(l life) {
	if l.length() < JudgedLife {
		return
	}
	before, after := l.thirds()
	if after.ResidentKiB-before.ResidentKiB > max(growthKiB, before.ResidentKiB*growthPercent/100) || after.Descriptors-before.Descriptors > growthDescriptors {
		c.report.add(Grew, l[len(l)-1].Begin, "%s", l)
	}
}

func (l life) String() string {
	before, after := l.thirds()
	return fmt.Sprintf("%s, over %s: %d to %d KiB, %d to %d descriptors", l[0].Usage.Node, l.length().Round(time.Second),
		before.ResidentKiB, after.ResidentKiB, before.Descriptors, after.Descriptors)
}

func (l life) thirds() (middle, last record.Usage) {
	third := len(l) / 3
	return medians(l[third : 2*third+1]), medians(l[2*third:])
}

func medians(samples life) record.Usage {
	var resident, descriptors []int
	for _, sample := range samples {
		resident, descriptors = append(resident, sample.Usage.ResidentKiB), append(descriptors, sample.Usage.Descriptors)
	}
	slices.Sort(resident)
	slices.Sort(descriptors)
	return record.Usage{ResidentKiB: resident[len(samples)/2], Descriptors: descriptors[len(samples)/2]}
}
