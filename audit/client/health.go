package client

import (
	"context"
	"net"
	"net/netip"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// The ailing backend is up for this long, and then down for as long.
const healthTurn = 10 * time.Second

// Backends answer the health checks until the context ends. The first is down half of the time, and its open flows carry on.
func Backends(ctx context.Context, p *plan.Plan, notes record.Notes) error {
	backends := p.Backends(plan.CheckedVIP)
	for _, backend := range backends[1:] {
		listener, err := answerChecks(backend)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	for ctx.Err() == nil {
		listener, err := answerChecks(backends[0])
		if err != nil {
			return err
		}
		rest(ctx, healthTurn)
		listener.Close()
		begin := record.Now()
		rest(ctx, healthTurn)
		notes.Add(record.Note{Begin: begin, End: record.Now(), Outage: backends[0]})
	}
	return nil
}

func answerChecks(backend netip.AddrPort) (net.Listener, error) {
	listener, err := net.Listen("tcp4", backend.String())
	if err != nil {
		return nil, err
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return listener, nil
}
