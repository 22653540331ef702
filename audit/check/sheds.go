package check

import (
	"fmt"

	"ferry/audit/record"
)

// sheds is the notes of what the switches say they shed. They go into the report, and into no verdict.
type sheds []record.Note

func findSheds(notes []record.Note) (s sheds) {
	for _, note := range notes {
		if note.Shed != nil {
			s = append(s, note)
		}
	}
	return s
}

func (s sheds) total() (packets int) {
	for _, note := range s {
		packets += note.Shed.Packets
	}
	return packets
}

// remark says whether a lost packet can have been shed: by what its switch counted while the packet may have been in it.
func (s sheds) remark(switchID int, inside span) string {
	packets := 0
	for _, note := range s {
		if note.Shed.Switch == switchID && inside.meets(span{note.Begin, note.End}) {
			packets += note.Shed.Packets
		}
	}
	if packets == 0 {
		return "; not shed, by that switch's count"
	}
	return fmt.Sprintf("; perhaps shed: that switch shed %d about then", packets)
}
