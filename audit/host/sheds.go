package host

import (
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

const shedsEvery = 500 * time.Millisecond

// noteSheds records each rise in a switch's count of the packets that it shed. It misses those just before a kill.
func (h Host) noteSheds(node plan.Node, p *Process, born record.Time) {
	for counted, since := 0, born; ; {
		select {
		case <-p.ended:
			return
		case <-time.After(shedsEvery):
		}
		asked, total := record.Now(), 0
		samples, err := tier.Metrics(node)
		if err != nil {
			continue
		}
		for _, sample := range samples {
			if sample.Name == "ferry_switch_shed_total" {
				total += int(sample.Value)
			}
		}
		if total > counted {
			h.Notes.Add(record.Note{Begin: since, End: record.Now(), Shed: &record.Shed{Switch: node.ID, Packets: total - counted}})
		}
		counted, since = max(counted, total), asked
	}
}
