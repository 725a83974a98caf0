package meta

import (
	"context"
	"errors"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// scriptedNetwork ends each call with the next Status or error, and repeats the last.
type scriptedNetwork struct {
	rpc.Network
	script []any
}

func (n *scriptedNetwork) Call(_ context.Context, _ string, _ rpc.Route, _, response rpc.Message) error {
	next := n.script[0]
	if len(n.script) > 1 {
		n.script = n.script[1:]
	}
	if err, failed := next.(error); failed {
		return err
	}
	response.(*Response).Status, response.(*Response).Results = next.(Status), []*catalog.Result{{}}
	return nil
}

// Only if no attempt can still take effect may a user be told that nothing changed.
func TestACommitKnowsWhetherAnAttemptMayStillTakeEffect(t *testing.T) {
	const answered, overloaded = Status_STATUS_ANSWERED, Status_STATUS_OVERLOADED
	cluster := config.Cluster{Shards: 1, Replicas: 1, Founders: []config.Founder{{ID: 1, Role: config.Meta}}}
	for name, c := range map[string]struct {
		script   []any
		repeated bool
		err      error
	}{
		"redirected":               {[]any{Status_STATUS_NOT_LEADER, answered}, false, nil},
		"never sent":               {[]any{rpc.ErrNotSent, answered}, false, nil},
		"turned away":              {[]any{rpc.ErrNotSent, overloaded}, false, ErrOverloaded},
		"outcome unknown":          {[]any{Status_STATUS_UNKNOWN, Status_STATUS_NOT_LEADER, answered}, true, nil},
		"answer lost":              {[]any{context.DeadlineExceeded, answered}, true, nil},
		"turned away after a loss": {[]any{context.DeadlineExceeded, overloaded}, true, ErrUnavailable},
	} {
		if err := sim.NewWorld(1).Run(func(p *sim.Process) {
			client := NewClient(p, &scriptedNetwork{script: c.script}, cluster)
			if reply := client.Commit(context.Background(), 1, &catalog.Command{}); reply.Uncertain != c.repeated || !errors.Is(reply.Err, c.err) {
				t.Errorf("%s: uncertain %v, error %v", name, reply.Uncertain, reply.Err)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}
