package inspect

import (
	"math"
	"testing"

	"fernhill.example/quarry/internal/metadata/catalog"
)

func TestTheSumOverTheShardsDoesNotOverflow(t *testing.T) {
	var status Status
	for range 3 {
		status.add(&catalog.Summary{LogicalBytes: 1 << 62}, 0)
	}
	if status.LogicalBytes != math.MaxInt64 {
		t.Errorf("the sum is %d", status.LogicalBytes)
	}
}
