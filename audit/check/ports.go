package check

import (
	"cmp"
	"fmt"
	"slices"

	"ferry/audit/plan"
)

// A holding is the time for which a public port was one flow's.
type holding struct {
	span
	// free is the soonest that another flow may have it: after a close or an idle timeout, unless its owner dies.
	free instant
	name string
}

func (c *checker) checkPorts() {
	for number := range c.flows {
		if f := &c.flows[number]; !f.balanced && f.first != 0 {
			free := f.refreshed + f.lifetime()
			if f.resetUnseen != 0 {
				free = min(free, f.resetUnseen+plan.PortHoldDown)
			}
			c.holdings[f.mapping] = append(c.holdings[f.mapping], holding{span{f.first, f.last}, free, fmt.Sprint("flow ", number)})
		}
	}
	for public, holdings := range c.holdings {
		slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(a.begin, b.begin) })
		for i, next := range holdings[1:] {
			c.report.portsReused++
			if old := holdings[i]; next.begin <= old.end {
				c.report.add(PortConflict, next.begin, "%s got %s, which %s used for %s more", next.name, public, old.name, old.end-next.begin)
			} else if next.begin < old.free && !c.slots[plan.SlotOfPort(public)].diedDuring(span{old.end + 1, next.begin}) {
				// A death ends with the heir's first packet, and does not free that packet's port.
				c.report.add(PortConflict, next.begin, "%s got %s %s too soon after %s", next.name, public, old.free-next.begin, old.name)
			}
		}
	}
}
