package check

import (
	"maps"
	"slices"
	"strconv"

	"ferry/audit/record"
	"ferry/audit/tier"
)

// checkGoals holds a `scale` or a `drain` that succeeded to its word, from its end until the next operation.
func (c *checker) checkGoals(notes []record.Note) {
	for _, note := range notes {
		command := note.Command
		if command == nil || command.Code != tier.Done || len(command.Words) != 2 {
			continue
		}
		// The first to begin is the command's own. The tier begins others by itself, when an instance leaves.
		quiet := span{note.End + c.options.Slack, c.report.run.end}
		if next := min(c.begunBy(note.Begin-c.options.Slack)+1, c.begunBy(note.End)); next < len(c.operations) {
			quiet.end = fromMicroseconds(c.operations[next].BeganUnixUs) - c.options.Slack
		}
		serving := c.serving(quiet, note.Begin)
		number, _ := strconv.Atoi(command.Words[1])
		if goal := command.Words[0]; goal == "scale" && len(serving) > number || goal == "drain" && slices.Contains(serving, number) {
			c.report.add(GoalMissed, note.End, "%v succeeded, and packets then came from instances %v", command.Words, serving)
		}
	}
}

// serving is the instances that were seen in the span. It leaves out slots that have died since `asked`: their heir may be anybody.
func (c *checker) serving(during span, asked instant) []int {
	instances := map[int]bool{}
	for id := range c.slots {
		s := &c.slots[id]
		if during.length() <= 0 || s.diedDuring(span{asked, during.end}) {
			continue
		}
		turns, _ := s.around(during)
		for _, turn := range turns {
			// A short span may fall between two packets of one turn.
			if during.meets(at(turn.begin)) || during.meets(at(turn.end)) || turn.meets(during) && during.length() >= turnGap {
				instances[instanceOf(turn.worker)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(instances))
}
