package files_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// haltingSender makes the gateway stand still for a millisecond in the first reading of its age.
type haltingSender struct {
	sender.Sender
	c      *rig.Cluster
	sent   time.Duration
	halted bool
}

func (s *haltingSender) Ages() sender.Ages {
	if !s.halted {
		s.halted = true
		s.c.Sleep(time.Millisecond)
	}
	age := s.c.Runtime.Elapsed() - s.sent
	return sender.Ages{Most: age, Least: age}
}

// A client repeats what was too late, so that would land behind what was not.
func TestNoAppendOfABatchIsTooLateBeforeOneThatIsNot(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/log"
		c.Must(c.Append(name, []byte("x")))
		landed := map[bool]bool{}
		for left := time.Duration(0); left < 100*time.Millisecond; left += time.Millisecond / 4 {
			s := &haltingSender{Sender: sender.From(context.Background()), c: c, sent: c.Runtime.Elapsed() - catalog.KeyedTerm + left}
			results, err := c.Files.AppendBatch(sender.With(context.Background(), s), strings.NewReader("x"), 1, func(data []byte) ([]files.Append, error) {
				return []files.Append{{Name: name, IdempotencyKey: "a" + left.String(), Data: data}, {Name: name, IdempotencyKey: "b" + left.String(), Data: data}}, nil
			})
			c.Must(err)
			c.Check(results[0].Err == nil || results[1].Err != nil, "with %v left, the second landed without the first: %v", left, results[0].Err)
			landed[results[0].Err == nil] = true
		}
		c.Check(len(landed) == 2, "the batches did not cross their deadline")
	})
}
