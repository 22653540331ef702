package local

import (
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// No instance is fenced for a freeze or a cut this short.
const harmless = 900 * time.Millisecond

// spare keeps the first node of each kind alive and unfenced, so that its life is long enough to show growth. A blow that
// could end that life falls on a stand-in, as it was drawn, and the spared node gets the nearest blow that cannot.
func (s scene) spare(drawn []blow) (blows []blow) {
	var struck []plan.Node
	for _, b := range drawn {
		if b.strikesProcesses() {
			struck = append(struck, b.nodes...)
		}
	}
	for _, b := range drawn {
		spared, found := b.endangered()
		if !found {
			blows = append(blows, b)
			continue
		}
		if b.kind != record.Term {
			blows = append(blows, b.softened(spared))
		}
		if standIn, found := s.standIn(spared, struck); found {
			b.nodes, b.others = exchanged(b.nodes, spared, standIn), exchanged(b.others, spared, standIn)
		} else {
			b.nodes = slices.DeleteFunc(slices.Clone(b.nodes), func(node plan.Node) bool { return node == spared })
		}
		if b.strikesProcesses() {
			struck = append(struck, b.nodes...)
		}
		if len(b.nodes) > 0 {
			blows = append(blows, b)
		}
	}
	return blows
}

// endangered is the spared node, if any, that the blow could kill or get fenced.
func (b blow) endangered() (spared plan.Node, found bool) {
	if index := slices.IndexFunc(b.nodes, func(node plan.Node) bool { return node.ID == 0 }); index >= 0 && (b.kind == record.Kill || b.kind == record.Term) {
		return b.nodes[index], true
	}
	if b.kind == record.Loss || b.lasts <= harmless {
		return spared, false
	}
	renews := func(node plan.Node) bool { return node.Kind == plan.Coordinator || node.Kind == plan.Switch }
	for _, sides := range [][2][]plan.Node{{b.nodes, b.others}, {b.others, b.nodes}} {
		near, far := sides[0], sides[1]
		if len(near) == 1 && near[0].Kind == plan.Instance && near[0].ID == 0 && (b.kind == record.Freeze || slices.ContainsFunc(far, renews)) {
			return near[0], true
		}
	}
	return spared, false
}

func (b blow) softened(spared plan.Node) blow {
	if b.kind == record.Kill {
		b.kind, b.nodes, b.disk = record.Freeze, []plan.Node{spared}, kept
	}
	if spared.Kind == plan.Instance {
		b.lasts = min(b.lasts, harmless)
	}
	return b
}

// standIn is the move's other party if it can be. It draws nothing, so a seed still repeats.
func (s scene) standIn(spared plan.Node, struck []plan.Node) (plan.Node, bool) {
	others := s.plan.All(spared.Kind)[1:]
	for _, node := range slices.Concat(s.source(), s.destination(), others[s.move.Epoch%uint64(len(others)):], others) {
		if slices.Contains(others, node) && !slices.Contains(struck, node) {
			return node, true
		}
	}
	return plan.Node{}, false
}

func exchanged(nodes []plan.Node, a, b plan.Node) []plan.Node {
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		if node == a {
			nodes[i] = b
		} else if node == b {
			nodes[i] = a
		}
	}
	return nodes
}
