package plan

import (
	"fmt"
	"net/netip"
	"strings"
)

// A Side is a VNI.
type Side uint8

const (
	Tenants Side = 1 + iota
	Outside
	Backends
)

func (s Side) String() string { return [...]string{"", "tenants", "outside", "backends"}[s] }

// MAC is that of the side's next hop.
func (s Side) MAC() string { return fmt.Sprintf("02:00:00:00:00:%02x", uint8(s)) }

var (
	// Pool is the public addresses, in the order in which they are added.
	Pool = []netip.Addr{
		netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2"), netip.MustParseAddr("203.0.113.9"),
		netip.MustParseAddr("203.0.113.4"), netip.MustParseAddr("203.0.113.3"),
	}

	VIP         = netip.MustParseAddrPort("198.51.100.1:80")
	VIPBackends = []netip.AddrPort{
		netip.MustParseAddrPort("172.16.0.1:8080"), netip.MustParseAddrPort("172.16.0.2:8080"),
		netip.MustParseAddrPort("172.16.0.3:8081"), netip.MustParseAddrPort("172.16.0.4:80"),
	}
	// CheckedVIP has health checks.
	CheckedVIP = netip.MustParseAddrPort("198.51.100.3:80")

	// KernelHosts are the real TCP stacks, one on each side.
	KernelHosts = map[Side]netip.Addr{
		Tenants:  netip.MustParseAddr("10.255.0.2"),
		Outside:  netip.MustParseAddr("198.19.255.2"),
		Backends: netip.MustParseAddr("172.31.0.2"),
	}
	KernelVIP = netip.MustParseAddrPort("198.51.100.2:80")
)

const KernelPort = 8080

// Backends are those of VIP or CheckedVIP. The latter's differ only in their ports.
func (p *Plan) Backends(vip netip.AddrPort) (backends []netip.AddrPort) {
	if vip == VIP {
		return VIPBackends
	}
	for port := range uint16(3) {
		backends = append(backends, netip.AddrPortFrom(p.Client.Addr(), p.Client.Port()+port))
	}
	return backends
}

// KernelSwitch is where the kernel's packets from one side enter.
func KernelSwitch(side Side) int { return int(side) % Switches }

// Config is the tier's configuration file.
func (p *Plan) Config(s Settings) string {
	var public, retired, backends, checked, routes strings.Builder
	for position, inUse := range s.InUse {
		fmt.Fprintf(&public, "%q, ", Pool[position])
		if !inUse {
			fmt.Fprintf(&retired, "%q, ", Pool[position])
		}
	}
	for position, weight := range s.Weights {
		if weight > 0 {
			fmt.Fprintf(&backends, "{ address = %q, weight = %d }, ", VIPBackends[position], weight)
		}
	}
	for _, backend := range p.Backends(CheckedVIP) {
		fmt.Fprintf(&checked, "{ address = %q }, ", backend)
	}
	route := func(side Side, prefix string, via netip.AddrPort, more string) {
		fmt.Fprintf(&routes, "  { side = %q, prefix = %q, via = [%q], mac = %q%s },\n", side, prefix, via, side.MAC(), more)
	}
	for side := Tenants; side <= Backends; side++ {
		route(side, "0.0.0.0/0", p.Client, "")
		// Linux listens for VXLAN on the port that it sends to.
		port := p.All(Switch)[KernelSwitch(side)].Public().Port()
		// The device is in another namespace than its socket, so it does not answer for the address in via.
		gateway := fmt.Sprintf(", gateway = %q", KernelHosts[side])
		route(side, KernelHosts[side].String()+"/32", netip.AddrPortFrom(p.Client.Addr(), port), gateway)
	}
	return fmt.Sprintf(configFormat, &public, &retired, Switches, Slots, p.HashKey, p.MTU,
		VIP, &backends, CheckedVIP, &checked, KernelVIP, netip.AddrPortFrom(KernelHosts[Backends], KernelPort), p.Client.Addr(), &routes,
		UDPTimeout, UDPTimeout, UDPTimeout, TCPEstablished.Seconds(), TCPTransitory, PortHoldDown, InheritedPorts,
		Lease)
}

// The move buffer is small enough for a burst of one heavy flow to fill it.
const configFormat = `public = [%s]
retired = [%s]
switches = %d
slots = %d
hash_key = "%x"
mtu = %d
vips = [
  { address = %q, backends = [%s] },
  { address = %q, backends = [%s], health_check = true },
  { address = %q, backends = [{ address = %q }] },
]

[edge]
peers = ["%s/32"]
routes = [
%s]

[timeouts]
udp = %q
dns_ntp = %q
icmp = %q
tcp_established = "%.0fs"
tcp_transitory = %q
port_hold_down = %q
inherited_ports = %q

[limits]
move_buffer = "64KiB"

[timing]
lease = %q
`
