package check

import (
	"testing"
	"time"

	"ferry/audit/record"
)

func TestAPacketIsRefusedLateAndNotLostOnlyIfEveryMissingOneHasARefusal(t *testing.T) {
	refused := func(after time.Duration) fate { return fate{record.Refused, 0, after} }
	for _, test := range []struct {
		name          string
		first, second fate
		late, lost    int
	}{
		{"both are refused in time", refused(time.Millisecond), refused(time.Millisecond), 0, 0},
		{"both are refused late", refused(time.Second), refused(time.Second), 2, 0},
		{"the first is lost", fate{}, refused(time.Millisecond), 0, 1},
		{"either may be lost", fate{}, refused(time.Second), 0, 2},
	} {
		c := follow(func(sent instant) fate {
			switch sent {
			case 24*second + 700*time.Millisecond:
				return test.first
			case 24*second + 950*time.Millisecond:
				return test.second
			}
			return passes(0)
		}, nil)
		c.checkPackets(nil)
		if got := c.report.Broken; got[RefusedLate] != test.late || got[Lost] != test.lost {
			t.Errorf("%s: %v", test.name, got)
		}
	}
}
