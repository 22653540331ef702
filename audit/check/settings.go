package check

import (
	"slices"
	"sort"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// A setting may be in force from when it is asked for, until a later one is said to be in force everywhere.
type setting struct {
	span
	plan.Settings
}

// settings is in order of both ends, since the operator makes one change at a time.
func (c *checker) settings(notes []record.Note) []setting {
	list := []setting{{span{0, forever}, c.plan.FirstSettings()}}
	for _, note := range notes {
		if note.Command == nil || note.Command.Settings == nil {
			continue
		}
		for i := len(list) - 1; i >= 0 && list[i].end == forever && note.Command.Code == tier.Done; i-- {
			list[i].end = note.End
		}
		list = append(list, setting{span{note.Begin, forever}, *note.Command.Settings})
	}
	return list
}

// checkSettings wants no new flow to get a backend or an address that is retired, or not yet added.
func (c *checker) checkSettings(notes []record.Note) {
	list := c.settings(notes)
	c.report.settings = len(list) - 1
	for number := range c.flows {
		f := &c.flows[number]
		if f.first == 0 || f.server == plan.CheckedVIP {
			continue
		}
		first := sort.Search(len(list), func(i int) bool { return list[i].end >= f.opened })
		last := sort.Search(len(list), func(i int) bool { return list[i].begin > f.first })
		if !slices.ContainsFunc(list[first:last], func(s setting) bool { return s.Allows(f.mapping) }) {
			c.report.add(Retired, f.first, "new flow %d %s got %s, and the configuration was %+v", number, f, f.mapping, list[first].Settings)
		}
	}
}
