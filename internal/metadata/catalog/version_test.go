package catalog

import (
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
)

func TestAVersionIsFoundWithoutDecoding(t *testing.T) {
	others := []*Command{{Kind: &Command_ScrubbedTo{77}}, {Kind: &Command_Change{&Change{}}}}
	if got := VersionInBatch(rpc.Marshal(&Batch{Commands: others})); got != 0 {
		t.Errorf("a batch without a version has %d", got)
	}
	if got := VersionInBatch(rpc.Marshal(&Batch{Commands: append(others, &Command{Kind: &Command_AdoptVersion{9}})})); got != 9 {
		t.Errorf("a batch that adopts 9 has %d", got)
	}
	if got := VersionInRecord(summarySpace.key(), rpc.Marshal(&Summary{Now: 5, ClusterVersion: 9})); got != 9 {
		t.Errorf("a summary of version 9 has %d", got)
	}
}
