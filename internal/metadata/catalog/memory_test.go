package catalog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
)

// The model adds up the records and the names themselves.
func TestAReplicaKeepsToItsPartOfItsNodesMemory(t *testing.T) {
	const replicas = 256
	random, h := rand.New(rand.NewPCG(1, 0)), newHarness(time.Minute)
	h.shard.Memory = budget.LeastBytes
	h.shard.Cache().ShareWith(replicas)
	for range 40 {
		h.shard.Cache().recent.ask(h.index)
		var commands []*Command
		for range 1 + random.IntN(40) {
			name := fmt.Sprint(random.Uint64(), strings.Repeat("x", random.IntN(900)))
			commands = append(commands, &Command{Kind: &Command_Change{&Change{Target: &Target{Name: name}, Key: h.key("")}}})
		}
		h.apply(commands...)
		var decoded, recent int64
		for _, d := range h.shard.entries.records.decoded {
			decoded += int64(d.record.SizeVT())
		}
		for _, change := range h.shard.Cache().recent.changes {
			recent += int64(len(change.name))
		}
		if m := h.shard.Memory; decoded*replicas > m.Of(budget.DecodedRecords) || recent == 0 || recent*replicas > m.Of(budget.RecentChanges) {
			t.Fatalf("it keeps %d bytes of entries, and %d of changed names", decoded, recent)
		}
	}
}
