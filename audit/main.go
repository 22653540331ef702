// The audit tests Ferry's promises from outside. audit/README.md says how.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"ferry/audit/check"
	"ferry/audit/client"
	"ferry/audit/host"
	"ferry/audit/local"
	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

const usage = `Usage: audit COMMAND [--help]

  local    Make a record on this machine, with faults at random, and check it
  plan     Write the plan, configuration and keys of a run on many hosts
  host     Run this host's nodes, until SIGTERM
  client   Send traffic, give commands, and record what happens
  check    Check a record against the promises
  record   Print one flow's packets from a record

Exit codes: 0 passed, 1 a promise was broken, 2 the audit could not run, 3 the run proves too little`

var (
	dir   = flag.String("dir", "target/audit/run", "the folder of the plan")
	out   = flag.String("out", "", "the folder of the record (default: --dir)")
	ferry = flag.String("ferry", "target/release/ferry", "the program to audit")
)

func main() {
	log.SetFlags(log.Ltime | log.LUTC)
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin")
	commands := map[string]func() error{
		"local": runLocal, "plan": runPlan, "host": runHost, "client": runClient, "check": runCheck, "record": runRecord,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
}

func parse() {
	flag.CommandLine.Parse(os.Args[2:])
	if *out == "" {
		*out = *dir
	}
}

func loadPlan() (*plan.Plan, error) {
	parse()
	return plan.Load(*dir)
}

func seedFlag() *uint64 {
	return flag.Uint64("seed", rand.Uint64N(1_000_000), "decides the traffic, the commands and the faults")
}

func loadFlags() (*time.Duration, *client.Load) {
	load := &client.Load{}
	flag.IntVar(&load.Flows, "flows", 3000, "connections open at once")
	flag.IntVar(&load.PacketsPerSecond, "pps", 8000, "packets a second, besides bursts and the kernel's TCP")
	return flag.Duration("duration", 30*time.Minute, "how long to send for"), load
}

func runLocal() error {
	seed := seedFlag()
	duration, load := loadFlags()
	atRelease := flag.Bool("at-release", false, "aim every fault at the release of a move")
	atLeader := flag.Bool("at-leader", false, "aim every fault at the leader, to catch stale answers")
	atRings := flag.Bool("at-rings", false, "let every fault kill or freeze a switch, a party of a move, or both; meant for --shared-hosts")
	narrow := flag.Bool("narrow", false, "let switches and instances take their links of 1,500 bytes for jumbo ones")
	long := flag.Bool("long-faults", false, "let some faults outlast a UDP flow's timeout and four leases")
	shared := flag.Uint("shared-hosts", 0, "deal the switches and instances out over this many hosts, within which they use rings")
	parse()
	if os.Getpid() != 1 {
		return isolate()
	}
	log.Printf("seed %d, for %s, recording in %s", *seed, *duration, *dir)
	options := local.Options{Seed: *seed, Duration: *duration, AtRelease: *atRelease, AtLeader: *atLeader, AtRings: *atRings, Narrow: *narrow, LongFaults: *long, Sparing: *duration*2/3 > check.JudgedLife}
	if options.SharedHosts = int(*shared); options.SharedHosts > 0 {
		// A cut of a host may fence every instance on it, so no life can be spared.
		options.Sparing = false
	}
	err := local.Run(*dir, *ferry, options, []string{"--dir", *dir, "--ferry", *ferry, "--duration", duration.String(),
		"--flows", fmt.Sprint(load.Flows), "--pps", fmt.Sprint(load.PacketsPerSecond)})
	if err != nil {
		return err
	}
	p, err := plan.Load(*dir)
	if err != nil {
		return err
	}
	// 200 in 30 minutes, and in proportion for a run of a few minutes or more.
	least := int(min(*duration/(9*time.Second), max(0, *duration-time.Minute)/(6*time.Second)))
	return judge(p, *dir, filepath.Join(*dir, record.FaultsFile), check.Options{LeastOperations: least, LeastFaults: least})
}

// isolate starts again as the first process of new namespaces. When that ends, however it ends, the kernel removes every
// process and device that it made.
func isolate() error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	words := []string{"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if os.Getuid() != 0 {
		words = append(words, "--map-root-user")
	}
	return syscall.Exec(unshare, append(words, os.Args...), os.Environ())
}

