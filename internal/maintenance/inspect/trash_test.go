package inspect

import (
	"strings"
	"testing"

	"fernhill.example/quarry/internal/metadata/catalog"
)

func TestAFullClusterSaysWhatPurgingWouldFree(t *testing.T) {
	if advice := (observation{}).adviceWhenFull(); strings.Contains(advice, "trash") {
		t.Errorf("without a trash: %s", advice)
	}
	shard := &catalog.Answer{Summary: &catalog.Summary{TrashBytes: 3 << 30}}
	if advice := (observation{summaries: []*catalog.Answer{shard, nil, shard}}).adviceWhenFull(); !strings.Contains(advice, "would free 6.0 GiB") {
		t.Errorf("with one, and a silent shard: %s", advice)
	}
}
