package record

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"ferry/audit/plan"
	"ferry/audit/tier"
)

// A Note is anything seen that is not a packet. It has its times, and says one thing.
type Note struct {
	Begin, End Time
	// Stall: a core of some host, or the client's sender, did not run when it should have.
	Stall bool `json:",omitempty"`
	// Starved is the node that got no core, if that is how the stall was seen.
	Starved string `json:",omitempty"`
	// Link: one probe was held up there for all this time, by the client's clock.
	Link *Link `json:",omitempty"`
	// Overflow: the client's own socket dropped this many datagrams.
	Overflow  uint32          `json:",omitempty"`
	Exit      *Exit           `json:",omitempty"`
	Usage     *Usage          `json:",omitempty"`
	Stream    *Stream         `json:",omitempty"`
	Command   *Command        `json:",omitempty"`
	Operation *tier.Operation `json:",omitempty"`
	Move      *tier.PastMove  `json:",omitempty"`
	Reading   *tier.Reading   `json:",omitempty"`
	// Shed is what a switch counted between two readings of its metrics, the first asked at Begin and the second answered at End.
	Shed *Shed `json:",omitempty"`
	// SourcePorts are those of the instance's process that was started at Begin, each with its worker's number.
	SourcePorts map[netip.AddrPort]int `json:",omitempty"`
	// Outage is a backend that refused its health checks.
	Outage netip.AddrPort `json:",omitzero"`
	// Final is the status after the last command.
	Final *tier.Status `json:",omitempty"`
}

// A Link is the network from one host to another, in that direction.
type Link struct{ From, To netip.Addr }

// Each link carries a probe this often, which is late if it takes this much longer than usual.
const ProbeEvery, ProbeLate = 5 * time.Millisecond, 10 * time.Millisecond

// An Exit is the end of a node that the audit itself did not kill, or that did not end well when it was asked to.
type Exit struct {
	Node, How string
	// Overdue: it was still running a minute after SIGTERM, and was killed.
	Overdue bool `json:",omitempty"`
}

// Usage is of one node, with its child processes.
type Usage struct {
	Node        string
	Born        Time
	ResidentKiB int
	Descriptors int
}

// Shed is the tier's own word, and so excuses nothing. It only helps to trace a loss.
type Shed struct {
	Switch, Packets int
}

type Command struct {
	Words []string
	Code  int
	Said  string
	// Uncredentialed commands have a viewer's token, or a wrong one.
	Uncredentialed bool `json:",omitempty"`
	Last           bool `json:",omitempty"`
	// Settings is what a change of configuration asked for.
	Settings *plan.Settings `json:",omitempty"`
	// Flow is the one that a search was for.
	Flow   *uint32     `json:",omitempty"`
	Survey tier.Survey `json:",omitzero"`
}

// A Stream is one connection of the kernel's TCP, whose server sends back what it gets.
type Stream struct {
	Client, Server netip.AddrPort
	// SeenAs is the client's address, as the server saw it.
	SeenAs              netip.AddrPort
	Connected, LastRead Time
	Bytes               int
	// The hashes are of the first Bytes bytes.
	SentHash, ReadHash string
	Failure            string `json:",omitempty"`
	TimedOut           bool   `json:",omitempty"`
}

// Notes appends to a file, from any goroutine.
type Notes struct{ file *os.File }

func OpenNotes(dir, name string) (Notes, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return Notes{}, err
	}
	file, err := os.OpenFile(filepath.Join(dir, name+".jsonl"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	return Notes{file}, err
}

// Add ends the program if it cannot write: a record with holes proves nothing.
func (n Notes) Add(note Note) {
	if err := json.NewEncoder(n.file).Encode(note); err != nil {
		log.Fatal(err)
	}
}

// NATLogDir is the folder of a host's record that its instances write to.
const NATLogDir = "nat-log"

// Find lists the files under dir whose names match the pattern, but for the NAT logs.
func Find(dir, pattern string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if filepath.Base(path) == NATLogDir {
			return fs.SkipDir
		}
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); matches {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// ReadNotes gathers every host's notes from under dir.
func ReadNotes(dir string) (notes []Note, err error) {
	paths, err := Find(dir, "*.jsonl")
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			// A host that loses power may leave half a line.
			var note Note
			if json.Unmarshal(line, &note) == nil {
				notes = append(notes, note)
			}
		}
	}
	return notes, nil
}
