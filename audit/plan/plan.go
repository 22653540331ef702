// Package plan says what tier is audited: its nodes, their hosts and its configuration.
package plan

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

type Kind string

const (
	Log         Kind = "log"
	Coordinator Kind = "coordinator"
	Switch      Kind = "switch"
	Instance    Kind = "instance"
)

// The shape of the tier. Few slots mean that each is seen often, and so is each change of its owner.
const (
	Members      = 3
	Coordinators = 3
	Switches     = 3
	Instances    = 5
	NodeCount    = Members + Coordinators + Switches + Instances
	Workers      = 2
	Slots        = 128
	// The API numbers a worker WorkerStride × its instance + its place there.
	WorkerStride = 16
)

// Count is how many nodes of this kind the tier has.
func (k Kind) Count() int {
	return map[Kind]int{Log: Members, Coordinator: Coordinators, Switch: Switches, Instance: Instances}[k]
}

// The waits are shorter than the defaults, or a tier that loses an owner twice a minute would do nothing but refuse.
const (
	Lease          = 2 * time.Second
	UDPTimeout     = 8 * time.Second
	InheritedPorts = UDPTimeout
	TCPTransitory  = 30 * time.Second
	TCPEstablished = 60 * time.Second
	PortHoldDown   = 2 * time.Second
	// DrainTimeout is for how long a switch serves after SIGTERM. The audit's router leaves it in a tenth of that.
	DrainTimeout = 2 * time.Second
	// RouterHoldTime is the default of timing.router_hold_time.
	RouterHoldTime = 30 * time.Second
	// ExpiredAfter is the audit's own figure for a UDP flow. A move may add the time for which its state was on the way.
	ExpiredAfter = 2 * UDPTimeout
)

// ClientName stands for the client's host in a list of faults.
const ClientName = "client"

type Node struct {
	Kind Kind
	ID   int
	Host netip.Addr
}

func Name(kind Kind, id int) string { return fmt.Sprintf("%s-%d", kind, id) }

func (n Node) Name() string { return Name(n.Kind, n.ID) }

// Listen is unique in the tier, so that any nodes can share a host.
func (n Node) Listen() netip.AddrPort {
	first := map[Kind]int{Log: 14000, Coordinator: 14100, Switch: 14200, Instance: 14300}[n.Kind]
	return netip.AddrPortFrom(n.Host, uint16(first+WorkerStride*n.ID))
}

// Public is a switch's edge, or a coordinator's API.
func (n Node) Public() netip.AddrPort { return netip.AddrPortFrom(n.Host, n.Listen().Port()+1) }

// Health is where a switch says whether it is ready, and where it or an instance has its metrics.
func (n Node) Health() netip.AddrPort { return netip.AddrPortFrom(n.Host, n.Listen().Port()+2) }

type Plan struct {
	Seed    uint64
	Client  netip.AddrPort
	Nodes   []Node
	HashKey [16]byte
	MTU     int
	// Dir holds the plan, the configuration and the keys.
	Dir string `json:"-"`
}

// New deals the nodes out over the hosts in turn.
func New(seed uint64, client netip.Addr, hosts []netip.Addr) *Plan {
	p := &Plan{Seed: seed, Client: netip.AddrPortFrom(client, 14789), MTU: 8900}
	for _, kind := range []Kind{Instance, Switch, Coordinator, Log} {
		for id := range kind.Count() {
			p.Nodes = append(p.Nodes, Node{kind, id, hosts[len(p.Nodes)%len(hosts)]})
		}
	}
	random := p.Random("hash key")
	for i := range p.HashKey {
		p.HashKey[i] = byte(random.Uint32())
	}
	return p
}

// Random gives each purpose a sequence of its own, drawn from the seed.
func (p *Plan) Random(purpose string) *rand.Rand {
	return rand.New(rand.NewPCG(p.Seed, sipHash13([16]byte{}, []byte(purpose))))
}

func (p *Plan) All(kind Kind) (nodes []Node) {
	for _, node := range p.Nodes {
		if node.Kind == kind {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Hosts includes the client's.
func (p *Plan) Hosts() []netip.Addr {
	hosts := []netip.Addr{p.Client.Addr()}
	for _, node := range p.Nodes {
		if !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
	}
	return hosts
}

// Addresses lists one address of each node of a kind, as the command line wants them.
func (p *Plan) Addresses(kind Kind, address func(Node) netip.AddrPort) string {
	var list []string
	for _, node := range p.All(kind) {
		list = append(list, address(node).String())
	}
	return strings.Join(list, ",")
}

func (p *Plan) Keys() string       { return filepath.Join(p.Dir, "keys") }
func (p *Plan) ConfigFile() string { return filepath.Join(p.Dir, "ferry.toml") }

// Save writes all that the hosts need into dir.
func (p *Plan) Save(dir, ferry string) error {
	p.Dir = dir
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var hosts []string
	for _, node := range append(p.All(Log), p.All(Coordinator)...) {
		hosts = append(hosts, node.Host.String())
	}
	if said, err := exec.Command(ferry, "keys", "--hosts", strings.Join(hosts, ","), p.Keys()).CombinedOutput(); err != nil {
		return fmt.Errorf("ferry keys: %w: %s", err, said)
	}
	if err := os.WriteFile(p.ConfigFile(), []byte(p.Config(p.FirstSettings())), 0o644); err != nil {
		return err
	}
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "plan.json"), text, 0o644)
}

func Load(dir string) (*Plan, error) {
	text, err := os.ReadFile(filepath.Join(dir, "plan.json"))
	if err != nil {
		return nil, fmt.Errorf("%w; `audit plan` makes it", err)
	}
	p := &Plan{Dir: dir}
	return p, json.Unmarshal(text, p)
}
