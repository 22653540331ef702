package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ferry/audit/record"
)

// A Kind is a way to break a promise.
type Kind string

const (
	TwoOwners      Kind = "two owners"
	HistoryChanged Kind = "history changed"
	Stale          Kind = "stale answer"
	Misreported    Kind = "misreported"
	BegunUnasked   Kind = "begun unasked"
	MovedAfterEnd  Kind = "moved after the end"
	GoalMissed     Kind = "goal missed"
	Remapped       Kind = "remapped"
	PortConflict   Kind = "port conflict"
	Mistranslated  Kind = "mistranslated"
	Retired        Kind = "retired and given out"
	Lost           Kind = "lost"
	RefusedLate    Kind = "refused late"
	Duplicated     Kind = "duplicated"
	Reordered      Kind = "reordered"
	Corrupted      Kind = "corrupted"
	WronglyReset   Kind = "wrongly reset"
	WronglyRefused Kind = "wrongly refused"
	Unexpired      Kind = "not expired"
	LateHeir       Kind = "late heir"
	Unfinished     Kind = "unfinished"
	Paused         Kind = "paused"
	Crashed        Kind = "crashed"
	Grew           Kind = "grew"
	Uncredentialed Kind = "uncredentialed"
)

const (
	examplesShown = 12
	delayStep     = 10 * time.Microsecond
)

type example struct {
	at   instant
	text string
}

type Report struct {
	// Broken counts the findings of each kind.
	Broken   map[Kind]int
	examples map[Kind][]example
	// lacks are the reasons why the run proves too little.
	lacks []string

	seed           uint64
	run            span
	stalled, blind time.Duration
	linksStalled   time.Duration
	linkStalls     []string
	// undecided is the packets that were in time only if a link's stall was not the tier's own doing.
	undecided int
	// shed is the packets that the switches say they shed.
	shed int

	faults, faultsInOperations, operations, settings, flowsMoved, handOvers, slotDeaths int
	faultKinds, outcomes, moves, excused                                                map[string]int

	flows, diedWithOwner, reopened, expired, refusedNew, portsReused        int
	sent, arrived, errorsTranslated, sentOnWaking, slowByFault, slowByStall int
	streamsWhole, streamsExcused, streamBytes                               int

	readings, readingsInFaults, searches, audits, questions, holders, steered, lateSYNs int

	delays [maxPause/delayStep + 1]int
	// longestDelay leaves out harmed paths, and the time for which the machine stood still.
	longestDelay time.Duration
	// quickestHeir is the least time from a kill to an heir's first packet.
	quickestHeir time.Duration
	usage        []string
}

func newReport(seed uint64) *Report {
	return &Report{seed: seed, quickestHeir: forever, Broken: map[Kind]int{}, examples: map[Kind][]example{},
		faultKinds: map[string]int{}, outcomes: map[string]int{}, moves: map[string]int{}, excused: map[string]int{}}
}

// add keeps examples that are seconds apart, which are likely to have causes of their own.
func (r *Report) add(kind Kind, t instant, format string, values ...any) {
	r.Broken[kind]++
	near := func(e example) bool { return (e.at - t).Abs() < 2*time.Second }
	if kept := r.examples[kind]; len(kept) < examplesShown && !slices.ContainsFunc(kept, near) {
		r.examples[kind] = append(kept, example{t, fmt.Sprintf(format, values...)})
	}
}

func (r *Report) ExitCode() int {
	switch {
	case len(r.Broken) > 0:
		return 1
	case len(r.lacks) > 0:
		return 3
	}
	return 0
}

func (r *Report) medianDelay() string {
	seen := 0
	for step, count := range r.delays[:len(r.delays)-1] {
		seen += count
		if 2*seen >= r.arrived {
			return (time.Duration(step+1) * delayStep).String()
		}
	}
	return "over " + maxPause.String()
}

func list(counts map[string]int, separator string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, separator)
}

func (r *Report) String() string {
	var b strings.Builder
	line := func(title, format string, values ...any) {
		fmt.Fprintf(&b, "%-12s%s\n", title, strings.ReplaceAll(fmt.Sprintf(format, values...), "\n", "\n            "))
	}
	percent := func(d time.Duration) float64 { return 100 * d.Seconds() / r.run.length().Seconds() }
	line("run", "seed %d, %s", r.seed, r.run.length().Round(time.Second))
	line("faults", "%d, of which %d began during an operation: %s", r.faults, r.faultsInOperations, list(r.faultKinds, ", "))
	line("operations", "%d moved slots, with %d flows. Of all: %s; and %d changes of configuration",
		r.operations, r.flowsMoved, list(r.outcomes, ", "), r.settings)
	line("moves", "%s; slots were seen to change hands %d times, and to die %d times", list(r.moves, ", "), r.handOvers, r.slotDeaths)
	if r.quickestHeir < forever {
		line("heirs", "none served sooner than %s after a kill", r.quickestHeir.Round(time.Millisecond))
	}
	line("flows", "%d: %d died with their owner (%d reopened by a late SYN), %d were refused by an heir, %d expired; ports were reused %d times\n"+
		"%d were to be steered round a backend that was down",
		r.flows, r.diedWithOwner, r.reopened, r.refusedNew, r.expired, r.portsReused, r.steered)
	line("packets", "%d sent, %d came out (%d of them ICMP errors), and %d more from a fenced worker as it woke",
		r.sent, r.arrived, r.errorsTranslated, r.sentOnWaking)
	line("excused", "%s", list(r.excused, "\n"))
	line("shed", "%d by the switches' own count, which excuses nothing", r.shed)
	line("kernel TCP", "%d streams whole, %d excused, %d MiB hashed", r.streamsWhole, r.streamsExcused, r.streamBytes>>20)
	line("answers", "%d reads, %d of them asked of a coordinator during its fault; %d searches for live flows; %d whole audits\n"+
		"the NAT logs named the holder for %d of %d questions", r.readings, r.readingsInFaults, r.searches, r.audits, r.holders, r.questions)
	line("delay", "median %s; at most %s where no fault or stall was in the way", r.medianDelay(), r.longestDelay)
	line("left out", "of the packets that took over %s, %d had a fault on their path and %d met a stall\n"+
		"some core was stalled for %.1f%% of the run, and the audit was blind for %.1f%%",
		maxPause, r.slowByFault, r.slowByStall, percent(r.stalled), percent(r.blind))
	if len(r.linkStalls) > 0 {
		line("links", "some link was stalled for %.2f%% of the run. The worst:\n%s", percent(r.linksStalled), strings.Join(r.linkStalls, "\n"))
	}
	line("growth", "%s", strings.Join(r.usage, "\n"))
	for _, kind := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "\nBROKEN: %s, %d times\n", kind, r.Broken[kind])
		for _, example := range r.examples[kind] {
			fmt.Fprintf(&b, "  %s %s\n", record.Clock(example.at), example.text)
		}
	}
	fmt.Fprintf(&b, "\n%s%s\n", [...]string{0: "PASS", 1: "FAIL", 3: "PROVES TOO LITTLE"}[r.ExitCode()], strings.Join(append([]string{""}, r.lacks...), "; "))
	return b.String()
}
