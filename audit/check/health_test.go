package check

import (
	"net/netip"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

func TestABackendThatIsDownGetsNoNewFlow(t *testing.T) {
	down, up := plan.VIPBackends[0], plan.VIPBackends[1]
	notes := []record.Note{
		{Begin: start + 5*second, End: start + 15*second, Outage: down},
		{Begin: start + 9*second, End: start + 9*second, Reading: &tier.Reading{Down: []netip.AddrPort{down}}},
	}
	for _, test := range []struct {
		name    string
		backend netip.AddrPort
		opened  instant
		faults  []record.Fault
		allowed bool
	}{
		{"it is listed", down, 12 * second, nil, false},
		{"another backend", up, 12 * second, nil, true},
		{"before it is listed", down, 8 * second, nil, true},
		{"when it is up again", down, 16 * second, nil, true},
		{"its owner cannot have heard", down, 12 * second, []record.Fault{cutFromCoordinators(second, "instance-0")}, true},
		{"another instance cannot", down, 12 * second, []record.Fault{cutFromCoordinators(second, "instance-1")}, false},
	} {
		s := newScript(plan.TCP, test.faults...)
		s.send(test.opened, record.Forth, record.SYN, passes(0), 0)
		s.checkPackets(nil)
		f := &s.flows[0]
		f.server, f.mapping, f.opened = plan.CheckedVIP, test.backend, start+test.opened
		if s.checkHealth(notes); s.report.Broken[Retired] == 0 != test.allowed {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}
