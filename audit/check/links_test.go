package check

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

const ms = time.Millisecond

// late is a probe that waited on a link.
func late(from, to netip.Addr, begin instant, wait time.Duration) []record.Note {
	return []record.Note{{Begin: start + begin, End: start + begin + wait, Link: &record.Link{From: from, To: to}}}
}

func TestALinkExcusesOnlyTheDelayThatItsProbesSaw(t *testing.T) {
	type kinds = []Kind
	const sent = 11 * second
	client, ingress, owner, other := tested.Client.Addr(), tested.All(plan.Switch)[0].Host, tested.All(plan.Instance)[0].Host, tested.All(plan.Instance)[2].Host
	slow := except(fate{record.Arrived, 0, 260 * ms})
	var queue []record.Note
	for begin := 10 * second; begin < 12*second; begin += record.ProbeEvery {
		queue = append(queue, late(ingress, owner, begin, 20*ms)...)
	}
	for _, test := range []struct {
		name   string
		fateAt func(instant) fate
		notes  []record.Note
		want   kinds
	}{
		{"no probe was late", slow, nil, kinds{Paused}},
		{"on the way to its switch", slow, late(client, ingress, sent, 255*ms), nil},
		{"from there to its owner", slow, late(ingress, owner, sent, 255*ms), nil},
		{"from there to the client", slow, late(owner, client, sent, 255*ms), nil},
		{"on two links in turn", slow, append(late(client, ingress, sent, 125*ms), late(owner, client, sent+130*ms, 125*ms)...), nil},
		{"on two at once", slow, append(late(client, ingress, sent, 125*ms), late(ingress, owner, sent, 125*ms)...), kinds{Paused}},
		{"for all but 49 ms", slow, late(client, ingress, sent, 211*ms), nil},
		{"for all but 51 ms", slow, late(client, ingress, sent, 209*ms), kinds{Paused}},
		{"in the other direction", slow, late(ingress, client, sent, 255*ms), kinds{Paused}},
		{"to another host", slow, late(client, other, sent, 255*ms), kinds{Paused}},
		{"mostly before it was sent", slow, late(client, ingress, sent-200*ms, 255*ms), kinds{Paused}},
		{"once it had crossed", slow, late(client, ingress, sent+30*ms, 255*ms), kinds{Paused}},
		{"before it came to cross", slow, late(owner, client, sent-25*ms, 255*ms), kinds{Paused}},
		{"every probe was a little late", slow, queue, kinds{Paused}},
		{"a loss", except(fate{}), late(client, ingress, sent, 255*ms), kinds{Lost}},
		{"a loss in a long stall", except(fate{}), late(client, ingress, sent-second, 2*second), kinds{Lost}},
		{"a second owner", except(fate{record.Arrived, stranger, ms}), late(owner, client, sent-second, 2*second), kinds{TwoOwners}},
	} {
		if got := judge(test.fateAt, nil, test.notes); !slices.Equal(got, test.want) {
			t.Errorf("%s: found %v, and not %v", test.name, got, test.want)
		}
	}
}

func TestALinkExcusesNoReordering(t *testing.T) {
	c := follow(func(instant) fate { return passes(0) }, nil)
	overtaken := uint32(len(c.packets))
	for _, sent := range []instant{25 * second, 25*second + ms} {
		c.take(record.Event{What: record.Sent, At: start + sent, Flags: record.ACK})
	}
	c.take(outcome(overtaken+1, 25*second+ms, passes(0)))
	c.take(outcome(overtaken, 25*second, fate{record.Arrived, 0, 260 * ms}))
	c.checkPackets(late(tested.All(plan.Instance)[0].Host, tested.Client.Addr(), 25*second, 260*ms))
	if len(c.report.Broken) != 1 || c.report.Broken[Reordered] != 1 {
		t.Errorf("found %v", c.report.Broken)
	}
}

func TestARefusalMayBeHeldUpOnALinkToo(t *testing.T) {
	const last = 24950 * ms
	fateAt := func(t instant) fate {
		if t == last {
			return fate{record.Refused, heir, 260 * ms}
		}
		return dies(13 * second)(t)
	}
	faults, client := []record.Fault{killed(10*second, "instance-0")}, tested.Client.Addr()
	if got := judge(fateAt, faults, late(client, tested.All(plan.Switch)[0].Host, last, 255*ms)); len(got) > 0 {
		t.Errorf("on its own link: found %v", got)
	}
	if got := judge(fateAt, faults, late(client, tested.All(plan.Switch)[1].Host, last, 255*ms)); !slices.Equal(got, []Kind{Lost}) {
		t.Errorf("on another: found %v", got)
	}
	for mended, undecided := range map[instant]int{last - second: 0, last - 100*ms: 1} {
		backlog := record.Fault{Begin: start + mended - 100*ms, End: start + mended, Kind: record.Freeze, Nodes: []string{"switch-1"}}
		c := follow(fateAt, append(faults, backlog))
		c.checkPackets(late(client, tested.All(plan.Switch)[0].Host, last, 255*ms))
		if len(c.report.Broken) > 0 || c.report.undecided != undecided {
			t.Errorf("%s after a mend: %d undecided, and found %v", last-mended, c.report.undecided, c.report.Broken)
		}
	}
}

func TestStalledLinksMakeARunProveTooLittle(t *testing.T) {
	for stall, want := range map[time.Duration]int{2 * second: 0, 3 * second: 3} {
		c := follow(func(instant) fate { return passes(0) }, nil)
		c.checkPackets(late(plan.Pool[2], plan.Pool[3], 10*second, stall))
		if c.checkWorth(); c.report.ExitCode() != want {
			t.Errorf("a stall of %s in 25 s:\n%s", stall, c.report)
		}
	}
}

func TestAStallThatTheTierMayHaveCausedIsNoPass(t *testing.T) {
	const sent, pass, tooLittle = 11 * second, 0, 3
	operation := func(begin, end instant) []record.Note {
		notes := moved(heir, stranger, end, "deadline")
		notes[1].Operation.BeganUnixUs = (start + begin).Microseconds()
		return notes[1:]
	}
	for _, test := range []struct {
		name    string
		delay   time.Duration
		faults  []record.Fault
		history []record.Note
		want    int
	}{
		{"the tier was at rest", 260 * ms, nil, operation(9*second, 10*second), pass},
		{"it was copying state", 260 * ms, nil, operation(sent-5*ms, sent+300*ms), tooLittle},
		{"it began to only later", 260 * ms, nil, operation(sent+100*ms, sent+300*ms), pass},
		{"the packet was in time all the same", 40 * ms, nil, operation(sent-5*ms, sent+300*ms), pass},
		{"another switch was sending its backlog", 260 * ms, []record.Fault{fault(record.Freeze, 900*ms, "switch-1")}, nil, tooLittle},
		{"or the end of it, 850 ms after the mend", 260 * ms, []record.Fault{fault(record.Freeze, 150*ms, "switch-1")}, nil, tooLittle},
		{"it had sent it, 950 ms after", 260 * ms, []record.Fault{fault(record.Freeze, 50*ms, "switch-1")}, nil, pass},
	} {
		c := follow(except(fate{record.Arrived, 0, test.delay}), test.faults)
		c.checkPackets(append(late(tested.All(plan.Instance)[0].Host, tested.Client.Addr(), sent, test.delay), test.history...))
		if c.checkWorth(); c.report.ExitCode() != test.want {
			t.Errorf("%s:\n%s", test.name, c.report)
		}
	}
}
