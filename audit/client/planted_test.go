package client

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"ferry/audit/check"
	"ferry/audit/host"
	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// A standIn is a tier of one worker, which makes one mistake of the planted kind.
type standIn struct {
	sync.Mutex
	plan    *plan.Plan
	workers [2]*net.UDPConn
	planted check.Kind
	// enough is called some time after the mistake.
	enough func()

	out, back map[tuple]tuple
	seen      map[tuple]int
	portsUsed [plan.Slots]int
	ports     [plan.Slots]netip.AddrPort
	held      []byte
	heldFrom  tuple
	packets   int
}

// errs is true once.
func (s *standIn) errs(kind check.Kind, ready bool) bool {
	if s.planted != kind || !ready {
		return false
	}
	s.planted = ""
	return true
}

func (s *standIn) open(in tuple) {
	backends := s.plan.Backends(in.destination)
	out := tuple{plan.Backends, in.protocol, in.source, backends[len(s.out)%len(backends)]}
	if in.side == plan.Tenants {
		slot := s.plan.Slot(in.protocol, false, in.source, in.destination)
		if !s.errs(check.PortConflict, s.portsUsed[slot] > 0) {
			s.portsUsed[slot]++
			s.ports[slot] = netip.AddrPortFrom(plan.Pool[0], uint16(1536+slot+plan.Slots*s.portsUsed[slot]))
		}
		out = tuple{plan.Outside, in.protocol, s.ports[slot], in.destination}
	}
	s.out[in], s.back[out.reversed()] = out, in.reversed()
}

func (s *standIn) take(datagram []byte) {
	s.Lock()
	defer s.Unlock()
	side, quote := plan.Side(datagram[6]), quoteOf(datagram[vxlanBytes:])
	in := tupleOf(side, datagram[vxlanBytes:])
	if quote != nil {
		in = tupleOf(side, quote).reversed()
	}
	s.seen[in]++
	busy := s.seen[in] > 20
	out, isReply := s.back[in]
	if !isReply {
		if _, known := s.out[in]; !known || s.errs(check.Remapped, busy && in.side == plan.Tenants) {
			s.open(in)
		}
		out = s.out[in]
	}
	if s.errs(check.Mistranslated, quote != nil && isReply) {
		out.source, out.destination = in.source, in.destination
	} else if quote != nil {
		rewriteIP(quote, out.reversed())
	}
	rewrite(datagram, out)
	switch {
	case s.errs(check.Lost, busy):
	case s.errs(check.Reordered, s.seen[in] == 1 && isReply && in.protocol == plan.UDP):
		// The client sends this packet again, so another is sure to overtake it.
		s.held, s.heldFrom = append([]byte(nil), datagram...), in
	case s.errs(check.Duplicated, busy):
		s.send(0, datagram, datagram)
	case s.errs(check.TwoOwners, busy):
		s.send(1, datagram)
	case s.errs(check.Corrupted, busy):
		datagram[len(datagram)-1]++
		setChecksums(datagram[vxlanBytes:])
		s.send(0, datagram)
	case s.held != nil && in == s.heldFrom:
		s.send(0, datagram, s.held)
		s.held = nil
	default:
		s.send(0, datagram)
	}
	if s.planted == "" && s.held == nil {
		if s.packets++; s.packets == 500 {
			s.enough()
		}
	}
}

func rewrite(datagram []byte, to tuple) {
	datagram[6] = byte(to.side)
	copy(datagram[8:], []byte{2, 0, 0, 0, 0, byte(to.side)})
	rewriteIP(datagram[vxlanBytes:], to)
}

func rewriteIP(ip []byte, to tuple) {
	copy(ip[12:], append(to.source.Addr().AsSlice(), to.destination.Addr().AsSlice()...))
	switch {
	case quoteOf(ip) != nil: // The ports are in the quote.
	case to.protocol == plan.ICMP:
		be.PutUint16(ip[ipBytes+4:], to.source.Port()|to.destination.Port())
	default:
		be.PutUint32(ip[ipBytes:], uint32(to.source.Port())<<16|uint32(to.destination.Port()))
	}
	setChecksums(ip)
}

func (s *standIn) send(worker int, datagrams ...[]byte) {
	for _, datagram := range datagrams {
		s.workers[worker].WriteToUDPAddrPort(datagram, s.plan.Client)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// audit runs the real client and the real checker against a stand-in.
func audit(t *testing.T, planted check.Kind) *check.Report {
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(1 + rand.IntN(250))})
	p, dir := plan.New(1, address, []netip.Addr{address}), t.TempDir()
	ctx, enough := context.WithTimeout(t.Context(), time.Minute)
	defer enough()
	s := &standIn{plan: p, planted: planted, enough: enough, out: map[tuple]tuple{}, back: map[tuple]tuple{}, seen: map[tuple]int{}}
	for i := range s.workers {
		s.workers[i] = must(host.Listen(p.All(plan.Instance)[i].Listen()))
		defer s.workers[i].Close()
	}
	for _, node := range p.All(plan.Switch) {
		edge := must(host.Listen(node.Public()))
		defer edge.Close()
		go func() {
			for datagram := make([]byte, 2000); ; {
				length, err := edge.Read(datagram)
				if err != nil {
					return
				}
				s.take(datagram[:length])
			}
		}()
	}
	well := tier.Status{Instances: make([]tier.Member, plan.Instances+plan.Switches)}
	for i := range well.Instances {
		well.Instances[i] = tier.Member{Reachable: true, Slots: 1}
	}
	aside := t.TempDir()
	if err := Traffic(ctx, p, Load{Flows: 300, PacketsPerSecond: 600}, dir, must(record.OpenNotes(aside, "test")), nil); err != nil {
		t.Fatal(err)
	}
	notes := must(record.OpenNotes(dir, "test"))
	notes.Add(record.Note{Final: &well})
	for _, note := range must(record.ReadNotes(aside)) {
		// The stand-in has no lease to lose, so a stall of this machine excuses nothing, and blinds nobody.
		if !note.Stall {
			notes.Add(note)
		}
	}
	report := must(check.Check(p, dir, nil, check.Options{}))
	// This machine may be busy, and no canary is running.
	delete(report.Broken, check.Paused)
	// The stand-in has no timeouts, which a very slow run would show.
	delete(report.Broken, check.Unexpired)
	return report
}

func TestAFaultlessTierPasses(t *testing.T) {
	t.Parallel()
	if report := audit(t, ""); report.ExitCode() != 0 {
		t.Fatal(report)
	}
}

func TestEachPlantedMistakeIsCaught(t *testing.T) {
	t.Parallel()
	for _, kind := range []check.Kind{
		check.Lost, check.Reordered, check.Remapped, check.PortConflict, check.Duplicated, check.Corrupted, check.TwoOwners,
		check.Mistranslated,
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			if report := audit(t, kind); report.Broken[kind] == 0 || report.ExitCode() != 1 {
				t.Fatal(report)
			}
		})
	}
}
