//go:build tools

// Package proxies uses a cluster through Debian's nginx and haproxy: make test-tools.
package proxies

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{Options: testcluster.Options{Gateways: 1, Shards: 2}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// patience replaces the minute or so of silence after which a proxy ends a stream. All else is as it comes.
const patience = 10 * time.Second

// proxies have settings with places for their folder, the gateway's address and the patience.
var proxies = map[string]struct{ flags, settings string }{
	"nginx": {"-p . -e stderr -c", `daemon off; master_process off; pid pid; events {}
		http { access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d; scgi_temp_path e;
		server { listen unix:%s/s; location / { proxy_pass http://%s; proxy_read_timeout %v; } } }`},
	"haproxy": {"-db -f", "listen quarry\n mode http\n bind %s/s\n server gateway %s\n timeout server %[3]v\n timeout client %[3]v\n timeout connect %[3]v\n"},
}

func start(t *testing.T, proxy, dir string, settings []byte) {
	check(t, os.WriteFile(filepath.Join(dir, "settings"), settings, 0o600))
	command := exec.CommandContext(t.Context(), proxy, strings.Fields(proxies[proxy].flags+" settings")...)
	command.Dir, command.Stderr = dir, t.Output()
	check(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's end has killed it.
}

func connectThrough(t *testing.T, proxy string, gateway testcluster.Endpoint) *client.Client {
	dir := t.TempDir()
	settings := fmt.Appendf(nil, proxies[proxy].settings, dir, strings.TrimPrefix(gateway.URL, "http://"), patience)
	start(t, proxy, dir, settings)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(dir, "s"))
	}
	// The client tries again until the proxy listens.
	c, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: gateway.Token}, client.Options{Transport: &http.Transport{DialContext: dial}})
	check(t, err)
	return c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantNext(t *testing.T, follower io.Reader, line string) {
	t.Helper()
	got := make([]byte, len(line))
	if _, err := io.ReadFull(follower, got); err != nil || string(got) != line {
		t.Fatalf("followed %q and %v, want %q", got, err, line)
	}
}

// After the rename, a follower that had to connect again would not find its file.
func TestFollow(t *testing.T) {
	for proxy := range proxies {
		t.Run(proxy, func(t *testing.T) {
			t.Parallel()
			file := shared.Get(t).File(t, proxy)
			file.Append([]byte("one\n"))
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			follower, err := connectThrough(t, proxy, file.Gateway).File(client.DefaultBucket, file.Key).Follow(ctx, 0)
			check(t, err)
			defer follower.Close()
			wantNext(t, follower, "one\n")

			rotated := file.Beside(".1")
			file.Post("?rename=" + rotated.Argument())
			time.Sleep(patience * 3 / 2)
			rotated.Append([]byte("two\n"))
			wantNext(t, follower, "two\n")

			rotated.Delete()
			if rest, err := io.ReadAll(follower); len(rest) > 0 || !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("ended with %q and %v, want the deletion", rest, err)
			}
		})
	}
}
