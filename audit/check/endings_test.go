package check

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

// A script writes the record of one balanced flow, a packet at a time.
type script struct {
	*checker
	protocol uint8
}

var scriptedClient = netip.MustParseAddrPort("198.18.0.1:1024")

func newScript(protocol uint8, faults ...record.Fault) script {
	s := script{newChecker(plan.New(1, plan.Pool[0], plan.Pool), faults, Options{}), protocol}
	s.take(record.Event{What: record.Opened, Protocol: protocol, Side: plan.Outside, Source: scriptedClient, Destination: plan.VIP})
	return s
}

// send has a packet meet its fate. One from the client goes to the given backend.
func (s script) send(t instant, direction, flags uint8, f fate, backend int) {
	e := record.Event{What: record.Sent, At: start + t, Packet: uint32(len(s.packets)), Direction: direction, Protocol: s.protocol, Flags: flags}
	s.take(e)
	e.What, e.At, e.From = f.what, e.At+f.delay, s.plan.All(plan.Instance)[instanceOf(f.worker)].Listen()
	e.Side, e.Source, e.Destination = plan.Backends, scriptedClient, plan.VIPBackends[backend]
	if direction == record.Back {
		e.Side, e.Source, e.Destination = plan.Outside, plan.VIP, scriptedClient
	}
	if f.what != 0 {
		s.take(e)
	}
}

func (s script) found() []Kind { return slices.Sorted(maps.Keys(s.report.Broken)) }

func refuses(worker int) fate { return fate{record.Refused, worker, time.Millisecond} }

