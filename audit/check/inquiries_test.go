package check

import (
	"net/netip"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// served is the record of a flow that instance 0 served from 10 s to 20 s.
func served() script {
	s := newScript(plan.TCP)
	s.send(10*second, record.Forth, record.ACK, passes(0), 0)
	s.send(20*second, record.Forth, record.ACK, passes(0), 0)
	return s
}

func TestASearchTellsWhatTheClientSees(t *testing.T) {
	f := served().flows[0]
	found := func(backend, worker int) []tier.FoundFlow {
		found := tier.FoundFlow{Owner: tier.Party{Worker: worker}, Slot: f.slot}
		found.Flow.Ends = tier.Ends{Protocol: "tcp", Client: scriptedClient, Server: plan.VIP, Mapping: plan.VIPBackends[backend]}
		return []tier.FoundFlow{found}
	}
	for _, test := range []struct {
		name  string
		asked instant
		code  int
		found []tier.FoundFlow
		wrong bool
	}{
		{"the truth", 15 * second, tier.Yes, found(0, 0), false},
		{"another backend", 15 * second, tier.Yes, found(1, 0), true},
		{"another owner", 15 * second, tier.Yes, found(0, stranger), true},
		{"no such flow", 15 * second, tier.No, nil, true},
		{"which may be so after its last packet", 20 * second, tier.No, nil, false},
		{"no answer", 15 * second, tier.Unsure, nil, false},
	} {
		s, command := served(), record.Command{Flow: new(uint32), Code: test.code, Survey: tier.Survey{Flows: test.found}}
		s.checkSurveys([]record.Note{{Begin: start + test.asked, End: start + test.asked + second, Command: &command}})
		if wrong := s.report.Broken[Misreported] > 0; wrong != test.wrong {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestTheTiersOwnAuditFindsNoConflict(t *testing.T) {
	for _, code := range []int{tier.Yes, tier.No, tier.Unsure} {
		s := served()
		s.checkSurveys([]record.Note{{Command: &record.Command{Words: []string{"audit"}, Code: code}}})
		if wrong := s.report.Broken[Misreported] > 0; wrong != (code == tier.No) {
			t.Errorf("exit code %d: found %v", code, s.found())
		}
	}
}

func TestTheNATLogNamesTheHolderOrAGap(t *testing.T) {
	for _, test := range []struct {
		name   string
		client netip.AddrPort
		code   int
		wrong  bool
	}{
		{"the holder", scriptedClient, tier.Yes, false},
		{"another", netip.MustParseAddrPort("10.1.0.1:1024"), tier.Yes, true},
		{"nobody", netip.AddrPort{}, tier.No, true},
		{"a gap", netip.AddrPort{}, tier.Unsure, false},
	} {
		s := served()
		s.flows[0].balanced = false
		s.options.Who = func(public netip.AddrPort, _ time.Time) (tier.Ends, int) {
			return tier.Ends{Protocol: "tcp", Client: test.client, Server: plan.VIP, Mapping: public}, test.code
		}
		if s.checkNATLogs(); s.report.Broken[Misreported] > 0 != test.wrong {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestEvenTheShortestRunMustJudgeSomeOfEachKind(t *testing.T) {
	for missing := range 7 {
		s := served()
		s.options.LeastOperations = 1
		s.checkPackets(nil)
		r := s.report
		for i, judged := range []*int{&r.readings, &r.searches, &r.audits, &r.steered, &r.lateSYNs, &r.expired} {
			if i != missing {
				*judged = 1
			}
		}
		r.operations = 1
		if s.checkWorth(); (len(r.lacks) > 0) != (missing < 6) {
			t.Errorf("without kind %d: lacks %v", missing, r.lacks)
		}
	}
}
