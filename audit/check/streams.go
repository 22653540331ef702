package check

import (
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// checkStreams judges the connections of the kernel's TCP, of which only the ends were seen.
func (c *checker) checkStreams(notes []record.Note) {
	for _, note := range notes {
		if note.Stream != nil {
			c.checkStream(note.Stream, span{note.Begin, note.End})
		}
	}
}

func (c *checker) checkStream(stream *record.Stream, life span) {
	balanced := stream.Server == plan.KernelVIP
	slotID := c.plan.Slot(plan.TCP, balanced, stream.Client, stream.Server)
	s, r := &c.slots[slotID], c.report
	r.streamBytes += stream.Bytes
	if stream.SentHash != stream.ReadHash {
		r.add(Corrupted, life.end, "the kernel's stream from %s came back with another hash", stream.Client)
	}
	if stream.Connected != 0 && (balanced && stream.SeenAs != stream.Client || !balanced && plan.SlotOfPort(stream.SeenAs) != slotID) {
		r.add(Mistranslated, life.begin, "the kernel's stream from %s, of slot %d, was seen as %s", stream.Client, slotID, stream.SeenAs)
	}
	if !balanced && stream.LastRead != 0 {
		// The reader may have woken late, so only a stream that it read for a while is known to have lived that long.
		held := span{stream.Connected, max(stream.Connected, stream.LastRead-time.Second)}
		c.holdings[stream.SeenAs] = append(c.holdings[stream.SeenAs], holding{held, held.end, "the kernel's stream from " + stream.Client.String()})
	}
	harmed := false
	for switchID := range plan.Switches {
		harmed = harmed || len(c.harms(slotID, switchID, life)) > 0
	}
	switch {
	case stream.Failure == "":
		r.streamsWhole++
	case s.diedDuring(life), stream.TimedOut && harmed:
		r.streamsExcused++
	default:
		r.add(WronglyReset, life.end, "the kernel's stream from %s, of slot %d, failed after %s: %s", stream.Client, slotID, life.length(), stream.Failure)
	}
}
