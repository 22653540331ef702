package check

import (
	"slices"
	"sync"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// Each question reads all the NAT logs, so there are few, and several run at once.
const natQuestions, natAskers = 120, 4

func (f *flow) ends() tier.Ends {
	protocol := map[uint8]string{plan.TCP: "tcp", plan.UDP: "udp", plan.ICMP: "icmp"}[f.protocol]
	return tier.Ends{Protocol: protocol, Client: f.client, Server: f.server, Mapping: f.mapping}
}

// live is when the tier surely had the flow open: a packet had come out, and one that was yet to be sent did too.
func (f *flow) live() span {
	if f.closed != 0 {
		return span{f.first, min(f.refreshed, f.closed)}
	}
	return span{f.first, f.refreshed}
}

// checkSurveys compares what `ferry flow` and `ferry audit` said with what the client saw. Either may fail to answer.
func (c *checker) checkSurveys(notes []record.Note) {
	for _, note := range notes {
		switch command := note.Command; {
		case command == nil || command.Code == tier.Unsure:
		case command.Flow != nil:
			c.checkSearch(command, span{note.Begin, note.End})
		case command.Words[0] != "audit":
		case command.Code == tier.Yes:
			c.report.audits++
		default:
			c.report.add(Misreported, note.Begin, "`ferry audit` ended with %d, and found %v: %s", command.Code, command.Survey.Conflicts, command.Said)
		}
	}
}

func (c *checker) checkSearch(command *record.Command, asked span) {
	f := &c.flows[*command.Flow]
	if live := f.live(); f.first == 0 || asked.begin < live.begin || live.end < asked.end {
		return
	}
	c.report.searches++
	owners := c.slots[f.slot].owners(span{asked.begin - c.options.Slack - tableLag, asked.end + c.options.Slack + tableLag})
	wrong := func(found tier.FoundFlow) bool {
		return found.Flow.Ends != f.ends() || found.Slot != f.slot || !slices.Contains(owners, found.Owner.Instance())
	}
	// No other flow has its client's address, or its public port.
	if found := command.Survey.Flows; command.Code != tier.Yes || len(found) == 0 || slices.ContainsFunc(found, wrong) {
		c.report.add(Misreported, asked.begin, "flow %d %s was live with %s on instances %v, and %v ended with %d: %+v",
			*command.Flow, f, f.mapping, owners, command.Words, command.Code, found)
	}
}

// A question is a time at which a NAT flow surely had its port.
type question struct {
	flow *flow
	at   instant
}

// questions are about the two ends of flows' lives. Half are of flows that died with their owner, if so many did.
func (c *checker) questions() []question {
	margin := maxPause + c.options.Slack
	var ordinary, died []question
	for number := range c.flows {
		f := &c.flows[number]
		if live := f.live(); !f.balanced && f.first != 0 && live.length() > 2*margin {
			q := question{f, [...]instant{live.begin + margin, live.end - margin}[number%2]}
			if f.over && c.slots[f.slot].diedDuring(span{f.last, f.last + plan.UDPTimeout}) {
				died = append(died, q)
			} else {
				ordinary = append(ordinary, q)
			}
		}
	}
	died = spread(died, natQuestions/2)
	return append(died, spread(ordinary, natQuestions-len(died))...)
}

// spread picks so many at most, evenly.
func spread[T any](all []T, most int) (picked []T) {
	most = min(most, len(all))
	for i := range most {
		picked = append(picked, all[i*len(all)/most])
	}
	return picked
}

// checkNATLogs wants each answer to be the flow that had the port, or to say that the logs have a gap.
func (c *checker) checkNATLogs() {
	if c.options.Who == nil {
		return
	}
	questions := c.questions()
	holders, codes := make([]tier.Ends, len(questions)), make([]int, len(questions))
	var asking sync.WaitGroup
	for asker := range natAskers {
		asking.Go(func() {
			for i := asker; i < len(questions); i += natAskers {
				holders[i], codes[i] = c.options.Who(questions[i].flow.mapping, time.Unix(0, int64(questions[i].at)))
			}
		})
	}
	asking.Wait()
	for i, q := range questions {
		switch {
		case codes[i] == tier.Yes && holders[i] == q.flow.ends():
			c.report.holders++
		case codes[i] == tier.Yes || codes[i] == tier.No:
			c.report.add(Misreported, q.at, "%s had %s, and `ferry who` ended with %d: %+v", q.flow, q.flow.mapping, codes[i], holders[i])
		}
	}
	c.report.questions = len(questions)
}
