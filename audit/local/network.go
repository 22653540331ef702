package local

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"sync"

	"ferry/audit/host"
	"ferry/audit/plan"
	"ferry/audit/record"
)

// A network is one bridge, with a namespace on it for each host.
type network struct {
	hosts map[netip.Addr]host.Namespace
	named map[string]netip.Addr
	// cables is the bridge's end of each node's link.
	cables map[string]string

	sync.Mutex
	rules map[*record.Fault]string
}

func address(index int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}) }

// newPlan gives each node a host of its own.
func newPlan(seed uint64) *plan.Plan {
	var hosts []netip.Addr
	for index := range plan.NodeCount {
		hosts = append(hosts, address(10+index))
	}
	return plan.New(seed, address(2), hosts)
}

func newNetwork(p *plan.Plan, shared sharedHosts) (*network, error) {
	n := &network{hosts: map[netip.Addr]host.Namespace{}, rules: map[*record.Fault]string{},
		named: map[string]netip.Addr{plan.ClientName: p.Client.Addr()}, cables: map[string]string{}}
	err := host.Namespace{}.Run(`
		ip link add name hub mtu 9000 type bridge
		ip address add %s/24 dev hub
		ip link set hub up`, address(1))
	if err == nil {
		n.hosts[p.Client.Addr()], err = plugIn(plan.ClientName, p.Client.Addr())
	}
	for _, node := range p.Nodes {
		if err != nil {
			break
		}
		// A node that shares a host keeps its own address, so that the client can lose its route to one switch alone.
		first := shared.widen(p, []plan.Node{node})[0]
		n.named[node.Name()], n.cables[node.Name()] = node.Host, first.Name()
		if node == first {
			n.hosts[node.Host], err = plugIn(node.Name(), node.Host)
		} else {
			n.hosts[node.Host] = n.hosts[first.Host]
			err = n.hosts[node.Host].Run("ip address add %s/24 dev wire", node.Host)
		}
	}
	return n, err
}

func plugIn(name string, address netip.Addr) (host.Namespace, error) {
	namespace, err := host.NewNamespace()
	if err != nil {
		return namespace, err
	}
	err = host.Namespace{}.Run(`
		ip link add name %[1]s mtu 9000 type veth peer name wire mtu 9000 netns %[2]s
		ip link set dev %[1]s master hub up`, name, namespace.Path())
	if err != nil {
		return namespace, err
	}
	return namespace, namespace.Run(`
		ip address add %s/24 dev wire
		ip link set wire up
		ip link set lo up`, address)
}

// narrow takes jumbo frames from the bridge's end of a host's link. The host is not told, and gets no ICMP.
func (n *network) narrow(node plan.Node) error {
	return host.Namespace{}.Run("ip link set dev %s mtu 1500", n.cables[node.Name()])
}

// harm drops packets in the bridge, so that a sender gets no error, as on a real network.
func (n *network) harm(fault *record.Fault, lossPercent int) error {
	rule := func(from, to []string) string {
		return fmt.Sprintf("ip saddr { %s } ip daddr { %s } numgen random mod 100 <= %d drop\n", n.set(from), n.set(to), lossPercent-1)
	}
	rules := rule(fault.Nodes, fault.Others)
	if fault.Kind != record.OneWay {
		rules += rule(fault.Others, fault.Nodes)
	}
	return n.change(func() { n.rules[fault] = rules })
}

func (n *network) mend(fault *record.Fault) error {
	return n.change(func() { delete(n.rules, fault) })
}

func (n *network) set(names []string) string {
	var addresses []string
	for _, name := range names {
		addresses = append(addresses, n.named[name].String())
	}
	return strings.Join(addresses, ", ")
}

// change replaces all the rules at one instant.
func (n *network) change(edit func()) error {
	n.Lock()
	defer n.Unlock()
	edit()
	script := "table bridge audit\nflush table bridge audit\ntable bridge audit { chain links { type filter hook forward priority 0;\n"
	for _, rules := range n.rules {
		script += rules
	}
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script + "}\n}\n")
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, said)
	}
	return nil
}
