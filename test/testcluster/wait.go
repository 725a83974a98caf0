package testcluster

import (
	"fmt"
	"testing"
	"time"
)

// Timeout is how long to wait for what should take seconds. It is long because
// it is no measure of speed: it only turns a hang into a failure.
const Timeout = 3 * time.Minute

// ReclaimDeadline is the promised time within which unused space is reclaimed.
const ReclaimDeadline = 10 * time.Minute

// Eventually calls check until it returns nil, and fails the test with its last
// error if that takes longer than limit.
func Eventually(t testing.TB, limit time.Duration, check func() error) {
	t.Helper()
	if err := poll(limit, check); err != nil {
		t.Fatal(err)
	}
}

func poll(limit time.Duration, check func() error) error {
	deadline := time.Now().Add(limit)
	for pause := 5 * time.Millisecond; ; pause = min(pause+pause/4, time.Second) {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", limit, err)
		}
		time.Sleep(pause)
	}
}