func TestNoOldConnectionGoesOnBehindALateSYN(t *testing.T) {
	death := []record.Fault{killed(10*second, "instance-0")}
	for _, test := range []struct {
		name    string
		faults  []record.Fault
		backend int
		data    fate
		want    []Kind
	}{
		{"its owner knows it", nil, 0, passes(0), nil},
		{"its owner takes it for new", nil, 1, refuses(0), []Kind{Remapped, WronglyReset}},
		{"an heir takes it for new, and resets the data", death, 1, refuses(heir), nil},
		{"even with the same backend", death, 0, refuses(heir), nil},
		{"an heir lets the data through", death, 1, passes(heir), []Kind{Remapped}},
	} {
		s := newScript(plan.TCP, test.faults...)
		s.send(9*second, record.Forth, record.ACK, passes(0), 0)
		s.send(14*second, record.Forth, record.SYN, passes(test.data.worker), test.backend)
		s.send(15*second, record.Back, record.ACK, passes(test.data.worker), 0)
		s.send(16*second, record.Forth, record.ACK, test.data, test.backend)
		if s.checkPackets(nil); !slices.Equal(s.found(), test.want) {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestOnlyAnHeirOpensAResentSYNAfreshAndTheFirstHandshakeThenEnds(t *testing.T) {
	type step struct {
		direction, flags uint8
		fate             fate
		backend          int
	}
	type steps = []step
	syn := func(worker, backend int) step { return step{record.Forth, record.SYN, passes(worker), backend} }
	answer := func(f fate) step { return step{record.Back, record.SYN | record.ACK, f, 0} }
	ack := func(f fate, backend int) step { return step{record.Forth, record.ACK, f, backend} }
	death, remapped := []record.Fault{killed(10*second, "instance-0")}, []Kind{Remapped}
	for _, test := range []struct {
		name     string
		faults   []record.Fault
		answered bool
		steps    steps
		want     []Kind
	}{
		{"its owner knows it", nil, false, steps{syn(0, 0), answer(passes(0)), ack(passes(0), 0)}, nil},
		{"its owner takes it for new", nil, false, steps{syn(0, 1), answer(refuses(0))}, []Kind{Remapped, WronglyReset}},
		{"though another has died", []record.Fault{killed(10*second, "instance-1")}, false, steps{syn(0, 1)}, remapped},
		{"an heir takes it for new, and resets the old answer", death, false, steps{syn(heir, 1), answer(refuses(heir))}, nil},
		{"or the client that had that answer", death, true, steps{syn(heir, 1), ack(refuses(heir), 0)}, nil},
		{"an heir lets the old answer through", death, false, steps{syn(heir, 1), answer(passes(heir))}, remapped},
		{"or the client that had it", death, true, steps{syn(heir, 1), ack(passes(heir), 1)}, remapped},
		{"even to its old backend", death, true, steps{syn(heir, 1), ack(passes(heir), 0)}, remapped},
		{"or with no SYN ahead", death, true, steps{ack(passes(heir), 1)}, remapped},
		{"or after it has reset the old answer", death, true, steps{syn(heir, 1), answer(refuses(heir)), ack(passes(heir), 1)}, remapped},
		{"unless the flow was then opened as at first", death, true, steps{syn(heir, 1), ack(refuses(heir), 0), syn(heir, 0), answer(passes(heir))}, nil},
		{"a new owner takes it for new, and another has died", []record.Fault{killed(10*second, "instance-1")}, true, steps{syn(heir, 1)}, []Kind{Remapped, TwoOwners}},
		{"an heir knows the next copy", death, false, steps{syn(heir, 1), syn(heir, 1)}, nil},
		{"it takes that for new too", death, false, steps{syn(heir, 1), syn(heir, 2)}, remapped},
		{"or goes back to the first backend", death, false, steps{syn(heir, 1), syn(heir, 0)}, remapped},
		{"or leaves it", death, false, steps{syn(heir, 0), syn(heir, 1)}, remapped},
		{"it keeps the backend, and then forgets the flow", death, false, steps{syn(heir, 0), syn(heir, 0), answer(refuses(heir))}, []Kind{WronglyReset}},
	} {
		s := newScript(plan.TCP, test.faults...)
		s.send(9*second, record.Forth, record.SYN, passes(0), 0)
		if test.answered {
			s.send(9500*ms, record.Back, record.SYN|record.ACK, passes(0), 0)
		}
		for i, step := range test.steps {
			s.send(14*second+instant(i)*second, step.direction, step.flags, step.fate, step.backend)
		}
		if s.checkPackets(nil); !slices.Equal(s.found(), test.want) {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestALaterDeathExcusesNoMappingThatTheOwnerChangedItself(t *testing.T) {
	cut := cutFromCoordinators(10*second, "instance-0")
	cut.Others = append(cut.Others, "switch-0", "switch-1")
	for _, first := range []uint8{record.SYN, record.ACK} {
		s := newScript(plan.TCP, cut)
		s.send(9*second, record.Forth, first, passes(0), 0)
		s.send(10200*ms, record.Forth, record.SYN, passes(0), 1)
		s.send(14*second, record.Back, record.SYN|record.ACK, refuses(heir), 0)
		if s.checkPackets(nil); !slices.Equal(s.found(), []Kind{Remapped}) {
			t.Errorf("after flags %d: found %v", first, s.found())
		}
	}
}

func TestThePortThatAnHeirGivesToACopyOfASYNMustBeFreeAndIsThenTaken(t *testing.T) {
	// Flow 0 had port 0 from an owner that died at 10 s. Flow 1 and all the ports are of the same slot.
	type syn struct {
		at         instant
		flow, port int
	}
	const kept = plan.TCPTransitory
	conflict := []Kind{PortConflict}
	for _, test := range []struct {
		name  string
		first uint8
		syns  []syn
		want  []Kind
	}{
		{"each has its own", record.SYN, []syn{{14 * second, 0, 1}, {15 * second, 1, 2}}, nil},
		{"the dead owner's port is free", record.SYN, []syn{{14 * second, 0, 1}, {15 * second, 1, 0}}, nil},
		{"the heir's first port is given again", record.SYN, []syn{{14 * second, 0, 1}, {15 * second, 1, 1}}, conflict},
		{"or a later one", record.SYN, []syn{{14 * second, 1, 2}, {15 * second, 0, 1}, {16 * second, 2, 1}}, conflict},
		{"the copy gets a port in use", record.SYN, []syn{{14 * second, 1, 1}, {15 * second, 0, 1}}, conflict},
		{"so does a late copy", record.ACK, []syn{{14 * second, 1, 1}, {15 * second, 0, 1}}, conflict},
		{"its port is free once it has expired", record.SYN, []syn{{14 * second, 0, 1}, {15*second + kept, 1, 1}}, nil},
		{"which another copy puts off", record.SYN, []syn{{14 * second, 0, 1}, {20 * second, 0, 1}, {15*second + kept, 1, 1}}, conflict},
	} {
		c := newChecker(tested, []record.Fault{killed(10*second, "instance-0")}, Options{})
		server, slot := netip.MustParseAddrPort("198.19.0.1:80"), plan.SlotOfPort(netip.AddrPortFrom(plan.Pool[0], 2000))
		for port := uint16(1); len(c.flows) < 3; port++ {
			if client := netip.AddrPortFrom(netip.MustParseAddr("10.1.0.1"), port); tested.Slot(plan.TCP, false, client, server) == slot {
				c.take(record.Event{What: record.Opened, Protocol: plan.TCP, Side: plan.Tenants, Source: client, Destination: server})
			}
		}
		send := func(s syn, flags uint8, worker int) {
			e := outcome(uint32(len(c.packets)), s.at, passes(worker))
			e.Side, e.Source, e.Destination = plan.Outside, netip.AddrPortFrom(plan.Pool[0], uint16(2000+s.port*plan.Slots)), server
			c.take(record.Event{What: record.Sent, At: start + s.at, Flow: uint32(s.flow), Flags: flags})
			c.take(e)
		}
		send(syn{9 * second, 0, 0}, test.first, 0)
		for _, s := range test.syns {
			send(s, record.SYN, heir)
		}
		c.checkPackets(nil)
		c.checkPorts()
		if found := slices.Sorted(maps.Keys(c.report.Broken)); !slices.Equal(found, test.want) {
			t.Errorf("%s: found %v", test.name, found)
		}
	}
}

func TestAnIdleFlowExpires(t *testing.T) {
	for _, test := range []struct {
		name  string
		idle  time.Duration
		reply fate
		want  []Kind
	}{
		{"it is refused", 3 * plan.UDPTimeout, refuses(0), nil},
		{"it still passes", 3 * plan.UDPTimeout, passes(0), []Kind{Unexpired}},
		{"which it may just after its time", plan.UDPTimeout + second, passes(0), nil},
		{"it is refused too soon", plan.UDPTimeout - second, refuses(0), []Kind{WronglyReset}},
	} {
		s := newScript(plan.UDP)
		s.send(0, record.Forth, 0, passes(0), 0)
		s.send(test.idle, record.Back, 0, test.reply, 0)
		if s.checkPackets(nil); !slices.Equal(s.found(), test.want) {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}

func TestAResetThatPassedUnseenMayHaveClosedItsFlow(t *testing.T) {
	const reset, fin = record.RST | record.ACK, record.FIN | record.ACK
	mute := func(nodes ...string) record.Fault {
		cut := fault(record.OneWay, second, nodes...)
		cut.Others = []string{plan.ClientName}
		return cut
	}
	parted, deaf := mute("instance-0", "switch-0"), mute("instance-0", "switch-0")
	parted.Kind, deaf.Nodes, deaf.Others = record.Partition, deaf.Others, deaf.Nodes
	for _, test := range []struct {
		name          string
		fault         record.Fault
		first, second uint8
		after         time.Duration
		goesOn        bool
		want          []Kind
	}{
		{"its copy finds no flow", mute("instance-0"), reset, reset, plan.PortHoldDown, false, nil},
		{"its switch was behind the same cut", mute("instance-0", "switch-0"), reset, reset, plan.PortHoldDown, false, nil},
		{"the flow was still held", mute("instance-0"), reset, reset, plan.PortHoldDown - 100*ms, false, []Kind{Lost}},
		{"the flow was seen to go on", mute("instance-0"), reset, reset, plan.PortHoldDown, true, []Kind{Lost}},
		{"it was lost before its owner", fault(record.Freeze, 500*ms, "switch-0"), reset, reset, plan.PortHoldDown, false, []Kind{Lost}},
		{"or at a partition of both", parted, reset, reset, plan.PortHoldDown, false, []Kind{Lost}},
		{"or at a cut that let nothing in", deaf, reset, reset, plan.PortHoldDown, false, []Kind{Lost}},
		{"it was no reset", mute("instance-0"), fin, reset, plan.PortHoldDown, false, []Kind{Lost}},
		{"anything but a reset must be answered", mute("instance-0"), reset, record.ACK, plan.PortHoldDown, false, []Kind{Lost}},
	} {
		const sent = 10100 * ms
		s := newScript(plan.TCP, test.fault)
		s.send(9*second, record.Forth, record.ACK, passes(0), 0)
		s.send(sent, record.Forth, test.first, fate{}, 0)
		s.send(sent+test.after, record.Forth, test.second, fate{}, 0)
		if test.goesOn {
			s.send(15*second, record.Forth, record.ACK, passes(0), 0)
		}
		if s.checkPackets(nil); !slices.Equal(s.found(), test.want) {
			t.Errorf("%s: found %v", test.name, s.found())
		}
	}
}
