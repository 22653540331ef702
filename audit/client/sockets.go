package client

import (
	"errors"
	"hash/crc32"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"ferry/audit/host"
	"ferry/audit/record"
)

type arrival struct {
	what   record.What
	packet packet
	from   netip.AddrPort
	// at is the kernel's, so a late reader does not look like a slow tier.
	at record.Time
}

// receive reads the one socket at which everything leaves the tier, until it is closed. Its order of arrival is the order
// that is judged, unless the kernel's stamps say that two packets changed places inside this host.
func receive(conn *net.UDPConn, own netip.Addr, senders []*sender, arrivals chan<- arrival, notes record.Notes) {
	defer close(arrivals)
	datagram, control := make([]byte, 1<<16), make([]byte, 128)
	previous, dropped := record.Now(), uint32(0)
	for {
		length, controlLength, _, from, err := conn.ReadMsgUDPAddrPort(datagram, control)
		if err != nil {
			return
		}
		at, droppedNow := host.ParseControl(control[:controlLength])
		if droppedNow > dropped {
			notes.Add(record.Note{Begin: previous, End: at, Overflow: droppedNow - dropped})
		}
		previous, dropped = at, droppedNow
		if reply, to := answerEcho(own, datagram[:length], len(senders)); reply != nil {
			senders[to].send(reply)
			continue
		}
		if reply, isCheck := answerCheck(datagram[:length]); isCheck {
			if reply != nil {
				senders[crc32.ChecksumIEEE(reply)%uint32(len(senders))].send(reply)
			}
			continue
		}
		what, p := decode(datagram[:length])
		arrivals <- arrival{what, p, from, at}
	}
}

// A sender has a socket of its own, so that a dead switch's queue cannot hold up packets for the others.
type sender struct {
	socket int
	to     unix.SockaddrInet4
}

func newSender(from netip.Addr, to netip.AddrPort) (*sender, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	err = errors.Join(host.Enlarge(socket, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF), unix.Bind(socket, &unix.SockaddrInet4{Addr: from.As4()}))
	return &sender{socket, unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}}, err
}

func (s *sender) send(datagram []byte) error { return unix.Sendto(s.socket, datagram, 0, &s.to) }
