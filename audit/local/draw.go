package local

import (
	"math/rand/v2"
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

type disk string

const (
	kept  disk = "kept"
	old   disk = "old"
	empty disk = "empty"
)

// A blow is a fault that is yet to be dealt.
type blow struct {
	kind          record.FaultKind
	nodes, others []plan.Node
	after, lasts  time.Duration
	lossPercent   int
	// disk is that of the first node, if it is a member of the log. Others keep theirs.
	disk disk
}

// strikesProcesses is false for a blow at links.
func (b blow) strikesProcesses() bool { return b.others == nil }

// A scene is what the blows of one episode are aimed at.
type scene struct {
	plan *plan.Plan
	// move was open a moment ago, unless the tier had none to show.
	move   tier.Move
	leader int
}

func (s scene) one(kind plan.Kind, id int) []plan.Node { return []plan.Node{s.plan.All(kind)[id]} }

func (s scene) source() []plan.Node { return s.one(plan.Instance, s.move.Source.Instance()) }

func (s scene) destination() []plan.Node { return s.one(plan.Instance, s.move.Destination.Instance()) }

// drawEpisode draws up to three overlapping blows. It draws as many numbers whatever the scene, so a seed repeats.
func drawEpisode(random *rand.Rand, s scene) (blows []blow) {
	var struck []plan.Node
	diskSpoiled := false
	for index := range [...]int{1, 1, 2, 2, 3}[random.IntN(5)] {
		b := drawBlow(random, s)
		if late := between(random, 0, 2500); random.IntN(2) == 0 && index > 0 {
			b.after += late
		}
		if b.kind == record.Kill || b.kind == record.Freeze {
			b.nodes = slices.DeleteFunc(b.nodes, func(node plan.Node) bool { return slices.Contains(struck, node) })
			struck = append(struck, b.nodes...)
		}
		if len(b.nodes) == 0 {
			continue
		}
		// Nothing is promised once two disks are spoiled.
		if b.kind != record.Kill || b.nodes[0].Kind != plan.Log || diskSpoiled {
			b.disk = kept
		}
		diskSpoiled = diskSpoiled || b.disk != kept
		blows = append(blows, b)
	}
	return blows
}

// prolong has the blows of one episode in six outlast a UDP flow's timeout and four leases, which are both 8 s.
func prolong(random *rand.Rand, blows []blow) {
	if random.IntN(6) == 0 {
		for i := range blows {
			blows[i].lasts = between(random, 9000, 16000)
		}
	}
}

// drawLeaver adds a SIGTERM to one episode in three. It excuses nothing, so it can take nothing from the other blows.
func drawLeaver(random *rand.Rand, s scene, others []blow) []blow {
	b := blow{
		kind:  record.Term,
		nodes: pick(random, s.source(), s.destination(), s.one(plan.Instance, random.IntN(plan.Instances))),
		after: pick(random, 0, between(random, 0, 2500)),
		lasts: pick(random, 0, between(random, 0, 1500)),
		disk:  kept,
	}
	if random.IntN(3) > 0 || b.clashes(others) {
		return nil
	}
	return []blow{b}
}

// drawLeavingSwitch does the same to a switch. It comes a little late, so that it often has packets for a struck instance.
func drawLeavingSwitch(random *rand.Rand, s scene, others []blow) []blow {
	b := blow{
		kind:  record.Term,
		nodes: s.one(plan.Switch, random.IntN(plan.Switches)),
		after: pick(random, between(random, 0, 300), between(random, 0, 2500)),
		lasts: pick(random, 0, between(random, 0, 1500)),
		disk:  kept,
	}
	if random.IntN(3) > 0 || b.clashes(others) {
		return nil
	}
	return []blow{b}
}

// clashes says that another blow kills or freezes the same node.
func (b blow) clashes(others []blow) bool {
	return slices.ContainsFunc(others, func(other blow) bool {
		return (other.kind == record.Kill || other.kind == record.Freeze) && slices.Contains(other.nodes, b.nodes[0])
	})
}

func drawBlow(random *rand.Rand, s scene) blow {
	b := blow{
		kind: pick(random, record.Kill, record.Kill, record.Kill, record.Freeze, record.Freeze,
			record.Partition, record.Partition, record.OneWay, record.OneWay, record.Loss),
		nodes: drawTarget(random, s),
		after: pick(random, 0, between(random, 0, 10)),
		// Well inside a lease, about as long as one, or long enough for heirs.
		lasts:       pick(random, between(random, 30, 900), between(random, 1500, 3000), between(random, 3000, 7000)),
		lossPercent: pick(random, 1, 5, 20),
		disk:        pick(random, kept, old, empty),
	}
	all, some := s.plan.Nodes, drawTarget(random, s)
	b.others = slices.DeleteFunc(slices.Clone(pick(random, all, all, some, s.plan.All(plan.Coordinator), s.plan.All(plan.Switch))),
		func(node plan.Node) bool { return slices.Contains(b.nodes, node) })
	if len(b.others) == 0 {
		b.others = s.plan.All(plan.Instance)
	}
	if turned := random.IntN(2) == 0; turned && b.kind == record.OneWay {
		b.nodes, b.others = b.others, b.nodes
	}
	if b.kind != record.Loss {
		b.lossPercent = 100
	}
	if b.kind == record.Kill || b.kind == record.Freeze {
		b.others = nil
	}
	return b
}

func drawTarget(random *rand.Rand, s scene) []plan.Node {
	shuffled := func(kind plan.Kind) []plan.Node {
		nodes := s.plan.All(kind)
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return nodes
	}
	source, destination, leader := s.source(), s.destination(), s.one(plan.Coordinator, s.leader)
	return pick(random, source, source, destination, destination, shuffled(plan.Instance)[:1],
		leader, leader, shuffled(plan.Coordinator)[:1], shuffled(plan.Coordinator),
		shuffled(plan.Log)[:1], shuffled(plan.Log)[:1], shuffled(plan.Log)[:2], shuffled(plan.Log),
		shuffled(plan.Switch)[:1], shuffled(plan.Switch)[:1], shuffled(plan.Switch)[:2])
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, leastMs, mostMs float64) time.Duration {
	return time.Duration((leastMs + random.Float64()*(mostMs-leastMs)) * float64(time.Millisecond))
}
