package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// The model: a batch has one bucket, the oldest line of each key that has one for it, and each key's lines in their order.
func TestKeysTakeTurnsInTheQueue(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 0)), map[string][]*queued{}
	var q queue
	for round := 0; round < 100 || len(q.byKey) > 0; round++ {
		for i := 0; round < 100 && i < 200; i++ {
			line := &queued{bucket: fmt.Sprint(round / 30), key: fmt.Sprint(random.IntN(100) / 97 * random.IntN(5)), text: make([]byte, 1+random.IntN(8<<10))}
			model[line.key] = append(model[line.key], line)
			q.add(line)
		}
		batch := q.peek()
		for key, lines := range model {
			if len(lines) > 0 && lines[0].bucket == batch[0].bucket && !slices.Contains(batch, lines[0]) {
				t.Fatalf("round %d: key %s has had no turn", round, key)
			}
		}
		for _, line := range batch {
			if line != model[line.key][0] || line.bucket != batch[0].bucket {
				t.Fatalf("round %d: line %d is out of place", round, line.number)
			}
			model[line.key] = model[line.key][1:]
		}
		q.drop(batch)
	}
	for key, lines := range model {
		if len(lines) > 0 {
			t.Errorf("key %s has lost %d lines", key, len(lines))
		}
	}
}
