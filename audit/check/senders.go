package check

import (
	"net/netip"

	"ferry/audit/record"
)

// senders says which worker a packet came from. Each process has new source ports, which another may have had before.
type senders map[netip.AddrPort][]tenure

type tenure struct {
	since  instant
	worker int
}

func (s senders) add(address netip.AddrPort, since instant, worker int) {
	s[address] = append(s[address], tenure{since, worker})
}

func (s senders) learn(notes []record.Note) {
	for _, note := range notes {
		for address, worker := range note.SourcePorts {
			s.add(address, note.Begin, worker)
		}
	}
}

// of is the last worker that took the event's source port before it.
func (s senders) of(e record.Event) (worker int, known bool) {
	var last tenure
	for _, t := range s[e.From] {
		if last.since <= t.since && t.since <= e.At {
			last, known = t, true
		}
	}
	return last.worker, known
}

func (s senders) name(e record.Event) string {
	worker, _ := s.of(e)
	return workerName(worker)
}
