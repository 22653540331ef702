package check

import (
	"net/netip"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

func TestAQuarantineOutlastsItsTimeoutOnlyWhileAPacketMayBeWaiting(t *testing.T) {
	// The heir, instance 2, is first seen at 14 s, so its timeout has run out by 22 s.
	from := func(begin, lasts time.Duration, kind record.FaultKind, node string, others ...string) []record.Fault {
		return []record.Fault{{Begin: start + begin, End: start + begin + lasts, Kind: kind, Nodes: []string{node}, Others: others}}
	}
	for _, test := range []struct {
		name      string
		protocol  uint8
		refusedAt time.Duration
		faults    []record.Fault
		wrong     bool
	}{
		{"it may end half a second late", plan.ICMP, 22400 * ms, nil, false},
		{"and no more", plan.ICMP, 22600 * ms, nil, true},
		{"UDP has as long", plan.UDP, 22400 * ms, nil, false},
		{"and no longer", plan.UDP, 22600 * ms, nil, true},
		{"a switch is frozen", plan.ICMP, 26 * second, from(21*second, 6*second, record.Freeze, "switch-1"), false},
		{"or has had SIGTERM", plan.ICMP, 26 * second, from(20*second, 7*second, record.Term, "switch-1"), false},
		{"or is cut off from the heir", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "instance-2"), false},
		{"or from another", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "instance-3"), false},
		{"but not from a coordinator", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "coordinator-0"), true},
		{"nor does a frozen coordinator matter", plan.ICMP, 26 * second, from(21*second, 6*second, record.Freeze, "coordinator-0"), true},
		{"it fell silent too late", plan.ICMP, 26 * second, from(24*second, 6*second, record.Freeze, "switch-1"), true},
		{"it is long back", plan.ICMP, 26 * second, from(21*second, 3*second, record.Freeze, "switch-1"), true},
		{"until the router has left it and a timeout more", plan.ICMP, 62*second + longestLag, from(21*second, 120*second, record.Freeze, "switch-1"), false},
		{"and no longer, however long it is silent", plan.ICMP, 65*second + longestLag, from(21*second, 120*second, record.Freeze, "switch-1"), true},
		{"or until it is back", plan.ICMP, 31 * second, from(21*second, 20*second, record.Freeze, "switch-1"), false},
		{"but no longer", plan.ICMP, 43 * second, from(21*second, 20*second, record.Freeze, "switch-1"), true},
		{"TCP is never refused", plan.TCP, 22 * second, from(21*second, 6*second, record.Freeze, "switch-1"), true},
	} {
		c := follow(dies(14*second), append(test.faults, fault(record.Kill, 9*second, "instance-0")))
		c.checkPackets(nil)
		refusal := outcome(0, test.refusedAt, fate{what: record.Refused, worker: 2 * plan.WorkerStride})
		c.refusals = []ending{{refusal, flow{protocol: test.protocol, slot: c.flows[0].slot}}}
		c.checkRefusals(nil)
		if found := c.report.Broken; test.wrong != (found[WronglyRefused] > 0) {
			t.Errorf("%s: found %v", test.name, found)
		}
	}
}

func TestAStreamToALostFlowProlongsTheQuarantineOnlyForFlowsThatCouldBeIt(t *testing.T) {
	for _, test := range []struct {
		name      string
		stream    []time.Duration
		port      uint16
		refusedAt time.Duration
		wrong     bool
	}{
		{"for a timeout after its last packet", []time.Duration{20 * second, 27 * second}, 1, 35400 * ms, false},
		{"and no longer", []time.Duration{20 * second, 27 * second}, 1, 35600 * ms, true},
		{"not for another client", []time.Duration{20 * second, 27 * second}, 2, 30 * second, true},
		{"nor if it began after the quarantine", []time.Duration{23 * second}, 1, 30 * second, true},
		{"nor once it has paused for a timeout", []time.Duration{20 * second, 29 * second}, 1, 30 * second, true},
	} {
		c := follow(dies(14*second), []record.Fault{fault(record.Kill, 9*second, "instance-0")})
		c.checkPackets(nil)
		udp := func(port uint16) flow {
			return flow{protocol: plan.UDP, balanced: true, client: netip.AddrPortFrom(testedFlow.Addr(), port), slot: c.flows[0].slot}
		}
		lost := udp(1)
		lost.over = true
		c.flows, c.refusals = append(c.flows, lost), nil
		for _, at := range test.stream {
			c.refusals = append(c.refusals, ending{record.Event{At: start + at, Flow: 1, Direction: record.Back}, lost})
		}
		c.refusals = append(c.refusals, ending{record.Event{At: start + test.refusedAt}, udp(test.port)})
		c.checkRefusals(nil)
		if found := c.report.Broken; test.wrong != (found[WronglyRefused] > 0) {
			t.Errorf("%s: found %v", test.name, found)
		}
	}
}

func TestAFlowOutlivesItsTimeoutOnlyWhileASwitchMayHavePacketsForIt(t *testing.T) {
	for lasts, wrong := range map[time.Duration]bool{20 * second: false, 10 * second: true} {
		s := newScript(plan.UDP, record.Fault{Begin: start + 5*second, End: start + 5*second + lasts, Kind: record.Freeze, Nodes: []string{"switch-1"}})
		s.send(0, record.Forth, 0, passes(0), 0)
		s.send(3*plan.UDPTimeout, record.Back, 0, passes(0), 0)
		if s.checkPackets(nil); wrong != (s.report.Broken[Unexpired] > 0) {
			t.Errorf("after a freeze of %s: found %v", lasts, s.found())
		}
	}
}

func TestAServerKeepsItsFlowAlive(t *testing.T) {
	s := newScript(plan.UDP)
	s.send(0, record.Forth, 0, passes(0), 0)
	s.send(plan.UDPTimeout-second, record.Back, 0, passes(0), 0)
	s.send(plan.UDPTimeout+second, record.Back, 0, refuses(0), 0)
	if s.checkPackets(nil); s.report.Broken[WronglyReset] == 0 {
		t.Errorf("found %v", s.found())
	}
}
