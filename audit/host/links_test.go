package host

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"ferry/audit/record"
)

const ms, lost = time.Millisecond, -1

var client, here, there = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")

// stalls is what is noted of a minute of probes from a third host, whose clock is 40 ms behind the client's, at one
// whose clock is 70 ms ahead. All other times are the client's.
func stalls(transit func(sent record.Time) time.Duration) (noted [][2]record.Time) {
	all := newLinks(here, client)
	for sent := record.Time(0); sent < time.Minute; sent += record.ProbeEvery {
		all.hear(client, sent, sent+ms+70*ms)
		if transit(sent) == lost {
			continue
		}
		if note, late := all.hear(there, sent-40*ms, sent+transit(sent)+70*ms); late && *note.Link == (record.Link{From: there, To: here}) {
			noted = append(noted, [2]record.Time{note.Begin, note.End})
		}
	}
	return noted
}

// between has the probes of some time fare differently from the rest.
func between(begin, end record.Time, odd func(sent record.Time) time.Duration) func(record.Time) time.Duration {
	return func(sent record.Time) time.Duration {
		if begin <= sent && sent < end {
			return odd(sent)
		}
		return ms
	}
}

func TestOnlyAProbeThatIsLateShowsAStall(t *testing.T) {
	const begin, end = 30 * time.Second, 30*time.Second + 260*ms
	always := func(transit time.Duration) func(record.Time) time.Duration {
		return func(record.Time) time.Duration { return transit }
	}
	for _, test := range []struct {
		name    string
		transit func(record.Time) time.Duration
		want    [][2]record.Time
	}{
		{"clocks that differ", always(ms), nil},
		{"clocks that drift", func(sent record.Time) time.Duration { return ms + sent/4000 }, nil},
		{"a long link", always(80 * ms), nil},
		{"a cut", between(begin, end, always(lost)), nil},
		{"a stall", between(begin, end, func(sent record.Time) time.Duration { return end - sent + ms }), [][2]record.Time{{begin, end}}},
		{"a queue", between(begin, begin+10*ms, always(21*ms)), [][2]record.Time{{begin, begin + 20*ms}, {begin + 5*ms, begin + 25*ms}}},
	} {
		if got := stalls(test.transit); !slices.Equal(got, test.want) {
			t.Errorf("%s: noted %v, and not %v", test.name, got, test.want)
		}
	}
}