func runPlan() error {
	seed := seedFlag()
	hosts := flag.String("hosts", "", "the client's host, and then those of the nodes, with commas between")
	mtu := flag.Int("mtu", 1472, "the largest UDP payload that the hosts' network carries")
	parse()
	var addresses []netip.Addr
	for name := range strings.SplitSeq(*hosts, ",") {
		found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", name)
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		addresses = append(addresses, found[0].Unmap())
	}
	if len(addresses) < 2 || slices.Contains(addresses[1:], addresses[0]) {
		return errors.New("--hosts: name the client's host, and at least one other")
	}
	p := plan.New(*seed, addresses[0], addresses[1:])
	p.MTU = *mtu
	for _, node := range p.Nodes {
		fmt.Println(node.Host, node.Name())
	}
	return p.Save(*dir, *ferry)
}

func runHost() error {
	disks := flag.String("disks", "target/audit/disks", "the folder of the log's disks")
	p, err := loadPlan()
	if err != nil {
		return err
	}
	notes, err := record.OpenNotes(*out, "host")
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	h, self := host.Host{Plan: p, Ferry: *ferry, Out: *out, Disks: *disks, Notes: notes}, netip.Addr{}
	for _, node := range p.Nodes {
		// Only this host's own addresses can be bound.
		if probe, err := net.ListenUDP("udp4", &net.UDPAddr{IP: node.Host.AsSlice()}); err == nil {
			probe.Close()
			process, err := h.Start(node, host.Namespace{})
			if err != nil {
				return err
			}
			defer process.Kill()
			self = node.Host
		}
	}
	if !self.IsValid() {
		return errors.New("the plan puts no node on this host")
	}
	if err := errors.Join(host.StartCanaries(notes), host.StartLinkCanaries(p, self, notes)); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func runClient() error {
	duration, offered := loadFlags()
	canaries := flag.Bool("canaries", true, "note when this machine is starved, or a link to it stands still")
	kernel := flag.Bool("kernel", true, "run the kernel's TCP too, which needs root and its VXLAN device")
	p, err := loadPlan()
	if err != nil {
		return err
	}
	notes, err := record.OpenNotes(*out, plan.ClientName)
	if err == nil && *canaries {
		err = errors.Join(host.StartCanaries(notes), host.StartLinkCanaries(p, p.Client.Addr(), notes))
	}
	if err != nil {
		return err
	}
	operator, err := client.NewOperator(p, *ferry, *out, notes)
	if err != nil {
		return err
	}
	log.Print("the tier is up, and traffic begins")
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	samples := make(chan client.Sample)
	parts := []func() error{
		func() error { operator.Operate(ctx); return nil },
		func() error { operator.Inquire(ctx, samples); return nil },
		func() error { return client.Backends(ctx, p, notes) },
		func() error { return client.Readers(ctx, p, notes) },
		func() error { return client.Traffic(ctx, p, *offered, *out, notes, samples) },
	}
	if *kernel {
		parts = append(parts, func() error { return client.Streams(ctx, p, notes) })
	}
	ended := make(chan error)
	for _, part := range parts {
		go func() { ended <- part() }()
	}
	for range parts {
		if err := <-ended; err != nil {
			return err
		}
	}
	return nil
}

func runCheck() error {
	var options check.Options
	faults := flag.String("faults", "", "the list of faults (default: faults.txt in --dir)")
	flag.DurationVar(&options.Slack, "slack", 0, "how far the faults' times and the hosts' clocks may be out")
	flag.IntVar(&options.LeastOperations, "least-operations", 1, "a run with fewer proves too little")
	flag.IntVar(&options.LeastFaults, "least-faults", 1, "likewise")
	p, err := loadPlan()
	if err != nil {
		return err
	}
	if *faults == "" {
		*faults = filepath.Join(*dir, record.FaultsFile)
	}
	return judge(p, *out, *faults, options)
}

// judge exits with the verdict.
func judge(p *plan.Plan, recordDir, faultsFile string, options check.Options) error {
	faults, err := record.ReadFaults(faultsFile, p)
	if err != nil {
		return err
	}
	options.Who = tier.NATLogs(*ferry, recordDir)
	report, err := check.Check(p, recordDir, faults, options)
	if err != nil {
		return err
	}
	fmt.Print(report)
	if err := os.WriteFile(filepath.Join(recordDir, "report.txt"), []byte(report.String()), 0o644); err != nil {
		return err
	}
	os.Exit(report.ExitCode())
	return nil
}

func runRecord() error {
	flow := flag.Uint("flow", 0, "the flow's number, as the report gives it")
	parse()
	return record.ReadPackets(filepath.Join(*out, record.PacketsFile), func(event record.Event) {
		if event.Flow == uint32(*flow) {
			fmt.Println(event)
		}
	})
}
