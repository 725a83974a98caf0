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

func TestAFullDiskEndsTheWaitForHealth(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"healthy": false, "nodes": [{"name": "store-1", "up": true, "disk": "full"}]}`)
	}))
	defer gateway.Close()
	prober, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: "t", AdminToken: "a"}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer prober.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := untilHealthy(ctx, prober); !errors.Is(err, errDiskFull) || ctx.Err() != nil {
		t.Errorf("got %v, and the wait's own error is %v", err, ctx.Err())
	}
}
