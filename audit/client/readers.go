package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

const (
	// A stale answer shows only if it was asked for after a newer one was given. So each coordinator has many readers,
	// which seldom ask: some then have a connection open and free at any moment of a freeze.
	readersEach   = 12
	readerRest    = 6 * time.Second
	readerTimeout = 15 * time.Second
)

// Readers ask every coordinator, whatever state it is in, until the context ends.
func Readers(ctx context.Context, p *plan.Plan, notes record.Notes) error {
	var reading sync.WaitGroup
	for reader := range plan.Coordinators * readersEach {
		api, err := tier.Connect(p, tier.Operator, readerTimeout)
		if err != nil {
			return err
		}
		random := p.Random(fmt.Sprint("reader ", reader))
		reading.Go(func() {
			for rest(ctx, time.Duration(random.Int64N(int64(readerRest)))) {
				begin := record.Now()
				if r, err := api.Read(reader%plan.Coordinators, tier.Paths[random.IntN(len(tier.Paths))]); err == nil {
					notes.Add(record.Note{Begin: begin, End: record.Now(), Reading: &r})
				}
			}
		})
	}
	reading.Wait()
	return nil
}

// rest is false if the context ends first.
func rest(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}
