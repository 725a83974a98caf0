package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGatewayThatKnowsItIsCutOffSaysSoAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healed := make(chan struct{})
		r := &readiness{probe: func(ctx context.Context) error {
			select {
			case <-healed:
			case <-ctx.Done():
			}
			return ctx.Err()
		}}
		if r.check(t.Context()) == nil {
			t.Error("it was ready without an answer")
		}
		time.Sleep(2 * probeLife)
		waited := make(chan error)
		go func() { waited <- r.check(t.Context()) }()
		synctest.Wait()
		if began := time.Now(); r.check(t.Context()) == nil || time.Since(began) > 0 {
			t.Error("it did not refuse at once")
		}
		if close(healed); <-waited != nil || r.check(t.Context()) != nil {
			t.Error("it was not ready again")
		}
	})
}
