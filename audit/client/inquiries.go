package client

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A Sample is a flow that was talking a moment ago.
type Sample struct {
	flow uint32
	// names are the ways to give it to `ferry flow`.
	names [][]netip.AddrPort
}

func (f *flow) sample() Sample {
	forth, back := f.tuples[record.Forth], f.tuples[record.Back]
	names := [][]netip.AddrPort{{forth.source}, {forth.source, forth.destination}, {back.destination}}
	if forth.side == plan.Outside {
		// A backend alone has too many flows to list.
		names[2] = []netip.AddrPort{back.source, forth.source}
	}
	return Sample{f.number, names}
}

// Inquire gives the commands that are to change nothing, beside those that do, until the context ends.
func (o *Operator) Inquire(ctx context.Context, samples <-chan Sample) {
	var asking sync.WaitGroup
	every := func(mean time.Duration, purpose string, draw func(*rand.Rand) record.Command) {
		random := o.plan.Random(purpose)
		asking.Go(func() {
			for rest(ctx, time.Duration(random.Int64N(int64(2*mean)))) {
				if command := draw(random); command.Words != nil {
					command.Words = append(command.Words, "--json", "--patience", "3s")
					o.run(command)
				}
			}
		})
	}
	every(time.Second/2, "searches", func(random *rand.Rand) record.Command {
		select {
		case <-ctx.Done():
			return record.Command{}
		case sample := <-samples:
			return sample.search(random)
		}
	})
	every(2*time.Second, "audits", func(*rand.Rand) record.Command { return record.Command{Words: []string{"audit"}} })
	every(3*time.Second, "dry runs", dryRun)
	asking.Wait()
}

func (s Sample) search(random *rand.Rand) record.Command {
	command := record.Command{Words: []string{"flow"}, Flow: &s.flow}
	for _, end := range s.names[random.IntN(len(s.names))] {
		command.Words = append(command.Words, end.String())
	}
	return command
}

// dryRun asks for what would show if it were done: an operation that nobody asked for, or other weights.
func dryRun(random *rand.Rand) record.Command {
	instance, backend := random.IntN(plan.Instances), plan.VIPBackends[random.IntN(len(plan.VIPBackends))]
	choices := [][]string{
		{"scale", strconv.Itoa(1 + instance)}, {"drain", strconv.Itoa(instance)}, {"fill", strconv.Itoa(instance)}, {"rebalance"},
		{"config", "add-backend", plan.VIP.String(), backend.String(), "--weight", "10"},
	}
	return record.Command{Words: append(choices[random.IntN(len(choices))], "--dry-run")}
}
