package local

import (
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"ferry/audit/plan"
	"ferry/audit/tier"
)

// sharedHosts is how many hosts the switches and instances are dealt out over, or 0 if each has its own. Ferry takes a
// network namespace for a host, and uses rings only within one.
type sharedHosts int

func (s sharedHosts) together(a, b plan.Node) bool {
	shares := func(node plan.Node) bool { return node.Kind == plan.Switch || node.Kind == plan.Instance }
	return a == b || s > 0 && shares(a) && shares(b) && a.ID%int(s) == b.ID%int(s)
}

// widen is every node of the hosts that these nodes are on, in the plan's order.
func (s sharedHosts) widen(p *plan.Plan, nodes []plan.Node) []plan.Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node plan.Node) bool {
		return !slices.ContainsFunc(nodes, func(other plan.Node) bool { return s.together(node, other) })
	})
}

// cutWhole makes each blow at links fall between whole hosts. The bridge cannot part the nodes of one, and a record that
// said it had would excuse too much. Kills and freezes still strike one node, and leave its neighbours running.
func (s sharedHosts) cutWhole(p *plan.Plan, blows []blow) []blow {
	for index := range blows {
		b := &blows[index]
		if s == 0 || b.strikesProcesses() {
			continue
		}
		few, many := &b.nodes, &b.others
		if len(*few) > len(*many) {
			few, many = many, few
		}
		*few = s.widen(p, *few)
		isAmongFew := func(node plan.Node) bool { return slices.Contains(*few, node) }
		if *many = slices.DeleteFunc(s.widen(p, *many), isAmongFew); len(*many) == 0 {
			*many = slices.DeleteFunc(slices.Clone(p.Nodes), isAmongFew)
		}
	}
	return blows
}

// checkTransport keeps a run from passing on another transport than it was meant for.
func (d *driver) checkTransport() error {
	wanted := d.shared > 0 && os.Getenv("FERRY_FABRIC") != "udp"
	if rings := d.logTransport(); (rings > 0) != wanted {
		return fmt.Errorf("the switches have %d rings, which is not the transport that was asked for", rings)
	}
	return nil
}

// logTransport returns the number of rings, as the switches count them.
func (d *driver) logTransport() int {
	sums := map[string]int{}
	for _, node := range d.Plan.All(plan.Switch) {
		samples, err := tier.Metrics(node)
		if err != nil {
			log.Printf("%s gives no metrics: %v", node.Name(), err)
		}
		for _, sample := range samples {
			sums[strings.TrimPrefix(sample.Name, "ferry_switch_")] += int(sample.Value)
		}
	}
	log.Printf("the switches have %d rings, and have put %d of %d packets in one since each last started",
		sums["rings"], sums["ring_packets_total"], sums["packets_total"])
	return sums["rings"]
}
