package api_test

import (
	"testing"
)

// "Each key has idempotency keys of its own." The token and the admin token are two keys.
func TestTheKeysOfClusterJSONHaveIdempotencyKeysOfTheirOwn(t *testing.T) {
	file, _ := begin(t)
	asAdmin := file.Via(shared.Get(t).Admin(0))
	file.Append([]byte("tick\n"), "Idempotency-Key: 1")
	asAdmin.Append([]byte("tick\n"), "Idempotency-Key: 1")
	if got := string(file.Must("GET", "", nil).Body); got != "tick\ntick\n" {
		t.Errorf("two keys each got 200 for an append, and the file is %q", got)
	}
	file.Append([]byte("a\n"), "Idempotency-Key: 2")
	if answer := asAdmin.Do("POST", "?append", []byte("b\n"), "Idempotency-Key: 2"); answer.Status != 200 {
		t.Errorf("one key has used up another's idempotency key: %v", answer)
	}
}
