package members_test

import (
	"context"
	"errors"
	"testing"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// pipelined is a sender whose request lay in a pause, behind one that is dated by the end of that pause.
type pipelined struct{ sender.Sender }

func (p pipelined) Ages() sender.Ages { return sender.Ages{Most: p.Sender.Ages().Most} }

// An old rule that came back could expire new files.
func TestAPipelinedCommandUndoesNoLaterOne(t *testing.T) {
	for _, name := range []string{"rules", "delete a bucket", "drain"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4, Shards: 2}, func(c *rig.Cluster) {
				now, command := context.Background(), reversibleCommands(c)[name]
				abandoned := sender.With(now, pipelined{sender.From(c.Abandoned())})
				c.Must(errors.Join(command.do(now), command.undo(now)))
				err := command.do(abandoned)
				c.Check(errors.Is(err, meta.ErrSuperseded) && !command.inForce(), "it got %v", err)
			})
		})
	}
}
