package check

import (
	"net/netip"
	"testing"

	"ferry/audit/plan"
	"ferry/audit/record"
)

func TestWhatIsRetiredGetsNoNewFlowOnceTheCommandHasSucceeded(t *testing.T) {
	changed := plan.Settings{InUse: []bool{false, true, true}, Weights: []int{0, 1, 1, 1}}
	public := func(position int) netip.AddrPort { return netip.AddrPortFrom(plan.Pool[position], 2000) }
	const before, during, after = 9 * second, 11 * second, 13 * second
	for _, test := range []struct {
		name          string
		mapping       netip.AddrPort
		opened, first instant
		code          int
		allowed       bool
	}{
		{"a retired backend", plan.VIPBackends[0], after, after, 0, false},
		{"another backend", plan.VIPBackends[1], after, after, 0, true},
		{"a retired address", public(0), after, after, 0, false},
		{"while the command runs", public(0), during, during, 0, true},
		{"for a flow that was tried by then", public(0), during, after, 0, true},
		{"after a command that got no answer", public(0), after, after, 3, true},
		{"which may have added an address all the same", public(2), after, after, 3, true},
		{"an address before it is added", public(2), before, before, 0, false},
		{"one that never is", public(3), after, after, 0, false},
	} {
		c := checker{plan: &plan.Plan{}, report: newReport(1), flows: []flow{{mapping: test.mapping, opened: test.opened, first: test.first}}}
		c.checkSettings([]record.Note{{Begin: 10 * second, End: 12 * second, Command: &record.Command{Code: test.code, Settings: &changed}}})
		if allowed := c.report.Broken[Retired] == 0; allowed != test.allowed {
			t.Errorf("%s: found %v", test.name, c.report.Broken)
		}
	}
}
