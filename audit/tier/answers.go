package tier

import (
	"net/netip"
	"slices"

	"ferry/audit/plan"
)

// A Reading is what one answer shows of how far the log has got.
type Reading struct {
	Coordinator int
	Path        string
	// Marks only ever rise.
	Marks map[string]uint64 `json:",omitempty"`
	// Weights are those of the configuration, as in plan.Settings.
	Weights []int `json:",omitempty"`
	// Down are the backends that fail their health checks.
	Down []netip.AddrPort `json:",omitempty"`
}

// Paths are the reads that Read knows.
var Paths = []string{"/v1/status", "/v1/history", "/v1/slots", "/v1/config"}

// answer has the fields that matter of the answers to all the Paths.
type answer struct {
	Term, Version uint64
	Operation     Operation
	Down          []netip.AddrPort
	History
	VIPs []struct {
		Backends []struct {
			Address netip.AddrPort
			Weight  int
		}
	}
}

// stage rises when an operation begins, and when it ends.
func (o Operation) stage() uint64 {
	if o.Outcome == "" {
		return 2 * o.ID
	}
	return 2*o.ID + 1
}

// Read asks one coordinator, and no other.
func (a *API) Read(coordinator int, path string) (Reading, error) {
	var said answer
	a.current = coordinator
	err := a.get(path, &said)
	r := Reading{Coordinator: coordinator, Path: path, Down: said.Down}
	switch path {
	case "/v1/status":
		r.Marks = map[string]uint64{"term": said.Term, "version": said.Version, "operation's stage": said.Operation.stage()}
	case "/v1/slots":
		r.Marks = map[string]uint64{"version": said.Version}
	case "/v1/history":
		var stage, epoch uint64
		for _, operation := range said.Operations {
			stage = max(stage, operation.stage())
		}
		for _, move := range said.Moves {
			epoch = max(epoch, move.Of.Epoch)
		}
		r.Marks = map[string]uint64{"operation's stage": stage, "closed epoch": epoch}
	case "/v1/config":
		r.Weights = make([]int, len(plan.VIPBackends))
		for _, vip := range said.VIPs {
			for _, backend := range vip.Backends {
				if position := slices.Index(plan.VIPBackends, backend.Address); position >= 0 {
					r.Weights[position] = backend.Weight
				}
			}
		}
	}
	return r, err
}
