// Package local runs a whole audit on this machine: a namespace for each node, and faults at random.
package local

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ferry/audit/host"
	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

const (
	// No episode begins this near the end, so the tier has time to recover from the last.
	calmEnding = 22 * time.Second
	// The other faults of an episode are over in 19 s, and an operation that is stuck gives up after 30.
	leavesWithin = time.Minute
)

type driver struct {
	host.Host
	network *network
	shared  sharedHosts
	api     *tier.API
	faults  *os.File
	// A restart writes through an entry and leaves the map alone, so it needs no lock: blows that overlap never kill,
	// freeze or terminate the same node.
	processes map[plan.Node]**host.Process
}

type Options struct {
	Seed     uint64
	Duration time.Duration
	// AtRelease aims every fault at the release of a move, AtLeader at the leader, and AtRings at the ends of rings.
	AtRelease, AtLeader, AtRings bool
	// Narrow makes black holes of the links of switches and instances, for the whole run. That excuses nothing.
	Narrow bool
	// LongFaults makes some episodes outlast a UDP flow's timeout and four leases.
	LongFaults bool
	// Sparing lets the first node of each kind live through the last two thirds.
	Sparing bool
	// SharedHosts is how many hosts the switches and instances are dealt out over. With 0, each has its own.
	SharedHosts int
}

// Run makes a record in dir. It must be called in a network namespace of its own.
func Run(dir, ferry string, options Options, clientArguments []string) (err error) {
	p := newPlan(options.Seed)
	if err := p.Save(dir, ferry); err != nil {
		return err
	}
	d := &driver{Host: host.Host{Plan: p, Ferry: ferry, Out: dir, Disks: filepath.Join(dir, "disks")}, processes: map[plan.Node]**host.Process{}}
	d.shared = sharedHosts(options.SharedHosts)
	defer os.RemoveAll(d.Disks)
	defer d.stop()
	if err := d.start(options.Narrow); err != nil {
		return err
	}
	client := exec.Command("/proc/self/exe", append([]string{"client", "--canaries=false"}, clientArguments...)...)
	client.Stdout, client.Stderr = os.Stdout, os.Stderr
	if err := d.network.hosts[p.Client.Addr()].Do(client.Start); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- client.Wait() }()
	for !exists(filepath.Join(dir, record.PacketsFile)) && len(ended) == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	begin, random, leavers, leavingSwitches := time.Now(), p.Random("faults"), p.Random("leavers"), p.Random("leaving switches")
	lengths := p.Random("long faults")
	time.Sleep(5 * time.Second)
	if err := d.checkTransport(); err != nil {
		return err
	}
	for time.Since(begin) < options.Duration-calmEnding && len(ended) == 0 {
		if err := d.keepOldDisks(); err != nil {
			return err
		}
		draw, wanted := drawEpisode, func(tier.Move) bool { return true }
		sparing := options.Sparing && time.Since(begin) > options.Duration/3
		if options.AtRelease {
			// Few moves are between the workers of one instance, where one blow strikes both parties.
			within := random.IntN(2) == 0
			draw, wanted = drawAtRelease, func(move tier.Move) bool {
				source, destination := move.Source.Instance(), move.Destination.Instance()
				return (!within || source == destination) && (!sparing || min(source, destination) > 0)
			}
		} else if options.AtLeader {
			draw = drawAtLeader
		} else if options.AtRings {
			draw = drawAtRings
		}
		scene := d.awaitMove(wanted)
		blows := draw(random, scene)
		if options.LongFaults && time.Since(begin) < options.Duration-2*calmEnding {
			prolong(lengths, blows)
		}
		blows = append(blows, drawLeaver(leavers, scene, blows)...)
		blows = append(blows, drawLeavingSwitch(leavingSwitches, scene, blows)...)
		if sparing {
			blows = scene.spare(blows)
		}
		if err := d.deal(d.shared.cutWhole(p, blows)); err != nil {
			return err
		}
		time.Sleep(between(random, 500, 4000))
	}
	if err := <-ended; err != nil {
		return err
	}
	d.logTransport()
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (d *driver) start(narrow bool) (err error) {
	if d.Notes, err = record.OpenNotes(d.Out, "host"); err != nil {
		return err
	}
	if d.faults, err = os.Create(filepath.Join(d.Out, record.FaultsFile)); err != nil {
		return err
	}
	if d.api, err = tier.Connect(d.Plan, tier.Viewer, time.Second); err != nil {
		return err
	}
	if d.network, err = newNetwork(d.Plan, d.shared); err != nil {
		return err
	}
	for _, node := range d.Plan.Nodes {
		if narrow && (node.Kind == plan.Switch || node.Kind == plan.Instance) {
			if err := d.network.narrow(node); err != nil {
				return err
			}
		}
		process, err := d.Start(node, d.network.hosts[node.Host])
		if err != nil {
			return err
		}
		d.processes[node] = &process
	}
	return host.StartCanaries(d.Notes)
}

