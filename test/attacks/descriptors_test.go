package attacks_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/internal/bench/mob"
	"fernhill.example/quarry/test/testcluster"
)

const descriptors = 4096

// portAbove returns the address of the port after a URL's. That is where a gateway
// serves S3, and where another node serves its peers.
func portAbove(t *testing.T, base string) string {
	t.Helper()
	parsed, err := url.Parse(base)
	port, portErr := strconv.Atoi(parsed.Port())
	if err != nil || portErr != nil {
		t.Fatal(err, portErr)
	}
	return net.JoinHostPort(parsed.Hostname(), strconv.Itoa(port+1))
}

// wantOnNewConnection makes a request that cannot use a connection from before the attack.
func wantOnNewConnection(t *testing.T, method, target, token string, body []byte, status int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		t.Fatalf("%s %s: %v", method, target, err)
	}
	if _ = answer.Body.Close(); answer.StatusCode != status {
		t.Fatalf("%s %s got %d, want %d", method, target, answer.StatusCode, status)
	}
}

func TestStrangersCannotUseUpANodesFileDescriptors(t *testing.T) {
	// The start of a TLS record is also the start of a head that never ends.
	unfinished := func(c *mob.Client) { _ = c.Send([]byte{22, 3, 1, 0x30, 0, 1}) && c.Linger(time.Hour) }
	idle := func(c *mob.Client) {
		_ = c.Ask([]byte("GET /healthz HTTP/1.1\r\nHost: quarry\r\n\r\n")) && c.Linger(time.Hour)
	}
	for name, attack := range map[string]struct {
		role      string
		portAbove bool
		act       func(*mob.Client)
	}{
		"idle at the gateway":       {"gateway", false, idle},
		"unfinished at the S3 port": {"gateway", true, unfinished},
		"idle at a store's metrics": {"store", false, idle},
		"handshakes at a store":     {"store", true, unfinished},
	} {
		t.Run(name, func(t *testing.T) {
			const clients = 2 * descriptors
			cluster := start(t, clients)
			key, node := newKey(t, cluster), cluster.Role(attack.role)[0]
			node.Argv = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptors), "sh"}, node.Argv...)
			node.Restart(t)
			cluster.WaitHealthy(t)
			target := address(node.HTTP)
			if attack.portAbove {
				target = portAbove(t, node.HTTP)
			}
			unleash(t, mob.Mob{Address: target, Clients: clients, Act: attack.act})

			if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID())); err == nil && len(open) > descriptors*3/4 {
				t.Errorf("%s has %d of its %d descriptors open", node.Name, len(open), descriptors)
			}
			gateway := cluster.Gateways[0]
			wantOnNewConnection(t, "GET", node.HTTP+"/metrics", "", nil, 200)
			// A long body opens new files on each of the three stores.
			wantOnNewConnection(t, "PUT", gateway+testcluster.FilePath("long"), key.Token, make([]byte, 20*mib), 200)
			wantOnNewConnection(t, "GET", gateway+"/v1/status", cluster.AdminToken, nil, 200)
			wantOnNewConnection(t, "DELETE", gateway+"/v1/keys/"+key.ID, cluster.AdminToken, nil, 204)
		})
	}
}
