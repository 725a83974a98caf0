package api_test

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

func TestIdempotencyInABatchIgnoresARefusedAppend(t *testing.T) {
	knownbug.Open(t, "batch-idempotency-wrong-results")
	file, _ := begin(t)
	results := sendBatch(t, file.Gateway,
		batched(file, "b", "Idempotency-Key: k1", "Quarry-If-Size: 1"), // Refused, as the file is missing.
		batched(file, "a"),
		batched(file, "b", "Idempotency-Key: k1", "Quarry-If-Size: 1"), // The condition holds now.
		batched(file, "c", "Idempotency-Key: k2", "Quarry-If-Size: 99"),
		batched(file, "c", "Idempotency-Key: k2"), // The refusal has not used k2 up.
	)
	for i, want := range []int{412, 200, 200, 412, 200} {
		if results[i].Status != want {
			t.Errorf("append %d got %d %s, want %d", i+1, results[i].Status, results[i].Code, want)
		}
	}
}

// The log is rotated by renaming a new file over it. Most of those files are in another shard than the name.
func TestIdempotencyInABatchRefusesAnotherBodyAfterARotation(t *testing.T) {
	knownbug.Open(t, "batch-idempotency-wrong-results")
	base, _ := begin(t)
	for i := range spread {
		file := base.Beside(fmt.Sprint("-", i))
		file.Append([]byte("first"), "Idempotency-Key: k")
		file.Beside(".new").Put(nil)
		file.Beside(".new").Post("?rename=" + file.Argument())
		file.Do("POST", "?append", []byte("other"), "Idempotency-Key: k").WantError(t, 409, "idempotency_conflict") // The control.
		results := sendBatch(t, file.Gateway, batched(file, "x"), batched(file, "other", "Idempotency-Key: k"))
		if results[1].Status != 409 {
			t.Errorf("name %d: the used key with another body got %d, and the file holds %q", i, results[1].Status, file.Must("GET", "", nil).Body)
		}
	}
}
