// Package host runs nodes on this machine, and watches them and the machine.
package host

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
)

type Host struct {
	Plan  *plan.Plan
	Ferry string
	// Out takes the nodes' logs, and Disks the members' disks.
	Out, Disks string
	Notes      record.Notes
}

// A Process is one life of a node, with its children.
type Process struct {
	pid           int
	killed, asked atomic.Bool
	ended         chan struct{}
}

func (h Host) Disk(node plan.Node) string { return filepath.Join(h.Disks, node.Name()) }

func (h Host) arguments(node plan.Node) []string {
	members := h.Plan.Addresses(plan.Log, plan.Node.Listen)
	coordinators := h.Plan.Addresses(plan.Coordinator, plan.Node.Listen)
	return append(map[plan.Kind][]string{
		plan.Log:         {"log-member", "--members", members, "--disk", h.Disk(node)},
		plan.Coordinator: {"coordinator", "--coordinators", coordinators, "--log", members},
		plan.Switch: {"switch", "--coordinators", coordinators, "--listen", node.Listen().String(), "--edge", node.Public().String(),
			"--state-dir", h.Disk(node), "--drain-timeout", plan.DrainTimeout.String(), "--metrics", node.Health().String()},
		plan.Instance: {"instance", "--coordinators", coordinators, "--listen", node.Listen().String(), "--workers", strconv.Itoa(plan.Workers),
			"--nat-log", filepath.Join(h.Out, record.NATLogDir), "--metrics", node.Health().String()},
	}[node.Kind], "--id", strconv.Itoa(node.ID), "--keys", h.Plan.Keys())
}

func (h Host) Start(node plan.Node, in Namespace) (*Process, error) {
	output, err := os.OpenFile(filepath.Join(h.Out, node.Name()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command(h.Ferry, h.arguments(node)...)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	born := record.Now()
	if err := in.Do(command.Start); err != nil {
		return nil, err
	}
	p := &Process{pid: command.Process.Pid, ended: make(chan struct{})}
	go func() {
		if err := command.Wait(); !p.killed.Load() && (err != nil || !p.asked.Load()) {
			h.Notes.Add(record.Note{Begin: record.Now(), Exit: &record.Exit{Node: node.Name(), How: fmt.Sprint(err)}})
		}
		close(p.ended)
	}()
	go h.watch(node, p)
	if node.Kind == plan.Instance {
		go h.noteSourcePorts(node, p, born)
	}
	if node.Kind == plan.Switch {
		go h.noteSheds(node, p, born)
	}
	if node.Kind == plan.Switch || node.Kind == plan.Instance {
		go watchWaits(p, node.Name(), h.Notes)
	}
	return p, nil
}

func (p *Process) signal(signal syscall.Signal) {
	select {
	case <-p.ended: // Its number may be another's by now.
	default:
		syscall.Kill(-p.pid, signal)
	}
}

func (p *Process) Freeze() { p.signal(syscall.SIGSTOP) }
func (p *Process) Thaw()   { p.signal(syscall.SIGCONT) }

func (p *Process) Kill() {
	p.killed.Store(true)
	p.signal(syscall.SIGKILL)
}

// Terminate sends SIGTERM, and says whether the process ended in time.
func (p *Process) Terminate(patience time.Duration) bool {
	p.asked.Store(true)
	p.signal(syscall.SIGTERM)
	select {
	case <-p.ended:
		return true
	case <-time.After(patience):
		return false
	}
}

func (p *Process) Wait() { <-p.ended }

func (h Host) watch(node plan.Node, p *Process) {
	born := record.Now()
	for {
		select {
		case <-p.ended:
			return
		case <-time.After(2 * time.Second):
			usage := record.Usage{Node: node.Name(), Born: born}
			addUsage(&usage, strconv.Itoa(p.pid))
			h.Notes.Add(record.Note{Begin: record.Now(), Usage: &usage})
		}
	}
}

// addUsage counts nothing for a process that has just ended. The checker takes medians.
func addUsage(usage *record.Usage, pid string) {
	var size, resident int
	pages, _ := os.ReadFile("/proc/" + pid + "/statm")
	fmt.Sscan(string(pages), &size, &resident)
	descriptors, _ := os.ReadDir("/proc/" + pid + "/fd")
	usage.ResidentKiB += resident * os.Getpagesize() / 1024
	usage.Descriptors += len(descriptors)
	lists, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for _, child := range strings.Fields(string(children)) {
			addUsage(usage, child)
		}
	}
}
