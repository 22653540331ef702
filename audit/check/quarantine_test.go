package check

import (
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
		{"or has had SIGTERM", plan.ICMP, 26 * second, from(21*second, 6*second, record.Term, "switch-1"), false},
		{"or is cut off from the heir", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "instance-2"), false},
		{"or from another", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "instance-3"), false},
		{"but not from a coordinator", plan.ICMP, 26 * second, from(21*second, 6*second, record.Partition, "switch-1", "coordinator-0"), true},
		{"it fell silent too late", plan.ICMP, 26 * second, from(24*second, 6*second, record.Freeze, "switch-1"), true},
		{"it is long back", plan.ICMP, 26 * second, from(21*second, 3*second, record.Freeze, "switch-1"), true},
		{"four leases are the most", plan.ICMP, 31 * second, from(21*second, 20*second, record.Freeze, "switch-1"), true},
		{"TCP is never refused", plan.TCP, 22 * second, from(21*second, 6*second, record.Freeze, "switch-1"), true},
	} {
		c := follow(dies(14*second), append(test.faults, fault(record.Kill, 9*second, "instance-0")))
		c.checkPackets(nil)
		refusal := outcome(0, test.refusedAt, fate{what: record.Refused, worker: 2 * plan.WorkerStride})
		c.refusals = []ending{{refusal, flow{protocol: test.protocol, slot: c.flows[0].slot}}}
		c.checkRefusals()
		if found := c.report.Broken; test.wrong != (found[WronglyRefused] > 0) {
			t.Errorf("%s: found %v", test.name, found)
		}
	}
}
