// Package check judges a record against the promises. It trusts only what was seen from outside.
package check

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

type Options struct {
	// Slack is how far the faults' times and the hosts' clocks may be out.
	Slack                        time.Duration
	LeastOperations, LeastFaults int
	// Who is nil if there are no NAT logs to ask.
	Who tier.Who
}

type checker struct {
	plan    *plan.Plan
	options Options
	faults  []record.Fault
	report  *Report
	senders senders

	flows   []flow
	packets []packet
	// refusals and reopenings are judged once the deaths are known.
	refusals, reopenings []ending
	// lateReplies passed after their flows should have expired.
	lateReplies []ending
	holdings    map[netip.AddrPort][]holding
	slots       [plan.Slots]slot
	lastCalls   map[waking]call
	// passed is when the packets that came out by way of each switch were sent.
	passed [plan.Switches]spans
	links  lateLinks
	sheds  sheds
	// operations is in the order in which they began, and running is when any did.
	operations []*tier.Operation
	running    spans
	// time is nil until the packets have been read, since it depends on them.
	time *timeline
}

// Check reads the record from anywhere under dir.
func Check(p *plan.Plan, dir string, faults []record.Fault, options Options) (*Report, error) {
	c := newChecker(p, faults, options)
	notes, err := record.ReadNotes(dir)
	if err != nil {
		return nil, err
	}
	c.senders.learn(notes)
	paths, err := record.Find(dir, record.PacketsFile)
	if err != nil || len(paths) != 1 {
		return nil, fmt.Errorf("%s must hold one %s, and holds %d (%v)", dir, record.PacketsFile, len(paths), err)
	}
	if err := record.ReadPackets(paths[0], c.take); err != nil {
		return nil, err
	}
	if len(c.packets) == 0 {
		return nil, fmt.Errorf("%s has no packets", paths[0])
	}
	c.checkPackets(notes)
	c.checkStreams(notes)
	c.checkPorts()
	c.checkSettings(notes)
	c.checkHealth(notes)
	c.checkCommands(notes)
	c.checkReadings(notes)
	c.checkSurveys(notes)
	c.checkNATLogs()
	c.checkGrowth(notes)
	c.checkWorth()
	return c.report, nil
}

// checkPackets checks what a fault may excuse, and so must wait for the whole record.
func (c *checker) checkPackets(notes []record.Note) {
	c.report.run = span{c.packets[0].sent, c.packets[len(c.packets)-1].sent}
	for id := range c.passed {
		c.passed[id] = union(c.passed[id])
	}
	c.time, c.links = newTimeline(c.faults, 2*c.options.Slack, notes, c.passed), findLateLinks(notes)
	c.sheds = findSheds(notes)
	c.report.shed = c.sheds.total()
	c.checkHistory(notes)
	c.findDeaths(firstMoves(notes))
	for id := range c.slots {
		c.slots[id].findHeirs()
	}

	c.checkOwners()
	c.checkGoals(notes)
	c.checkOrigins(notes)
	c.checkRefusals(notes)
	c.checkLateReplies()
	c.checkReopenings()
	c.checkLosses()
	c.checkDelays()
}

func newChecker(p *plan.Plan, faults []record.Fault, options Options) *checker {
	c := &checker{plan: p, options: options, faults: slices.Clone(faults), report: newReport(p.Seed),
		senders: senders{}, holdings: map[netip.AddrPort][]holding{}, lastCalls: map[waking]call{}}
	// Each fault is widened both ways, so it truly began, or ended, within twice the slack of the time that it now has.
	for i := range c.faults {
		c.faults[i].Begin -= options.Slack
		c.faults[i].End += options.Slack
	}
	for _, node := range p.All(plan.Instance) {
		for worker := range plan.Workers {
			c.senders.add(netip.AddrPortFrom(node.Host, node.Listen().Port()+uint16(worker)), 0, node.ID*plan.WorkerStride+worker)
		}
	}
	return c
}

func workerName(worker int) string {
	return fmt.Sprintf("worker %d.%d", instanceOf(worker), worker%plan.WorkerStride)
}

// checkWorth keeps a run that tested little from passing.
func (c *checker) checkWorth() {
	r := c.report
	r.faults, r.stalled, r.blind = len(c.faults), c.time.stalls.within(r.run), c.time.blind.within(r.run)
	stalledLinks := c.links.stalled()
	r.linksStalled, r.linkStalls = stalledLinks.within(r.run), c.links.worstFirst()
	lack := func(lacks bool, format string, values ...any) {
		if lacks {
			r.lacks = append(r.lacks, fmt.Sprintf(format, values...))
		}
	}
	lack(r.operations < c.options.LeastOperations, "fewer than %d operations moved a slot", c.options.LeastOperations)
	lack(r.faults < c.options.LeastFaults, "there were fewer than %d faults", c.options.LeastFaults)
	judged := min(r.readings, r.searches, r.audits, r.steered, r.lateSYNs, r.expired)
	lack(2*judged < c.options.LeastOperations, "too few reads, searches, audits, health checks, late SYNs or idle flows were judged")
	lack(2*r.holders < r.questions, "the NAT logs answered under half of the questions")
	lack(2*r.arrived < len(c.packets), "under half of the packets came out")
	lack(r.undecided > 0, "%d packets were late on a link that the tier itself may have filled", r.undecided)
	lack(10*union(c.time.blind, stalledLinks).within(r.run) > r.run.length(), "the audit was blind, or a link was stalled, for over a tenth of the run")
}
