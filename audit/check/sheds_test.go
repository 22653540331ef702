package check

import (
	"strings"
	"testing"

	"ferry/audit/record"
)

func TestWhatASwitchShedIsToldBesideALossAndDoesNotExcuseIt(t *testing.T) {
	for _, test := range []struct {
		name     string
		switchID int
		begin    instant
		told     bool
	}{
		{"its own switch", 0, 10800 * ms, true},
		{"another switch", 1, 10800 * ms, false},
		{"another time", 0, 12 * second, false},
	} {
		c := follow(except(fate{}), nil)
		c.checkPackets([]record.Note{{Begin: start + test.begin, End: start + test.begin + 500*ms, Shed: &record.Shed{Switch: test.switchID, Packets: 7}}})
		report := c.report.String()
		if c.report.Broken[Lost] != 1 || strings.Contains(report, "shed 7 about then") != test.told || strings.Contains(report, "not shed") == test.told || !strings.Contains(report, "7 by the switches") {
			t.Errorf("%s:\n%s", test.name, report)
		}
	}
}
