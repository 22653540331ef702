package client

import (
	"context"
	"sync/atomic"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// The ailing backend is up for this long, and then down for as long.
const healthTurn = 10 * time.Second

// refusingPort is that of the backend which now refuses its health checks, or 0.
var refusingPort atomic.Uint32

// Backends has the first backend fail its health checks half of the time, until the context ends. Its open flows carry on.
func Backends(ctx context.Context, p *plan.Plan, notes record.Notes) error {
	ailing := p.Backends(plan.CheckedVIP)[0]
	for ctx.Err() == nil {
		refusingPort.Store(0)
		rest(ctx, healthTurn)
		refusingPort.Store(uint32(ailing.Port()))
		begin := record.Now()
		rest(ctx, healthTurn)
		notes.Add(record.Note{Begin: begin, End: record.Now(), Outage: ailing})
	}
	return nil
}

// answerCheck accepts or refuses a health check, which comes through the tunnel from the VIP's own address. The reset
// that ends one gets no reply.
func answerCheck(datagram []byte) (reply []byte, isCheck bool) {
	side, ip := unwrap(datagram)
	if side != plan.Backends || len(ip) < ipBytes+20 || ip[9] != plan.TCP {
		return nil, false
	}
	check, segment := tupleOf(side, ip), ip[ipBytes:]
	if check.source.Addr() != plan.CheckedVIP.Addr() {
		return nil, false
	}
	if segment[13] != record.SYN {
		return nil, segment[13]&record.RST != 0
	}
	answer := packet{tuple: check.reversed(), flags: record.SYN | record.ACK, ack: be.Uint32(segment[4:]) + 1}
	if uint32(check.destination.Port()) == refusingPort.Load() {
		answer.flags = record.RST | record.ACK
	}
	return answer.encode(nil), true
}
