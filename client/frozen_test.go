package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestALongStreamIsRepeatedWhileItsStartSuffices(t *testing.T) {
	t.Parallel()
	const size = 40 << 20
	thawed := make(chan struct{})
	frozen := func(http.ResponseWriter, *http.Request) { <-thawed }
	gateway := script(t, frozen, accept)
	defer close(thawed)
	file := gateway.file(t, client.Options{StallTimeout: 2 * time.Second})
	if info, err := file.Put(t.Context(), io.MultiReader(bytes.NewReader(make([]byte, size)))); err != nil || info.Size != size {
		t.Errorf("got %+v and %v", info, err)
	}
}

func TestALongStreamGoesToAGatewayThatIsReady(t *testing.T) {
	t.Parallel()
	const size = 20 << 20
	cutOff := script(t, refuse(http.StatusServiceUnavailable, client.ErrUnavailable, ""))
	for _, gateways := range [][]string{{cutOff.URL, script(t, accept).URL}, {script(t, accept).URL, cutOff.URL}} {
		file := connect(t, client.Cluster{Gateways: gateways}, client.Options{}).File("default", "a")
		for range 3 {
			if info, err := file.Put(t.Context(), io.MultiReader(bytes.NewReader(make([]byte, size)))); err != nil || info.Size != size {
				t.Errorf("got %+v and %v", info, err)
			}
		}
	}
}

// As behind a balancer, every probe is answered, and only the follow's own connection is frozen.
func TestAFollowWithoutHeartbeatsIsResumed(t *testing.T) {
	t.Parallel()
	var follows atomic.Int64
	gateway := script(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("follow") {
			return
		}
		describe(w, "1", 0)
		w.Header().Set("Content-Type", "application/vnd.quarry.frames")
		if follows.Add(1) > 1 {
			_, _ = io.WriteString(w, "4\nline")
		}
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	follower := must(gateway.file(t, client.Options{}).Follow(ctx, 0))
	defer follower.Close()
	if _, err := io.ReadFull(follower, make([]byte, 4)); err != nil {
		t.Fatal(err)
	}
}
