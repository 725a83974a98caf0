package flow_test

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/knownbug"
)

func TestManyKeysTogetherDoNotShutOutAnother(t *testing.T) {
	knownbug.Open(t, "many-keys-fill-a-limit")
	limit := flow.NewLimit(task.System(), flow.Config{Capacity: capacity})
	for keys := 1; keys <= 100; keys++ {
		hoard(limit, flow.Key(fmt.Sprint(keys)))
		claim, ok := limit.TryAcquire("modest", 1)
		if !ok {
			t.Fatalf("%d keys keep all that they can get, and another gets nothing", keys)
		}
		claim.Release()
	}
}
