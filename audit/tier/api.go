// Package tier reads a tier's public API, as /openapi.json describes it.
package tier

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ferry/audit/plan"
)

type Party struct {
	Worker      int    `json:"worker"`
	Incarnation uint64 `json:"incarnation"`
}

func (p Party) Instance() int { return p.Worker / plan.WorkerStride }

type Move struct {
	Epoch       uint64 `json:"epoch"`
	Source      Party  `json:"source"`
	Destination Party  `json:"destination"`
	Slots       []int  `json:"slots"`
}

type PastMove struct {
	Of           Move   `json:"of"`
	ClosedUnixUs int64  `json:"closed_unix_us"`
	Aborted      string `json:"aborted"`
	HeldUs       int64  `json:"held_us"`
}

type Operation struct {
	ID          uint64 `json:"id"`
	Goal        any    `json:"goal"`
	Outcome     string `json:"outcome"`
	Reason      string `json:"reason"`
	SlotsMoved  int    `json:"slots_moved"`
	FlowsMoved  int    `json:"flows_moved"`
	BeganUnixUs int64  `json:"began_unix_us"`
	EndedUnixUs int64  `json:"ended_unix_us"`
}

// Command is the words that ask for the operation. It is empty for one that the tier begins by itself.
func (o Operation) Command() string {
	goals, _ := o.Goal.(map[string]any)
	for word, number := range goals {
		if word != "keep" {
			return fmt.Sprint(word, " ", number)
		}
	}
	word, _ := o.Goal.(string)
	return word
}

type History struct {
	Operations []Operation `json:"operations"`
	Moves      []PastMove  `json:"moves"`
}

type Member struct {
	Reachable bool `json:"reachable"`
	Slots     int  `json:"slots"`
}

type Status struct {
	Leader        int      `json:"leader"`
	OrphanedSlots int      `json:"orphaned_slots"`
	Instances     []Member `json:"instances"`
	Switches      []Member `json:"switches"`
	Moves         []Move   `json:"moves"`
}

// Whole says that every node has joined, and every slot has an owner.
func (s Status) Whole() bool {
	reachable := 0
	for _, member := range append(s.Instances, s.Switches...) {
		if member.Reachable {
			reachable++
		}
	}
	return reachable == plan.Instances+plan.Switches && s.OrphanedSlots == 0
}

// An API is for one goroutine.
type API struct {
	client       http.Client
	coordinators []plan.Node
	current      int
	Token        string
}

// A Role names a token among the keys.
type Role string

const (
	Viewer   Role = "viewer"
	Operator Role = "operator"
)

func Connect(p *plan.Plan, role Role, timeout time.Duration) (*API, error) {
	authority, err := os.ReadFile(filepath.Join(p.Keys(), "ca.pem"))
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(p.Keys(), string(role)+".token"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &API{
		client:       http.Client{Timeout: timeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		coordinators: p.All(plan.Coordinator),
		Token:        strings.TrimSpace(string(token)),
	}, err
}

func (a *API) Status() (status Status, err error) {
	err = a.get("/v1/status", &status)
	return status, err
}

func (a *API) History() (history History, err error) {
	err = a.get("/v1/history", &history)
	return history, err
}

// get turns to the next coordinator after a failure.
func (a *API) get(path string, into any) (err error) {
	defer func() {
		if err != nil {
			a.current = (a.current + 1) % len(a.coordinators)
		}
	}()
	request, err := http.NewRequest("GET", "https://"+a.coordinators[a.current].Public().String()+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+a.Token)
	response, err := a.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(into)
}
