package host

import (
	"fmt"
	"net/netip"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// "A worker takes four from the kernel when it starts."
const sourcePorts = 4

// noteSourcePorts records which worker has which port, since nothing in a packet says. It asks often, to know before the
// process can be killed. A packet from a port that it missed fails the run.
func (h Host) noteSourcePorts(node plan.Node, p *Process, born record.Time) {
	ports := map[netip.AddrPort]int{}
	for len(ports) < sourcePorts*plan.Workers {
		select {
		case <-p.ended:
			return
		case <-time.After(10 * time.Millisecond):
		}
		samples, _ := tier.Metrics(node)
		for _, sample := range samples {
			var instance, thread int
			_, err := fmt.Sscanf(sample.Labels, `worker="%d.%d"`, &instance, &thread)
			if sample.Name == "ferry_worker_source_port" && err == nil && instance == node.ID {
				ports[netip.AddrPortFrom(node.Host, uint16(sample.Value))] = instance*plan.WorkerStride + thread
			}
		}
	}
	h.Notes.Add(record.Note{Begin: born, SourcePorts: ports})
}
