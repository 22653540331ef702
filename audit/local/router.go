package local

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"ferry/audit/plan"
)

// The router asks this often whether a switch is ready, so packets go on coming for a while after SIGTERM.
const routerAsksEvery = 200 * time.Millisecond

// terminateBehindRouter restarts a switch as the runbook does. The client has no route to it while it is not ready, and
// records no packet that it could not send. So each packet in the record is still owed an answer.
func (d *driver) terminateBehindRouter(b blow) error {
	node, client := b.nodes[0], d.network.hosts[d.Plan.Client.Addr()]
	if err := awaitReadiness(node, true); err != nil {
		return err
	}
	withdrawn := make(chan error)
	go func() {
		withdrawn <- errors.Join(awaitReadiness(node, false), client.Run("ip route add prohibit %s", node.Host))
	}()
	if err := errors.Join(d.terminate(b), <-withdrawn); err != nil {
		return err
	}
	return errors.Join(awaitReadiness(node, true), client.Run("ip route delete prohibit %s", node.Host))
}

func awaitReadiness(node plan.Node, wanted bool) error {
	for deadline := time.Now().Add(leavesWithin); isReady(node) != wanted; time.Sleep(routerAsksEvery) {
		if time.Now().After(deadline) {
			return fmt.Errorf("the readiness of %s has not become %t in %s", node.Name(), wanted, leavesWithin)
		}
	}
	return nil
}

func isReady(node plan.Node) bool {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	answer, err := client.Get(fmt.Sprintf("http://%s/readyz", node.Health()))
	if err != nil {
		return false
	}
	answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}
