package check

import (
	"net/netip"
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A health check takes this long at most, and a worker that is in touch with the leader hears of its verdict in as long.
const healthInterval = time.Second

// knownDown is from when `status` listed a backend until it came up again.
func knownDown(notes []record.Note) map[netip.AddrPort]spans {
	known := map[netip.AddrPort]spans{}
	for _, outage := range notes {
		if !outage.Outage.IsValid() {
			continue
		}
		for _, note := range notes {
			if note.Reading != nil && note.Begin > outage.Begin+healthInterval && note.End < outage.End && slices.Contains(note.Reading.Down, outage.Outage) {
				known[outage.Outage] = append(known[outage.Outage], span{note.End, outage.End})
				break
			}
		}
	}
	return known
}

// deaf is when each instance may not have heard of a health check's verdict.
func (c *checker) deaf() (deaf [plan.Instances]spans) {
	for instance := range deaf {
		deaf[instance] = union(c.time.unsettled, c.time.blind, c.time.outOfTouch(plan.Name(plan.Instance, instance)))
	}
	return deaf
}

// checkHealth wants a backend that is known to be down to get no new flow, from an owner that can have heard so.
func (c *checker) checkHealth(notes []record.Note) {
	deaf := c.deaf()
	for backend, known := range knownDown(notes) {
		for number := range c.flows {
			f := &c.flows[number]
			opening := span{f.opened - healthInterval, f.first}
			if f.server != plan.CheckedVIP || f.first == 0 || known.within(opening) < opening.length() ||
				slices.ContainsFunc(c.slots[f.slot].owners(opening), func(instance int) bool { return deaf[instance].meets(opening) }) {
				continue
			}
			c.report.steered++
			if f.mapping == backend {
				c.report.add(Retired, f.first, "new flow %d %s got %s, which `status` had listed as down", number, f, backend)
			}
		}
	}
}
