package simulation

import (
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
)

// binds reports whether an operation's answer is a failure of its conditions that no other attempt may outlive.
func (r *record) binds(o *operation) bool {
	return o.request.IdempotencyKey != "" && errors.Is(o.err, files.ErrConditionFailed)
}

// stopsEarlierAttempts reports whether any refusal of a repeat keeps those from landing that were given up before it was sent.
// Only a long run dates its requests: in any other, one that has lain in a gateway looks new. An upgrade begins without that promise.
func (c *cluster) stopsEarlierAttempts(gaveUp, sent time.Duration) bool {
	return c.long && c.record.finishing.to == 0 && sent-gaveUp > 2*sender.Simultaneous
}

// checkRepeats holds that a key's first success, or the failure of its conditions, is the answer to each repeat,
// whatever has become of the name since.
func (r *record) checkRepeats() error {
	for _, o := range r.operations {
		for _, again := range o.repeats {
			switch {
			case !again.conclusive():
			case !again.info.EqualVT(o.info) || r.binds(o) && !errors.Is(again.err, files.ErrConditionFailed):
				return fmt.Errorf("a repeat got another answer, {%v} %v, than %v", again.info, again.err, o) //nolint:errorlint // Not a cause.
			case r.binds(o):
				r.exercised["check: repeat of a refusal"]++
			default:
				r.exercised["check: repeat of a success"]++
			}
		}
	}
	return nil
}
