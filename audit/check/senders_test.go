package check

import (
	"net/netip"
	"testing"

	"ferry/audit/record"
)

func TestAPortIsOfTheLastWorkerThatTookItAndOtherwiseOfNobody(t *testing.T) {
	port, other, s := netip.MustParseAddrPort("192.0.2.10:40000"), netip.MustParseAddrPort("192.0.2.10:40001"), senders{}
	s.learn([]record.Note{{Begin: 20, SourcePorts: map[netip.AddrPort]int{port: 16}}, {Begin: 10, SourcePorts: map[netip.AddrPort]int{port: 1}}})
	for _, test := range []struct {
		from   netip.AddrPort
		at     instant
		worker int
		known  bool
	}{{port, 5, 0, false}, {port, 15, 1, true}, {port, 25, 16, true}, {other, 25, 0, false}} {
		if worker, known := s.of(record.Event{From: test.from, At: test.at}); worker != test.worker || known != test.known {
			t.Errorf("%+v: got %d, %t", test, worker, known)
		}
	}
}
