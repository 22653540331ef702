package main

import (
	"maps"
	"slices"
	"testing"
)

const publicAddress = 203<<24 | 113<<8

// A bench stands in for the tier. The test takes what the edge has sent, and decides what comes out.
type bench struct {
	*edge
	sent [][]byte
}

func newBench() *bench {
	b := &bench{}
	b.edge = newEdge(1, func(frame []byte, _ int) { b.sent = append(b.sent, slices.Clone(frame)) })
	b.ready[0] = true
	return b
}

// rewritten is the newest packet with another source (side 0) or destination (side 1).
func (b *bench) rewritten(side int, to end) []byte {
	frame := slices.Clone(b.sent[len(b.sent)-1])
	be.PutUint32(frame[ipAt+12+4*side:], to.ip)
	be.PutUint16(frame[transportAt+2*side:], to.port)
	seal(frame)
	return frame
}

func (b *bench) emit(frames ...[]byte) {
	for _, frame := range frames {
		b.handle(frame, 7, now())
	}
}

// connect opens a connection that gets this public port.
func (b *bench) connect(port uint16) uint32 {
	n := b.open(longTCP)
	b.emit(b.rewritten(0, end{publicAddress, port}))
	b.emit(b.rewritten(1, b.client(n)))
	b.emit(b.rewritten(0, end{publicAddress, port}))
	return n
}

// data is the client's next segment, translated to this public port.
func (b *bench) data(n uint32, port uint16) []byte {
	b.send(n, fromClient, psh|ack)
	return b.rewritten(0, end{publicAddress, port})
}

func TestEachPlantedMistakeIsFoundAndNothingElse(t *testing.T) {
	for kind, plant := range map[string]func(b *bench, n uint32){
		"":              func(b *bench, n uint32) { b.emit(b.data(n, 2000), b.data(n, 2000)) },
		"doubled":       func(b *bench, n uint32) { frame := b.data(n, 2000); b.emit(frame, frame) },
		"reordered":     func(b *bench, n uint32) { first := b.data(n, 2000); b.emit(b.data(n, 2000), first) },
		"remapped":      func(b *bench, n uint32) { b.emit(b.data(n, 2001)) },
		"port conflict": func(b *bench, n uint32) { b.connect(2000); b.emit(b.data(n, 2000)) },
		"damaged":       func(b *bench, n uint32) { frame := b.data(n, 2000); frame[100]++; b.emit(frame) },
		"misdelivered": func(b *bench, n uint32) {
			other := b.connect(2001)
			b.send(n, fromServer, psh|ack)
			b.emit(b.rewritten(1, b.client(other)))
		},
	} {
		b, want := newBench(), map[string]int{kind: 1}
		delete(want, "")
		if plant(b, b.connect(2000)); !maps.Equal(b.wrong, want) {
			t.Errorf("planted %q, and found %v", kind, b.wrong)
		}
	}
}

func TestLossesResetsAndRefusalsAreToldApart(t *testing.T) {
	b := newBench()
	b.data(b.connect(2000), 2000)
	for _, n := range []uint32{b.connect(2001), b.open(shortTCP)} {
		b.send(n, fromServer, rst)
		b.emit(b.rewritten(1, b.client(n)))
	}
	s, refused := b.summary(), 0
	for _, second := range s.Seconds {
		refused += second.Refused["tcp"]
	}
	if len(s.Losses) != 1 || len(s.Resets) != 1 || s.Resets[0].Owner != 7 || s.Resets[0].Ended != 0 || refused != 1 {
		t.Errorf("losses %v, resets %v, %d refused", s.Losses, s.Resets, refused)
	}
}

func TestAResetToAnOldServerIsNotThatOfThePortsNewFlow(t *testing.T) {
	b := newBench()
	old := b.connect(2000)
	b.flows.at(old).done = true
	next := b.connect(2000)
	for b.flows.at(next).server == b.flows.at(old).server {
		next = b.connect(2000)
	}
	b.send(old, fromClient, rst)
	b.emit(b.rewritten(0, end{publicAddress, 2000}))
	if b.flows.at(next).refused != 0 {
		t.Error("the new flow counts as reset")
	}
}
