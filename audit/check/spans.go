package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"ferry/audit/record"
)

type instant = record.Time

const forever = instant(1 << 62)

type span struct{ begin, end instant }

func (s span) meets(other span) bool { return s.begin <= other.end && other.begin <= s.end }
func (s span) length() time.Duration { return s.end - s.begin }

func at(t instant) span { return span{t, t} }

// spans are in order, and apart.
type spans []span

func union(lists ...spans) (merged spans) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.begin, b.begin) })
	for _, s := range all {
		if last := len(merged) - 1; last >= 0 && s.begin <= merged[last].end {
			merged[last].end = max(merged[last].end, s.end)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// meeting is those that meet s.
func (list spans) meeting(s span) spans {
	list = list[sort.Search(len(list), func(i int) bool { return list[i].end >= s.begin }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].begin > s.end })]
}

func (list spans) meets(s span) bool { return len(list.meeting(s)) > 0 }

func (list spans) within(s span) (total time.Duration) {
	for _, part := range list.meeting(s) {
		total += min(part.end, s.end) - max(part.begin, s.begin)
	}
	return total
}

// common is when both lists hold.
func (list spans) common(other spans) (both spans) {
	for _, s := range list {
		for _, part := range other.meeting(s) {
			both = append(both, span{max(s.begin, part.begin), min(s.end, part.end)})
		}
	}
	return both
}

// extended has each span last longer.
func (list spans) extended(by time.Duration) spans {
	longer := slices.Clone(list)
	for i := range longer {
		longer[i].end += by
	}
	return union(longer)
}

// after is when a clock that starts at t, and stands still during the spans, has run for d.
func (list spans) after(t instant, d time.Duration) instant {
	for _, s := range list.meeting(span{t, forever}) {
		if s.begin >= t+d {
			break
		}
		d -= max(0, s.begin-t)
		t = s.end
	}
	return t + d
}

// before is when such a clock must start, to have run for d at t.
func (list spans) before(t instant, d time.Duration) instant {
	for _, s := range slices.Backward(list.meeting(span{0, t})) {
		if s.end <= t-d {
			break
		}
		d -= max(0, t-s.end)
		t = s.begin
	}
	return t - d
}
