package raftgroup

import (
	"bytes"
	"slices"
	"testing"
)

func TestSplitPointsEncloseEachMachinesLastKeys(t *testing.T) {
	splitPoints, prefix := SplitPointsAt([]byte("m")), slotPrefix(7, 2)
	for key, want := range map[string][]byte{
		"": slices.Concat(prefix, []byte("m")), "lz": slices.Concat(prefix, []byte("m")),
		"m": slotPrefix(7, 3), "\xff\xff": slotPrefix(7, 3),
	} {
		if got := splitPoints(slices.Concat(prefix, []byte(key))); !bytes.Equal(got, want) {
			t.Errorf("the split point after %q is %x, want %x", key, got, want)
		}
	}
	if got := splitPoints(stateKey(7)); got != nil {
		t.Errorf("a split point at %x lies among the replicas' states", got)
	}
}
