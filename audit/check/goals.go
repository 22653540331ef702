package check

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ferry/audit/record"
)

// checkGoals holds a `scale` or a `drain` that succeeded to its word, from its end until the next operation.
func (c *checker) checkGoals(notes []record.Note) {
	for _, note := range notes {
		command := note.Command
		if command == nil || command.Code != 0 || len(command.Words) != 2 {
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

// A leader that runs has read its clock within this time, since it writes "at least every 200 ms".
const clockAge = 500 * time.Millisecond

// checkOrigins wants each operation to have been asked for, by a command that was neither a dry run nor refused.
func (c *checker) checkOrigins(notes []record.Note) {
	asked := map[string]spans{}
	for _, note := range notes {
		if command := note.Command; command != nil && command.Code != 2 && !command.Uncredentialed && !slices.Contains(command.Words, "--dry-run") {
			life := span{note.Begin - c.options.Slack - clockAge, note.End + c.options.Slack}
			if command.Code != 0 && command.Code != 1 {
				// It got no answer, and may still be on its way.
				life.end += time.Minute
			}
			goal := strings.Join(command.Words[:min(2, len(command.Words))], " ")
			asked[goal] = append(asked[goal], life)
		}
	}
	for _, operation := range c.operations {
		goal, began := operation.Command(), fromMicroseconds(operation.BeganUnixUs)
		// A leader that is frozen may have read its clock long before it reads a request.
		timely := !c.time.unsettled.meets(span{began, began + clockAge}) && !c.time.blind.meets(span{began, began + clockAge})
		if goal != "" && timely && !slices.ContainsFunc(asked[goal], at(began).meets) {
			c.report.add(Unbidden, began, "operation %d is to %s, and no such command was running", operation.ID, goal)
		}
	}
}
