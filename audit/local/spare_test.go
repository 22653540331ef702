package local

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

func TestSparingEndsNoFirstNodesLifeAndTakesNoBlowAway(t *testing.T) {
	p := newPlan(1)
	random, first := p.Random("faults"), p.All(plan.Instance)[:1]
	party := func() tier.Party { return tier.Party{Worker: random.IntN(plan.Instances) * plan.WorkerStride} }
	for range 20_000 {
		s := scene{p, tier.Move{Epoch: random.Uint64(), Source: party(), Destination: party()}, random.IntN(plan.Coordinators)}
		drawn := pick[func(*rand.Rand, scene) []blow](random, drawEpisode, drawAtRelease)(random, s)
		drawn = append(drawn, drawLeaver(random, s, drawn)...)
		dealt := s.spare(drawn)

		var struck []plan.Node
		for _, b := range dealt {
			ends := b.kind == record.Kill || b.kind == record.Term
			for _, node := range b.nodes {
				if ends && node.ID == 0 || b.others == nil && slices.Contains(struck, node) {
					t.Fatalf("%s is struck in %+v", node.Name(), dealt)
				} else if b.others == nil {
					struck = append(struck, node)
				}
			}
			isolated := slices.Equal(b.nodes, first) && len(b.others) == plan.NodeCount-1 || slices.Equal(b.others, first) && len(b.nodes) == plan.NodeCount-1
			if b.lasts > harmless && b.kind != record.Loss && (isolated || b.others == nil && slices.Equal(b.nodes, first)) {
				t.Fatalf("the first instance may be fenced by %+v", b)
			}
		}
		for _, b := range drawn {
			alike := func(other blow) bool {
				return other.kind == b.kind && other.after == b.after && other.lasts == b.lasts && other.disk == b.disk && other.nodes[0].Kind == b.nodes[0].Kind
			}
			unstruck := func(node plan.Node) bool { return !slices.Contains(struck, node) }
			if !slices.ContainsFunc(dealt, alike) && (b.nodes[0].Kind == plan.Instance || slices.ContainsFunc(p.All(b.nodes[0].Kind), unstruck)) {
				t.Fatalf("%+v is missing from %+v, though a stand-in was free", b, dealt)
			}
		}
	}
}
