package commit

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Outcome is that of a poll, for a caller that waits.
type Outcome struct {
	ended  chan struct{}
	agreed bool
}

// NewOutcome returns one that must be given Set or End once.
func NewOutcome() *Outcome { return &Outcome{ended: make(chan struct{})} }

// Set takes the verdict of a poll.
func (o *Outcome) Set(v witness.Verdict) { o.End(v == witness.Agrees) }

// End says whether the quorum has agreed.
func (o *Outcome) End(agreed bool) {
	o.agreed = agreed
	close(o.ended)
}

// Await reports whether a quorum has agreed in time.
func (o *Outcome) Await(ctx context.Context, rt task.Runtime, patience time.Duration) bool {
	return rt.Wait(ctx, o.ended, patience) && o.agreed
}
