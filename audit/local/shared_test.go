package local

import (
	"math/rand/v2"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/tier"
)

func TestACutPartsWholeHostsAndNeverTheNodesOfOne(t *testing.T) {
	p := newPlan(1)
	random := p.Random("faults")
	party := func() tier.Party { return tier.Party{Worker: random.IntN(plan.Instances) * plan.WorkerStride} }
	for range 20_000 {
		shared := sharedHosts(1 + random.IntN(3))
		s := scene{p, tier.Move{Source: party(), Destination: party()}, random.IntN(plan.Coordinators)}
		for _, b := range shared.cutWhole(p, pick[func(*rand.Rand, scene) []blow](random, drawEpisode, drawAtRelease)(random, s)) {
			if b.strikesProcesses() {
				continue
			}
			near, far := len(shared.widen(p, b.nodes)), len(shared.widen(p, b.others))
			both := len(shared.widen(p, append(b.nodes, b.others...)))
			if near == 0 || far == 0 || near != len(b.nodes) || far != len(b.others) || both != near+far {
				t.Fatalf("on %d hosts, %+v is no cut between hosts", shared, b)
			}
		}
	}
}
