package local

import (
	"math/rand/v2"
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// drawAtRelease draws an episode that chance seldom does: both parties of a move fail before the log knows of the release.
// That takes a millisecond or two, so the leader is mostly killed first, which leaves the move open until an election.
func drawAtRelease(random *rand.Rand, s scene) (blows []blow) {
	release := between(random, 0, 4)
	leaderless := random.IntN(4) > 0
	if leaderless {
		blows = append(blows, blow{kind: record.Kill, nodes: s.one(plan.Coordinator, s.leader), after: release, lasts: between(random, 30, 900), disk: kept})
	}
	for _, party := range slices.CompactFunc([][]plan.Node{s.source(), s.destination()}, slices.Equal) {
		b := blow{kind: pick(random, record.Kill, record.Kill, record.Freeze, record.Partition, record.OneWay), nodes: party,
			after: release, lasts: pick(random, between(random, 300, 3000), between(random, 3000, 9000)), lossPercent: 100, disk: kept}
		if leaderless {
			b.after += pick(random, between(random, 0, 5), between(random, 20, 500))
		}
		if b.kind == record.Partition || b.kind == record.OneWay {
			coordinators := s.plan.All(plan.Coordinator)
			b.others = slices.DeleteFunc(pick(random, coordinators, coordinators, slices.Clone(s.plan.Nodes)), func(node plan.Node) bool { return node == party[0] })
		}
		if b.kind == record.OneWay && random.IntN(2) == 0 {
			b.nodes, b.others = b.others, b.nodes
		}
		blows = append(blows, b)
	}
	return blows
}

// drawAtLeader has a leader lose its place without knowing it, while the readers keep asking it.
func drawAtLeader(random *rand.Rand, s scene) []blow {
	b := blow{kind: pick(random, record.Freeze, record.Freeze, record.Freeze, record.Partition), nodes: s.one(plan.Coordinator, s.leader),
		after: between(random, 0, 10), lasts: pick(random, between(random, 800, 1400), between(random, 1400, 3000)), lossPercent: 100, disk: kept}
	if b.kind == record.Partition {
		b.others = s.plan.All(plan.Log)
	}
	return []blow{b}
}

// drawAtRings kills or freezes one end of a ring or both, while their neighbours carry on. A ring spills once its worker
// has read nothing for 250 ms, so many blows last for about that long.
func drawAtRings(random *rand.Rand, s scene) (blows []blow) {
	instance, aSwitch := pick(random, s.source(), s.destination()), s.one(plan.Switch, random.IntN(plan.Switches))
	for _, end := range pick(random, [][]plan.Node{instance}, [][]plan.Node{aSwitch}, [][]plan.Node{instance, aSwitch}) {
		blows = append(blows, blow{kind: pick(random, record.Kill, record.Freeze, record.Freeze), nodes: end, disk: kept,
			after: pick(random, between(random, 0, 10), between(random, 0, 400)),
			lasts: pick(random, between(random, 200, 300), between(random, 30, 1200), between(random, 1500, 4000))})
	}
	return blows
}
