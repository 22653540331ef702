package plan

import (
	"math/rand/v2"
	"net/netip"
	"slices"
)

// Settings are the part of the configuration that changes during a run.
type Settings struct {
	// InUse has an entry for each address of Pool that has been added. The others of those are retired.
	InUse []bool
	// Weights has an entry for each of VIPBackends. One of weight 0 is retired.
	Weights []int
}

func (p *Plan) FirstSettings() Settings {
	return Settings{InUse: []bool{true, true}, Weights: make([]int, len(VIPBackends))}.Reweighed(p.Random("weights"))
}

// Allows says whether a new flow may get this backend, or this public address.
func (s Settings) Allows(mapping netip.AddrPort) bool {
	if backend := slices.Index(VIPBackends, mapping); backend >= 0 {
		return s.Weights[backend] > 0
	}
	position := slices.Index(Pool[:len(s.InUse)], mapping.Addr())
	return position >= 0 && s.InUse[position]
}

// Reweighed has every backend in use. With other weights, a flow whose state was lost would come to another backend.
func (s Settings) Reweighed(random *rand.Rand) Settings {
	s.Weights = slices.Clone(s.Weights)
	for backend := range s.Weights {
		s.Weights[backend] = 1 + random.IntN(9)
	}
	return s
}

// Exchanged retires some backends and addresses, puts others back to use, and now and then adds an address.
func (s Settings) Exchanged(random *rand.Rand) Settings {
	s = s.Reweighed(random)
	for _, backend := range random.Perm(len(s.Weights))[:random.IntN(len(s.Weights))] {
		s.Weights[backend] = 0
	}
	// Mostly the first two addresses, so that their ports are soon used again.
	s.InUse = make([]bool, len(s.InUse))
	s.InUse[random.IntN(2)], s.InUse[random.IntN(len(s.InUse))] = true, true
	if len(s.InUse) < len(Pool) && random.IntN(8) == 0 {
		s.InUse = append(s.InUse, true)
	}
	return s
}
