package check

import (
	"cmp"
	"slices"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// checkReadings wants each answer to reflect all that any coordinator had answered before it was asked for.
func (c *checker) checkReadings(notes []record.Note) {
	asked := slices.DeleteFunc(slices.Clone(notes), func(note record.Note) bool { return note.Reading == nil })
	answered := slices.Clone(asked)
	slices.SortFunc(asked, func(a, b record.Note) int { return cmp.Compare(a.Begin, b.Begin) })
	slices.SortFunc(answered, func(a, b record.Note) int { return cmp.Compare(a.End, b.End) })
	known, configured := map[string]uint64{}, c.settings(notes)
	for _, note := range asked {
		for ; len(answered) > 0 && answered[0].End < note.Begin; answered = answered[1:] {
			for name, mark := range answered[0].Reading.Marks {
				known[name] = max(known[name], mark)
			}
		}
		r, waited := note.Reading, span{note.Begin, note.End}
		coordinator := plan.Name(plan.Coordinator, r.Coordinator)
		for name, mark := range r.Marks {
			if mark < known[name] {
				c.report.add(Stale, note.End, "%s answered %s after %s with %s %d, and %d had been told before it was asked",
					coordinator, r.Path, waited.length(), name, mark, known[name])
			}
		}
		if r.Weights != nil && !slices.ContainsFunc(configured, func(s setting) bool { return s.meets(waited) && slices.Equal(s.Weights, r.Weights) }) {
			c.report.add(Stale, note.End, "%s answered %s after %s with weights %v, which were not in force", coordinator, r.Path, waited.length(), r.Weights)
		}
		c.report.readings++
		if slices.ContainsFunc(c.faults, func(f record.Fault) bool {
			return slices.Contains(f.Nodes, coordinator) && at(note.Begin).meets(span{f.Begin, f.End})
		}) {
			c.report.readingsInFaults++
		}
	}
}
