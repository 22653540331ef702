package tier

import (
	"encoding/json"
	"net/netip"
	"os/exec"
	"time"
)

// Ends are the part of a flow that never changes.
type Ends struct {
	Protocol                string
	Client, Server, Mapping netip.AddrPort
}

type FoundFlow struct {
	Flow  struct{ Ends Ends }
	Owner Party
	Slot  int
}

// A Survey is what `ferry flow` or `ferry audit` prints.
type Survey struct {
	Flows     []FoundFlow `json:",omitempty"`
	Conflicts []any       `json:",omitempty"`
}

// The exit codes of the commands that change something. A refusal changes nothing.
const Done, Failed, Refused, Unreachable = 0, 1, 2, 3

// The exit codes of `ferry flow`, `ferry audit` and `ferry who`.
const Yes, No, Unsure = 0, 1, 3

// A Who says which flow had a public port at some time, with an exit code.
type Who func(public netip.AddrPort, at time.Time) (Ends, int)

// NATLogs answers from those under dir.
func NATLogs(ferry, dir string) Who {
	return func(public netip.AddrPort, at time.Time) (Ends, int) {
		command := exec.Command(ferry, "who", public.String(), "--at", at.UTC().Format(time.RFC3339Nano), "--nat-log", dir, "--json")
		// The logs go by the same clock as the audit.
		command.Env = append(command.Environ(), "FERRY_CLOCK_ERROR=0s")
		text, _ := command.Output()
		var said struct{ Holding struct{ Flow Ends } }
		json.Unmarshal(text, &said) // Without an answer, the code says why.
		return said.Holding.Flow, command.ProcessState.ExitCode()
	}
}
