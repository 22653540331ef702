package client

import (
	"hash/crc32"
	"net/netip"
	"slices"

	"ferry/audit/plan"
)

// answerEcho does for the client's socket what Linux does for a VXLAN device: it answers a sound echo request for the
// host's own address. The reply goes to the switch that its addresses hash to. Any other datagram gets nil.
func answerEcho(own netip.Addr, datagram []byte, switches int) (reply []byte, to int) {
	side, request := unwrap(datagram)
	if request == nil || request[9] != plan.ICMP || request[ipBytes] != echoRequest || !sound(request) ||
		netip.AddrFrom4([4]byte(request[16:])) != own {
		return nil, 0
	}
	reply = slices.Concat(appendVXLAN(nil, side), request)
	ip := reply[vxlanBytes:]
	copy(ip[12:], request[16:20])
	copy(ip[16:], request[12:16])
	ip[8], ip[ipBytes] = 64, echoReply
	setChecksums(ip)
	return reply, int(crc32.ChecksumIEEE(ip[12:20]) % uint32(switches))
}
