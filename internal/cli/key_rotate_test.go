package cli_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

// wantKeys requires every gateway to answer each key of a cluster.json with that status.
func wantKeys(t *testing.T, cluster *testcluster.Cluster, keys client.Cluster, status int) {
	t.Helper()
	for _, gateway := range cluster.Gateways {
		for _, token := range []string{keys.Token, keys.AdminToken, keys.S3.AccessKey + "." + keys.S3.SecretKey} {
			testcluster.Endpoint{URL: gateway, Token: token}.Do(t, "HEAD", "/v1/buckets/default", nil).Want(t, status)
		}
	}
}

func rotateAll(t *testing.T, cluster string, flags ...string) *process {
	return start(t, cluster, append([]string{"key", "rotate", "token", "admin_token", "s3"}, flags...)...)
}

func awaitListening(t *testing.T, node *testcluster.Node) {
	_, err := node.Endpoint().Persist(t.Context(), "GET", "/metrics", nil)
	check(t, err)
}

func TestRotationUnderLoadSurvivesRestartsAndSparesOtherKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 3})
	founding, oldFiles := load(t, cluster.Dir, "cluster.json"), backUp(t, cluster)
	shipping, shipperFile := load(t, cluster.Dir, "clients.json"), filepath.Join(t.TempDir(), "shipper.json")
	var created struct{ Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "shipper", "right": "append"}`)).Want(t, 200).Decode(t, &created)
	shipping.Token = created.Token
	check(t, config.WriteJSON(shipperFile, shipping))
	shipper := start(t, shipperFile, "append", "default/log")
	lines := produce(shipper, "", 100)
	lines.awaitMore(t, 200<<10)
	cluster.File(t, "followed").Append([]byte("x"))
	follow, err := cluster.Gateway(1).Open(t.Context(), "GET", testcluster.FilePath("followed")+"?follow&from=0", nil)
	check(t, err)
	defer follow.Body.Close()

	rotateAll(t, cluster.Dir, "--keep-old").exits(0, "stay valid")
	second := load(t, cluster.Dir, "cluster.json")
	wantKeys(t, cluster, founding, 200)
	wantKeys(t, cluster, second, 200)

	// A gateway that misses the rotation must not let the old keys in when it returns.
	away := cluster.Node("gateway-3")
	away.Kill(t)
	rotateAll(t, cluster.Dir, "--retry-for", "5s").exits(6, "gateway-3 has not confirmed", "may still be valid")
	away.Restart(t)
	awaitListening(t, away)
	third := load(t, cluster.Dir, "cluster.json")
	wantKeys(t, cluster, founding, 401)
	wantKeys(t, cluster, second, 401)
	wantKeys(t, cluster, third, 200)
	if _, err := io.ReadAll(follow.Body); err == nil {
		t.Error("a follow with the old token was not broken off")
	}
	start(t, filepath.Join(cluster.Dir, "clients.json"), "stat", "default/log").exits(0)
	start(t, filepath.Join(cluster.Dir, "clients.json"), "status").exits(5)
	start(t, filepath.Join(cluster.Dir, "clients.json"), "key", "rotate", "token").exits(1, "is for clients")

	// With the root group down, gateways that restart know the new keys from the old.
	rotateAll(t, cluster.Dir, "--finish").exits(0)
	for _, node := range cluster.Role("meta") {
		node.Kill(t)
	}
	for _, node := range cluster.Role("gateway") {
		node.Restart(t)
		awaitListening(t, node)
	}
	wantKeys(t, cluster, third, 200)
	cluster.Admin(0).Do(t, "GET", "/v1/status", nil).Want(t, 401)
	start(t, cluster.Dir, "status").exits(8, "meta-1")

	// Neither a lost cluster.json nor an old one locks the operator out.
	cluster.Stop(t, syscall.SIGTERM)
	check(t, os.Remove(filepath.Join(cluster.Dir, "cluster.json")))
	cluster.Up(t)
	start(t, oldFiles, "init", writePlan(t, cluster, ""), "--out", oldFiles).exits(0)
	for _, dir := range []string{cluster.Dir, oldFiles} {
		if got := load(t, dir, "cluster.json"); got.Token != third.Token || got.AdminToken != third.AdminToken || got.S3 != third.S3 {
			t.Errorf("%s has other keys than the last rotation made", dir)
		}
	}
	cluster.ChangeNodes(t, "add", "gateway")
	cluster.Gateways = load(t, cluster.Dir, "cluster.json").Gateways
	wantKeys(t, cluster, founding, 401)
	wantKeys(t, cluster, third, 200)

	lines.awaitMore(t, 200<<10)
	lines.stopped.Store(true)
	lines.done.Wait()
	shipper.exits(0)
	cluster.File(t, "log").WantContent(lines.written.Bytes())
}

// The operator has only cluster.json, and each run loses the answer to one request more into the rotation.
func TestAnInterruptedRotationLocksNobodyOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	gateway, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	var answersLeft atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(*http.Response) error {
		if answersLeft.Add(-1) < 0 {
			return errors.New("lost")
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	description, path := load(t, cluster.Dir, "cluster.json"), filepath.Join(t.TempDir(), "cluster.json")
	description.Gateways = []string{server.URL}
	check(t, config.WriteJSON(path, description))

	const requests = 8 // Three to begin and three to finish, with a sync after the first three and a confirmation after the others.
	for answers := range int64(requests) {
		answersLeft.Store(answers)
		rotateAll(t, path, "--retry-for", "0").exits(6)
		wantKeys(t, cluster, load(t, path), 200)
	}
	answersLeft.Store(requests)
	rotateAll(t, path).exits(0)
	wantKeys(t, cluster, load(t, path), 200)
	wantKeys(t, cluster, description, 401)

	final := load(t, path)
	clients := string(readFile(t, filepath.Join(filepath.Dir(path), "clients.json")))
	if !strings.Contains(clients, fmt.Sprintf("%q", final.Token)) || strings.Contains(clients, final.AdminToken) || strings.Contains(clients, final.S3.SecretKey) {
		t.Errorf("clients.json holds %s", clients)
	}
}

// A thief with the old admin_token begins a version of another key at the last moment at which he can.
func TestAnOldAdminTokenGetsNoVersionThatOutlivesTheRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	gateway, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	description, path := load(t, cluster.Dir, "cluster.json"), filepath.Join(t.TempDir(), "cluster.json")
	thief, err := client.New(client.Cluster{Gateways: cluster.Gateways, CA: description.CA, Token: description.Token, AdminToken: description.AdminToken}, client.Options{})
	check(t, err)
	defer thief.Close()
	var stolen atomic.Pointer[string]
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/rotations/admin_token" && r.URL.Query().Has("finish") && stolen.Load() == nil {
			if token, err := thief.BeginRotation(r.Context(), "token"); err == nil {
				stolen.Store(&token)
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	defer server.Close()
	description.Gateways = []string{server.URL}
	check(t, config.WriteJSON(path, description))

	rotateAll(t, path).exits(0)
	testcluster.Endpoint{URL: cluster.Gateways[0], Token: *stolen.Load()}.Do(t, "HEAD", "/v1/buckets/default", nil).Want(t, 401)
}
