package launch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// proberOf has a gateway that gives one answer to all requests.
func proberOf(t *testing.T, status int, answer string) *client.Client {
	t.Helper()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, answer)
	}))
	t.Cleanup(gateway.Close)
	prober, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: "t", AdminToken: "a"}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { prober.Close() })
	return prober
}

func TestAClusterThatHasNoRoomForTheProbeIsReady(t *testing.T) {
	for _, code := range []client.Code{client.ErrNoSpace, client.ErrQuotaExceeded} {
		prober := proberOf(t, http.StatusInsufficientStorage, `{"code": "`+string(code)+`", "message": "full"}`)
		if err := writeProbe(t.Context(), prober); err != nil {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestAFullDiskEndsTheWaitForHealth(t *testing.T) {
	prober := proberOf(t, http.StatusOK, `{"healthy": false, "nodes": [{"name": "store-1", "up": true, "disk": "full"}]}`)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := untilHealthy(ctx, prober); !errors.Is(err, errDiskFull) || ctx.Err() != nil {
		t.Errorf("got %v, and the wait's own error is %v", err, ctx.Err())
	}
}
