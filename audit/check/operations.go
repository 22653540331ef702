package check

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sort"
	"time"

	"ferry/audit/record"
	"ferry/audit/tier"
)

func fromMicroseconds(us int64) instant { return instant(us) * time.Microsecond }

// checkHistory wants the log to keep its word, whatever happens to its disks, and to end every operation.
func (c *checker) checkHistory(notes []record.Note) {
	moves, operations := map[uint64]*tier.PastMove{}, map[uint64]*tier.Operation{}
	for _, note := range notes {
		if move := note.Move; move != nil {
			if told := moves[move.Of.Epoch]; told == nil {
				moves[move.Of.Epoch] = move
				c.takeMove(move)
			} else if !reflect.DeepEqual(told, move) {
				c.report.add(HistoryChanged, note.Begin, "a move was %+v, and is now %+v", *told, *move)
			}
		}
		if operation := note.Operation; operation != nil {
			told := operations[operation.ID]
			if told != nil && (told.BeganUnixUs != operation.BeganUnixUs || told.Outcome != "") {
				c.report.add(HistoryChanged, note.Begin, "an operation was %+v, and is now %+v", *told, *operation)
			} else {
				operations[operation.ID] = operation
			}
		}
	}
	for id := range c.slots {
		slices.SortFunc(c.slots[id].releases, func(a, b release) int { return cmp.Compare(a.closed, b.closed) })
	}
	c.checkOperations(slices.Collect(maps.Values(operations)))
	for _, move := range moves {
		if closed := fromMicroseconds(move.ClosedUnixUs); move.Aborted == "" && !c.running.meets(at(closed)) && !c.leftOpen(move.Of, closed) {
			c.report.add(MovedAfterEnd, closed, "epoch %d flipped %d slots when every operation had ended", move.Of.Epoch, len(move.Of.Slots))
		}
	}
}

func (c *checker) checkOperations(operations []*tier.Operation) {
	slices.SortFunc(operations, func(a, b *tier.Operation) int { return cmp.Compare(a.BeganUnixUs, b.BeganUnixUs) })
	c.operations = operations
	var running spans
	for _, operation := range operations {
		life := span{fromMicroseconds(operation.BeganUnixUs), fromMicroseconds(operation.EndedUnixUs)}
		if operation.Outcome == "" {
			c.report.add(Unfinished, life.begin, "operation %d never ended", operation.ID)
			continue
		}
		c.report.outcomes[operation.Outcome]++
		c.report.flowsMoved += operation.FlowsMoved
		running = append(running, life)
		if operation.SlotsMoved > 0 {
			c.report.operations++
		}
	}
	c.running = union(running)
	for _, fault := range c.faults {
		c.report.faultKinds[string(fault.Kind)]++
		if c.running.meets(at(fault.Begin + c.options.Slack)) {
			c.report.faultsInOperations++
		}
	}
}

// begunBy is how many operations began before t.
func (c *checker) begunBy(t instant) int {
	return sort.Search(len(c.operations), func(i int) bool { return fromMicroseconds(c.operations[i].BeganUnixUs) >= t })
}

// leftOpen says that the last operation gave up, which "ends at once", and that the move's flip was logged by the
// time that it was due. An operation that completes, or is cancelled, must wait for its moves.
func (c *checker) leftOpen(move tier.Move, closed instant) bool {
	begun := c.begunBy(closed)
	if begun == 0 {
		return false
	}
	last := c.operations[begun-1]
	life := span{fromMicroseconds(last.BeganUnixUs), fromMicroseconds(last.EndedUnixUs)}
	gaveUp := last.Outcome == "rolled_back" && last.Reason != "cancelled"
	return gaveUp && closed <= c.time.flipDue(move.Source.Instance(), move.Destination.Instance(), life)
}

func (c *checker) takeMove(move *tier.PastMove) {
	c.report.moves[cmp.Or(move.Aborted, "flipped")]++
	// Any other cause is a living party's word that there was no release.
	if move.Aborted == "" || move.Aborted == "fenced" {
		r := release{Move: move.Of, closed: fromMicroseconds(move.ClosedUnixUs), flipped: move.Aborted == ""}
		for _, id := range move.Of.Slots {
			c.slots[id].releases = append(c.slots[id].releases, r)
		}
	}
}
