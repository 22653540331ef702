package host

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

const (
	probePort = 14790
	// A link's usual time is the least in the last one or two of these, so that it follows clocks that drift.
	usualOver = 10 * time.Second
)

// StartLinkCanaries has this host send every other a probe of plain UDP every few milliseconds, and note those that
// reach it late. A probe that is lost is not noted, so nothing here can excuse a loss.
func StartLinkCanaries(p *plan.Plan, self netip.Addr, notes record.Notes) error {
	conn, err := Listen(netip.AddrPortFrom(self, probePort))
	if err != nil {
		return err
	}
	go newLinks(self, p.Client.Addr()).watch(conn, notes)
	for _, peer := range p.Hosts() {
		if peer == self {
			continue
		}
		// Each has its own socket, so that a dead host's queue cannot hold up the probes to the others.
		from, err := net.ListenUDP("udp4", &net.UDPAddr{IP: self.AsSlice()})
		if err != nil {
			return err
		}
		go func() {
			for range time.Tick(record.ProbeEvery) {
				from.WriteToUDPAddrPort(probe(record.Now()), netip.AddrPortFrom(peer, probePort)) // It may be cut off.
			}
		}()
	}
	return nil
}

func probe(sent record.Time) []byte { return binary.BigEndian.AppendUint64(nil, uint64(sent)) }

// links is those that end at one host.
type links struct {
	self, client netip.Addr
	from         map[netip.Addr]*link
}

// A link's transits are from the sender's clock to this host's, so they include the difference between the two.
type link struct {
	// quickest is the least transit since `since`, and in the period before.
	quickest [2]time.Duration
	since    record.Time
	// noted is when the last late probe that was noted arrived.
	noted record.Time
}

func (l *link) usual() time.Duration { return min(l.quickest[0], l.quickest[1]) }

func newLinks(self, client netip.Addr) *links {
	return &links{self, client, map[netip.Addr]*link{}}
}

// watch goes by the kernel's stamps, so a reader that is late or frozen does not look like a slow link.
func (all *links) watch(conn *net.UDPConn, notes record.Notes) {
	var datagram [8]byte
	control := make([]byte, 128)
	for {
		length, controlLength, _, from, err := conn.ReadMsgUDPAddrPort(datagram[:], control)
		if err != nil {
			return
		} else if length < len(datagram) {
			continue
		}
		arrived, _ := ParseControl(control[:controlLength])
		if note, late := all.hear(from.Addr(), record.Time(binary.BigEndian.Uint64(datagram[:])), arrived); late {
			notes.Add(note)
		}
	}
}

// hear notes for how much longer than usual a probe was on its link, in the client's time, which is that of the packets.
func (all *links) hear(peer netip.Addr, sent, arrived record.Time) (note record.Note, late bool) {
	transit, l := arrived-sent, all.from[peer]
	if l == nil {
		l = &link{quickest: [2]time.Duration{transit, transit}, since: arrived}
		all.from[peer] = l
	} else if arrived-l.since > usualOver {
		l.quickest, l.since = [2]time.Duration{transit, l.quickest[0]}, arrived
	}
	l.quickest[0] = min(l.quickest[0], transit)

	ahead, known := all.aheadOfClient()
	// Of the probes that a stall lets go together, the first has waited longest, and tells all.
	if wait := transit - l.usual(); known && wait > record.ProbeLate && arrived-l.noted > canaryLate {
		l.noted = arrived
		return record.Note{Begin: arrived - ahead - wait, End: arrived - ahead, Link: &record.Link{From: peer, To: all.self}}, true
	}
	return note, false
}

// aheadOfClient is how far this host's clock is. It is too much by the time of the quickest probe from there.
func (all *links) aheadOfClient() (ahead time.Duration, known bool) {
	if l := all.from[all.client]; l != nil {
		return l.usual(), true
	}
	return 0, all.self == all.client
}
