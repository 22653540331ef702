package check

import (
	"slices"
	"strings"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// checkCommands judges how each command and each node ended, and the state in which the tier was left.
func (c *checker) checkCommands(notes []record.Note) {
	var final *tier.Status
	for _, note := range notes {
		switch command := note.Command; {
		case note.Exit != nil && note.Exit.Overdue:
			c.report.add(Unfinished, note.Begin, "%s had not exited a minute after SIGTERM", note.Exit.Node)
		case note.Exit != nil && note.Begin < c.report.run.end && !c.time.killed(note.Exit.Node).meets(at(note.Begin)):
			c.report.add(Crashed, note.Begin, "%s ended, and no fault had killed it: %s", note.Exit.Node, note.Exit.How)
		case note.Final != nil:
			final = note.Final
		case command == nil:
		case command.Uncredentialed && command.Code < tier.Refused:
			c.report.add(Uncredentialed, note.Begin, "%v was carried out without an operator's token: %s", command.Words, command.Said)
		case command.Code < 0 || command.Code > tier.Unreachable || command.Code != tier.Done && c.mustSucceed(command, span{note.Begin, note.End}):
			c.report.add(Unfinished, note.Begin, "%v ended with %d after %s: %s", command.Words, command.Code, note.End-note.Begin, command.Said)
		}
	}
	isSpare := func(instance tier.Member) bool { return instance.Slots == 0 }
	if final == nil || !final.Whole() || len(final.Moves) > 0 || slices.ContainsFunc(final.Instances, isSpare) {
		c.report.add(Unfinished, c.report.run.end, "the tier was to end with %d instances serving and no move open, and its status is %+v", plan.Instances, final)
	}
}

// mustSucceed says that a command had no reason to fail: it is a scale or a change of configuration, and no fault was near.
func (c *checker) mustSucceed(command *record.Command, life span) bool {
	near := span{life.begin - 2*heirsWithin, life.end}
	calm := !c.time.blind.meets(near) && !slices.ContainsFunc(c.faults, func(f record.Fault) bool { return near.meets(span{f.Begin, f.End}) })
	return command.Last || calm && (command.Words[0] == "scale" || command.Settings != nil) && !command.Uncredentialed && life.begin > c.report.run.begin
}

// A leader that runs has read its clock within this time, since it writes "at least every 200 ms".
const clockAge = 500 * time.Millisecond

// checkOrigins wants each operation to have been asked for, by a command that was neither a dry run nor refused.
func (c *checker) checkOrigins(notes []record.Note) {
	asked := map[string]spans{}
	for _, note := range notes {
		if command := note.Command; command != nil && command.Code != tier.Refused && !command.Uncredentialed && !slices.Contains(command.Words, "--dry-run") {
			life := span{note.Begin - c.options.Slack - clockAge, note.End + c.options.Slack}
			if command.Code != tier.Done && command.Code != tier.Failed {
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
			c.report.add(BegunUnasked, began, "operation %d is to %s, and no such command was running", operation.ID, goal)
		}
	}
}
