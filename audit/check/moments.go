package check

import (
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A moment is the faults that are in force at some time.
type moment []record.Fault

func (m moment) has(kind record.FaultKind, node string) bool {
	return slices.ContainsFunc(m, func(f record.Fault) bool { return f.Kind == kind && slices.Contains(f.Nodes, node) })
}

func (m moment) down(node string) bool { return m.has(record.Kill, node) || m.has(record.Freeze, node) }

// link says whether a fault of one of the kinds is between two nodes, in either direction.
func (m moment) link(a, b string, kinds ...record.FaultKind) bool {
	return slices.ContainsFunc(m, func(f record.Fault) bool {
		joins := func(a, b string) bool { return slices.Contains(f.Nodes, a) && slices.Contains(f.Others, b) }
		return a != b && slices.Contains(kinds, f.Kind) && (joins(a, b) || joins(b, a))
	})
}

func (m moment) cut(a, b string) bool { return m.link(a, b, record.Partition, record.OneWay) }

func (m moment) harmed(a, b string) bool { return m.cut(a, b) || m.link(a, b, record.Loss) }

func (m moment) misses(a, b string) bool { return m.down(a) || m.down(b) || m.harmed(a, b) }

func (m moment) reaches(a, b string) bool { return !m.misses(a, b) }

// partedFromACoordinator says that a node may be parted from the leader, since that may be any of them.
func (m moment) partedFromACoordinator(node string, parted func(m moment, a, b string) bool) bool {
	return some(plan.Coordinator, func(_ int, coordinator string) bool { return parted(m, node, coordinator) })
}

// some says whether something holds for any node of a kind.
func some(kind plan.Kind, holds func(id int, name string) bool) bool { return count(kind, holds) > 0 }

// most says whether it holds for a majority.
func most(kind plan.Kind, holds func(id int, name string) bool) bool {
	return 2*count(kind, holds) > kind.Count()
}

func count(kind plan.Kind, holds func(id int, name string) bool) (total int) {
	for id := range kind.Count() {
		if holds(id, plan.Name(kind, id)) {
			total++
		}
	}
	return total
}
