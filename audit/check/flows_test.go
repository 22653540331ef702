package check

import (
	"net/netip"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
)

func TestOrderIsThatInWhichPacketsReachTheHost(t *testing.T) {
	type read struct {
		packet uint32
		stamp  instant
	}
	for _, test := range []struct {
		name      string
		reads     []read
		reordered bool
	}{
		{"in order", []read{{0, 1}, {1, 1}, {2, 2}}, false},
		{"swapped on the way", []read{{1, 1}, {0, 2}, {2, 3}}, true},
		{"swapped within one batch", []read{{1, 1}, {0, 1}, {2, 3}}, true},
		{"swapped after the device", []read{{1, 2}, {0, 1}, {2, 3}}, false},
		{"both", []read{{1, 1}, {2, 3}, {0, 2}}, true},
	} {
		p := plan.New(1, plan.Pool[0], plan.Pool)
		c, client := newChecker(p, nil, Options{}), netip.MustParseAddrPort("198.18.0.1:1024")
		c.take(record.Event{What: record.Opened, Protocol: plan.UDP, Side: plan.Outside, Source: client, Destination: plan.VIP})
		for range test.reads {
			c.take(record.Event{What: record.Sent, At: start})
		}
		for _, r := range test.reads {
			c.take(record.Event{What: record.Arrived, At: start + r.stamp, Packet: r.packet, Side: plan.Backends,
				Source: client, Destination: plan.VIPBackends[0], From: p.All(plan.Instance)[0].Listen()})
		}
		if got := c.report.Broken; (got[Reordered] > 0) != test.reordered {
			t.Errorf("%s: found %v", test.name, got)
		}
	}
}

func TestAWokenWorkerIsExcusedOneCallFromOnePort(t *testing.T) {
	c := newChecker(tested, []record.Fault{fault(record.Freeze, 3*second, "instance-0")}, Options{})
	sent := start + 10*second
	e := outcome(0, 10*second, fate{record.Arrived, 0, 3 * second})
	otherPort := e
	otherPort.From = netip.AddrPortFrom(e.From.Addr(), e.From.Port()+100)
	for count := range 300 {
		if c.inLastCall(e, 0, sent) != (count < 256) || c.inLastCall(otherPort, 0, sent) {
			t.Fatalf("wrong verdict after %d packets", count)
		}
	}
}

func TestAMovesDestinationThatWasFrozenIsNoWokenWorker(t *testing.T) {
	for _, wasOwner := range []bool{false, true} {
		c := newChecker(tested, []record.Fault{fault(record.Freeze, 3*second, "instance-0")}, Options{})
		sent := start + 10*second
		var s slot
		s.saw(heir, sent-2*second)
		if wasOwner {
			s.saw(0, sent-second)
		}
		s.saw(heir, sent+2500*ms)
		if got := c.superseded(&s, 0, sent, sent+3*second); got != wasOwner {
			t.Errorf("superseded is %t, and should be %t", got, wasOwner)
		}
	}
}

func TestTheTiersOwnACKNeedsARepeatedSYNOfALostConnection(t *testing.T) {
	for _, test := range []struct {
		name      string
		syns      int
		lost      bool
		direction uint8
		corrupted int
	}{
		{"as documented", 2, true, record.Forth, 0},
		{"after one SYN", 1, true, record.Forth, 1},
		{"on a connection that lives", 2, false, record.Forth, 1},
		{"to the server", 2, true, record.Back, 1},
	} {
		c := newChecker(tested, nil, Options{})
		c.take(record.Event{What: record.Opened, Protocol: plan.TCP, Side: plan.Outside,
			Source: netip.MustParseAddrPort("198.18.0.1:1024"), Destination: plan.VIP})
		for range test.syns {
			c.take(record.Event{What: record.Sent, At: start, Flags: record.SYN})
		}
		worker := tested.All(plan.Instance)[0].Listen()
		if test.lost {
			c.take(record.Event{What: record.Refused, At: start, From: worker})
		}
		c.take(record.Event{What: record.Challenged, At: start, Direction: test.direction, From: worker})
		if got := c.report.Broken[Corrupted]; got != test.corrupted {
			t.Errorf("%s: corrupted %d times", test.name, got)
		}
	}
}