func (d *driver) stop() {
	for _, process := range d.processes {
		(*process).Kill()
		(*process).Wait()
	}
}

// keepOldDisks waits until every member of the log is back, since spoiling a disk before then could spoil a second.
// The first time, it copies each disk for later.
func (d *driver) keepOldDisks() error {
	for _, member := range d.Plan.All(plan.Log) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			if conn, err := net.DialTimeout("tcp", member.Listen().String(), time.Second); err == nil {
				conn.Close()
				break
			} else if time.Now().After(deadline) {
				return fmt.Errorf("%s has not come back in a minute: %w", member.Name(), err)
			}
		}
		if oldDisk := d.Disk(member) + ".old"; !exists(oldDisk) {
			(*d.processes[member]).Freeze()
			err := host.Namespace{}.Run("cp -a %s %s", d.Disk(member), oldDisk)
			(*d.processes[member]).Thaw()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitMove returns as soon as a move is open, so that the blows land in the middle of one.
func (d *driver) awaitMove(wanted func(tier.Move) bool) scene {
	s := scene{plan: d.Plan}
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if status, err := d.api.Status(); err == nil {
			s.leader = status.Leader
			if index := slices.IndexFunc(status.Moves, wanted); index >= 0 {
				s.move = status.Moves[index]
				break
			}
		}
	}
	return s
}

func (d *driver) deal(blows []blow) error {
	var dealing sync.WaitGroup
	failures := make([]error, len(blows))
	for index, b := range blows {
		dealing.Go(func() {
			time.Sleep(b.after)
			fault := &record.Fault{Begin: record.Now(), Kind: b.kind, Nodes: names(b.nodes), Others: names(b.others)}
			failures[index] = d.strike(b, fault)
			fault.End = record.Now()
			_, err := fmt.Fprintln(d.faults, fault)
			failures[index] = errors.Join(failures[index], err)
			log.Printf("%s %v for %.1f s %s", b.kind, fault.Nodes, (fault.End - fault.Begin).Seconds(), fault.Remark)
		})
	}
	dealing.Wait()
	return errors.Join(failures...)
}

// strike returns when the fault is over.
func (d *driver) strike(b blow, fault *record.Fault) error {
	each := func(do func(*host.Process)) {
		for _, node := range b.nodes {
			do(*d.processes[node])
		}
	}
	switch b.kind {
	case record.Freeze:
		each((*host.Process).Freeze)
		time.Sleep(b.lasts)
		each((*host.Process).Thaw)
		return nil
	case record.Kill:
		each((*host.Process).Kill)
		time.Sleep(b.lasts)
		each((*host.Process).Wait)
		if b.nodes[0].Kind == plan.Log {
			fault.Remark = fmt.Sprintf("(%s disk)", b.disk)
		}
		return d.restart(b)
	case record.Term:
		if b.nodes[0].Kind == plan.Switch {
			return d.terminateBehindRouter(b)
		}
		return d.terminate(b)
	case record.Loss:
		fault.Remark = fmt.Sprintf("(%d%%)", b.lossPercent)
	}
	if err := d.network.harm(fault, b.lossPercent); err != nil {
		return err
	}
	time.Sleep(b.lasts)
	return d.network.mend(fault)
}

func (d *driver) terminate(b blow) error {
	if process := *d.processes[b.nodes[0]]; !process.Terminate(leavesWithin) {
		d.Notes.Add(record.Note{Begin: record.Now(), Exit: &record.Exit{Node: b.nodes[0].Name(), Overdue: true}})
		process.Kill()
		process.Wait()
	}
	time.Sleep(b.lasts)
	return d.restart(b)
}

func (d *driver) restart(b blow) (err error) {
	path := d.Disk(b.nodes[0])
	if b.disk != kept {
		err = os.RemoveAll(path)
	}
	if b.disk == old && err == nil {
		err = host.Namespace{}.Run("cp -a %[1]s.old %[1]s", path)
	}
	for _, node := range b.nodes {
		if err != nil {
			break
		}
		var process *host.Process
		if process, err = d.Start(node, d.network.hosts[node.Host]); err == nil {
			*d.processes[node] = process
		}
	}
	return err
}

func names(nodes []plan.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name())
	}
	return names
}
