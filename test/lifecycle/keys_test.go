package lifecycle_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// A key is never taken for revoked before it is, nor for valid after, whichever meta node restarts.
func TestAKeyAndItsRevocationSurviveFaultsUnderLoad(t *testing.T) {
	const writers = 16
	cluster := start(t, testcluster.Options{})
	var key struct{ ID, Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "load", "right": "append", "buckets": ["default"]}`)).Want(t, 200).Decode(t, &key)
	gateway := testcluster.Endpoint{URL: cluster.Gateways[1], Token: key.Token}

	var load sync.WaitGroup
	var revoking atomic.Bool
	var acknowledged atomic.Int64
	for writer := range writers {
		load.Go(func() {
			for i := 0; ; i++ {
				answer, err := gateway.Persist(t.Context(), "POST", testcluster.FilePath("log")+"?append", []byte("x"), fmt.Sprintf("Idempotency-Key: %d-%d", writer, i))
				if err != nil || answer.Status != 200 {
					if t.Context().Err() == nil && (answer.Status != 401 || !revoking.Load()) {
						t.Error(answer, err)
					}
					return
				}
				acknowledged.Add(1)
			}
		})
	}
	t.Cleanup(load.Wait)
	for _, node := range cluster.Role("meta") {
		node.Kill(t)
		before := acknowledged.Load()
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if acknowledged.Load() < before+10*writers {
				return errors.New("the appends have stopped")
			}
			return nil
		})
		node.Restart(t)
		cluster.WaitHealthy(t)
	}
	revoking.Store(true)
	cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.ID, nil).Want(t, 204)
	load.Wait()

	for _, node := range append(cluster.Role("meta"), cluster.Role("gateway")...) {
		node.Restart(t)
	}
	cluster.WaitHealthy(t)
	answer, _ := gateway.Persist(t.Context(), "POST", testcluster.FilePath("log")+"?append", []byte("x"))
	answer.WantError(t, 401, "unauthorized")
	cluster.File(t, "log").WantContent([]byte(strings.Repeat("x", int(acknowledged.Load()))))
}
