package check

import (
	"os"
	"path/filepath"
	"testing"

	"ferry/audit/record"
)

func TestAListedCutPartsItsTwoSidesAndNothingElse(t *testing.T) {
	host := tested.Nodes[0].Host
	var neighbours []string
	for _, node := range tested.Nodes {
		if node.Host == host {
			neighbours = append(neighbours, node.Name())
		}
	}
	const overlapping = "instance-0,instance-1,instance-2 instance-1"
	for _, test := range []struct {
		sides, a, b string
		cut         bool
	}{
		{overlapping, "instance-0", "instance-1", true},
		{overlapping, "instance-0", "instance-2", false},
		{overlapping, "instance-1", "instance-1", false},
		{overlapping, "instance-1", "instance-3", false},
		{host.String() + " others", neighbours[0], "client", true},
		{host.String() + " others", neighbours[0], neighbours[1], false},
		{"others " + host.String(), neighbours[0], "client", true},
		{"others " + host.String(), neighbours[0], neighbours[1], false},
	} {
		path := filepath.Join(t.TempDir(), record.FaultsFile)
		if err := os.WriteFile(path, []byte("1 2 one-way "+test.sides), 0o644); err != nil {
			t.Fatal(err)
		}
		faults, err := record.ReadFaults(path, tested)
		if cut := moment(faults).cut(test.a, test.b); err != nil || cut != test.cut {
			t.Errorf("%s: is %s cut off from %s? %t (%v)", test.sides, test.a, test.b, cut, err)
		}
	}
}
