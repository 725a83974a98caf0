package lifecycle_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The thief of a gateway answers in its place, and keeps every token that the operator's commands send there.
func TestNoTokenThatAGatewayWasSentOutlivesItsRemoval(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 2})
	cluster.Node("gateway-2").Kill(t)
	var seen sync.Map
	thief := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if token, sent := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); sent {
			seen.Store(token, true)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	_ = thief.Listener.Close()
	testcluster.Eventually(t, 10*time.Second, func() (err error) {
		thief.Listener, err = net.Listen("tcp", strings.TrimPrefix(cluster.Gateways[1], "http://"))
		return err
	})
	thief.Start()
	defer thief.Close()
	testcluster.Invoke(t, "--cluster", cluster.Dir, "--retry-for", "1s", "key", "rotate", "s3", "--keep-old")

	cluster.ChangeNodes(t, "remove", "gateway-2")
	if rotation := testcluster.Invoke(t, "--cluster", cluster.Dir, "key", "rotate", "token", "admin_token", "s3"); !rotation.Succeeds() {
		t.Fatal(rotation.Output())
	}
	tokens := 0
	for token := range seen.Range {
		tokens++
		testcluster.Endpoint{URL: cluster.Gateways[0], Token: token.(string)}.Do(t, "GET", "/v1/keys", nil).Want(t, 401)
	}
	if tokens == 0 {
		t.Error("the thief was sent no token")
	}
}
