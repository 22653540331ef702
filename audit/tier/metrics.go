package tier

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ferry/audit/plan"
)

// A Sample is one line of a node's metrics. Labels is the text between the braces.
type Sample struct {
	Name, Labels string
	Value        float64
}

// Metrics asks a switch or an instance for its own.
func Metrics(node plan.Node) (samples []Sample, err error) {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	answer, err := client.Get(fmt.Sprintf("http://%s/metrics", node.Health()))
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) == 2 {
			name, labels, _ := strings.Cut(strings.TrimSuffix(words[0], "}"), "{")
			if value, err := strconv.ParseFloat(words[1], 64); err == nil {
				samples = append(samples, Sample{name, labels, value})
			}
		}
	}
	return samples, nil
}
