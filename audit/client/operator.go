package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"ferry/audit/plan"
	"ferry/audit/record"
	"ferry/audit/tier"
)

// An Operator gives the public commands at random, and copies down the history before the tier forgets it.
type Operator struct {
	plan       *plan.Plan
	ferry, out string
	notes      record.Notes
	random     *rand.Rand
	api        *tier.API
	noted      map[string]bool

	// configuring guards the settings, and keeps to one change of them at a time.
	configuring sync.Mutex
	settings    plan.Settings
}

// NewOperator returns once the whole tier is up.
func NewOperator(p *plan.Plan, ferry, out string, notes record.Notes) (*Operator, error) {
	api, err := tier.Connect(p, tier.Viewer, time.Second)
	if err != nil {
		return nil, err
	}
	o := &Operator{plan: p, ferry: ferry, out: out, notes: notes, random: p.Random("operator"), api: api,
		noted: map[string]bool{}, settings: p.FirstSettings()}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		status, err := api.Status()
		if err != nil {
			if refusal := o.found(); refusal != nil {
				err = fmt.Errorf("%w; ferry init: %w", err, refusal)
			}
		}
		if err == nil && len(status.Instances) == plan.Instances && o.run(record.Command{Words: []string{"scale", "3"}}) == tier.Done && status.Whole() {
			return o, nil
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("the tier did not come up; see the nodes' logs. Its status: %+v (%v)", status, err)
		}
	}
}

// found begins the tier. That comes before the record, and so is not in it.
func (o *Operator) found() error {
	command := exec.Command(o.ferry, "init", o.plan.ConfigFile(), "--new", "--patience", "1s")
	command.Env = o.environment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (o *Operator) environment() []string {
	return []string{"FERRY_API=" + o.plan.Addresses(plan.Coordinator, plan.Node.Public), "FERRY_KEYS=" + o.plan.Keys()}
}

// Operate ends by asking for every instance, which a tier that has recovered must be able to give.
func (o *Operator) Operate(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		var exchanging sync.WaitGroup
		starting := make(chan struct{})
		exchanging.Go(func() { o.exchange(starting) })
		for ctx.Err() == nil {
			time.Sleep(time.Duration(o.random.IntN(1500)) * time.Millisecond)
			select {
			case starting <- struct{}{}:
			default:
			}
			o.command()
		}
		close(starting)
		exchanging.Wait()
		o.run(record.Command{Words: []string{"scale", strconv.Itoa(plan.Instances)}, Last: true})
	}()
	for {
		select {
		case <-time.After(250 * time.Millisecond):
			o.copyHistory()
		case <-done:
			o.copyHistory()
			if status, err := o.api.Status(); err == nil {
				o.notes.Add(record.Note{Begin: record.Now(), Final: &status})
			}
			return
		}
	}
}

func (o *Operator) command() {
	run := func(words ...string) { o.run(record.Command{Words: words}) }
	size := func() string { return strconv.Itoa(1 + o.random.IntN(plan.Instances)) }
	switch draw := o.random.IntN(20); {
	case draw < 9:
		run("scale", size())
	case draw < 12:
		run("drain", strconv.Itoa(o.random.IntN(plan.Instances)))
	case draw < 14:
		run("rebalance")
	case draw < 16:
		run("scale", size(), "--no-wait")
		run("scale", size())
	case draw < 18:
		run("scale", size(), "--no-wait")
		run("cancel")
	case draw < 19:
		o.configure(plan.Settings.Reweighed, o.random)
	default:
		token := [...]string{o.api.Token, "wrong"}[o.random.IntN(2)]
		o.run(record.Command{Words: []string{"scale", size()}, Uncredentialed: true}, "FERRY_TOKEN="+token)
	}
}

// exchange changes the pool and the backends just as another command starts, so that the change races its moves.
func (o *Operator) exchange(starting <-chan struct{}) {
	random := o.plan.Random("settings")
	for range starting {
		if delay := time.Duration(random.IntN(10_000)) * time.Microsecond; random.IntN(3) == 0 {
			time.Sleep(delay)
			o.configure(plan.Settings.Exchanged, random)
		}
	}
}

func (o *Operator) configure(change func(plan.Settings, *rand.Rand) plan.Settings, random *rand.Rand) {
	o.configuring.Lock()
	defer o.configuring.Unlock()
	o.settings = change(o.settings, random)
	path := filepath.Join(o.out, "changed.toml")
	if err := os.WriteFile(path, []byte(o.plan.Config(o.settings)), 0o644); err != nil {
		log.Fatal(err)
	}
	o.run(record.Command{Words: []string{"config", "--set", path}, Settings: &o.settings})
}

// run kills a command that has not ended in a minute, and notes its code as -1.
func (o *Operator) run(c record.Command, environment ...string) int {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, o.ferry, c.Words...)
	// The promises must hold in a tier that is shrunk too far, too.
	if c.Words[0] == "scale" || c.Words[0] == "drain" {
		command.Args = append(command.Args, "--force")
	}
	command.Env = append(environment, o.environment()...)
	var output, errors bytes.Buffer
	command.Stdout, command.Stderr = &output, &errors
	begin := record.Now()
	command.Run()
	json.Unmarshal(output.Bytes(), &c.Survey) // Most commands print none.
	said := append(output.Bytes(), errors.Bytes()...)
	c.Code, c.Said = command.ProcessState.ExitCode(), string(said[max(0, len(said)-300):])
	o.notes.Add(record.Note{Begin: begin, End: record.Now(), Command: &c})
	return c.Code
}

// copyHistory notes each entry once, and again if the tier ever tells it differently.
func (o *Operator) copyHistory() {
	history, _ := o.api.History()
	note := func(entry any, note record.Note) {
		if key := fmt.Sprint(entry); !o.noted[key] {
			o.noted[key], note.Begin = true, record.Now()
			o.notes.Add(note)
		}
	}
	for _, operation := range history.Operations {
		note(operation, record.Note{Operation: &operation})
	}
	for _, move := range history.Moves {
		note(move, record.Note{Move: &move})
	}
}
