package record

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"ferry/audit/plan"
)

const FaultsFile = "faults.txt"

type FaultKind string

const (
	Kill      FaultKind = "kill" // until it is started again
	Freeze    FaultKind = "freeze"
	Partition FaultKind = "partition"
	OneWay    FaultKind = "one-way" // loses what Nodes send
	Loss      FaultKind = "loss"
	Term      FaultKind = "term" // SIGTERM, until the node is started again, and a switch is ready
)

// A Fault is a line `BEGIN END KIND NODES [OTHERS] [# remark]`, with the times in Unix seconds.
type Fault struct {
	Begin, End Time
	Kind       FaultKind
	Nodes      []string
	// Others are the far ends of the harmed links.
	Others []string
	Remark string
}

func (f Fault) OnLinks() bool { return f.Kind == Partition || f.Kind == OneWay || f.Kind == Loss }

func (f Fault) String() string {
	return fmt.Sprintf("%.6f %.6f %s %s %s # %s %s", f.Begin.Seconds(), f.End.Seconds(), f.Kind,
		strings.Join(f.Nodes, ","), strings.Join(f.Others, ","), Clock(f.Begin), f.Remark)
}

func ReadFaults(path string, p *plan.Plan) (faults []Fault, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for number, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			fault, err := parseFault(words, p)
			if err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, number+1, err)
			}
			faults = append(faults, fault)
		}
	}
	return faults, nil
}

func parseFault(words []string, p *plan.Plan) (f Fault, err error) {
	if len(words) < 4 || len(words) > 5 {
		return f, fmt.Errorf("write BEGIN END KIND NODES [OTHERS]")
	}
	begin, badBegin := strconv.ParseFloat(words[0], 64)
	end, badEnd := strconv.ParseFloat(words[1], 64)
	if badBegin != nil || badEnd != nil || end < begin {
		return f, fmt.Errorf("BEGIN and END are Unix seconds, in that order")
	}
	f = Fault{Begin: Time(begin * float64(time.Second)), End: Time(end * float64(time.Second)), Kind: FaultKind(words[2])}
	if kinds := []FaultKind{Kill, Freeze, Partition, OneWay, Loss, Term}; !slices.Contains(kinds, f.Kind) {
		return f, fmt.Errorf("KIND is one of %v", kinds)
	}
	if f.Nodes, err = resolve(words[3], p); err != nil || !f.OnLinks() {
		return f, err
	}
	if len(words) < 5 {
		return f, fmt.Errorf("a fault on links needs OTHERS, which may be `others`")
	}
	f.Others, err = resolve(words[4], p)
	// `others` is whatever the far side does not name. A node that both sides name is cut off from the rest of each.
	if words[3] == "others" {
		f.Nodes = without(f.Nodes, f.Others)
	} else if slices.Contains(strings.Split(words[4], ","), "others") {
		f.Others = without(f.Others, f.Nodes)
	}
	return f, err
}

func without(names, unwanted []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(unwanted, name) })
}

// resolve takes names of nodes, addresses of hosts, `client` and `others`.
func resolve(list string, p *plan.Plan) (names []string, err error) {
	for word := range strings.SplitSeq(list, ",") {
		before := len(names)
		if word == "others" || word == plan.ClientName || word == p.Client.Addr().String() {
			names = append(names, plan.ClientName)
		}
		for _, node := range p.Nodes {
			if word == "others" || word == node.Name() || word == node.Host.String() {
				names = append(names, node.Name())
			}
		}
		if len(names) == before {
			return nil, fmt.Errorf("%q is neither a node, like instance-0, nor a host's address in the plan", word)
		}
	}
	return names, nil
}
