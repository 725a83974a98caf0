package client_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// countingNetwork counts the appends that each gateway is sent.
type countingNetwork struct {
	mu      sync.Mutex
	appends map[string]int
}

func (n *countingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		n.mu.Lock()
		n.appends[request.URL.Host]++
		n.mu.Unlock()
	}
	return http.DefaultTransport.RoundTrip(request)
}

// sentDuring returns how many appends a gateway is sent while work runs.
func (n *countingNetwork) sentDuring(gateway *testcluster.Node, work func()) int {
	sent := func() int {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.appends[must(url.Parse(gateway.HTTP)).Host]
	}
	before := sent()
	work()
	return sent() - before
}

// The client's own timeout is longer than the test's, so only its probes can get it away.
func TestAppendsSpreadOverTheGatewaysAndLeaveAFrozenOne(t *testing.T) {
	t.Parallel()
	const writers, linesInRound = 8, 200
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2})
	description := must(client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json")))
	network := &countingNetwork{appends: map[string]int{}}
	c := connect(t, description, client.Options{StallTimeout: 4 * time.Minute, Transport: network})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	file := c.File(client.DefaultBucket, "log")
	must(file.Put(ctx, strings.NewReader("")))
	follower := must(file.Follow(ctx, 0))
	defer follower.Close()
	followed, rounds := bufio.NewReader(follower), 0

	var whole strings.Builder
	round := func() {
		rounds++
		batcher := c.Batcher()
		testcluster.Concurrently(t, writers, linesInRound, func(i int) (err error) {
			if line := fmt.Appendln(nil, rounds, i); i%2 == 0 {
				_, err = file.Append(ctx, line)
			} else {
				_, err = batcher.Append(ctx, file, line)
			}
			return err
		})
		seen := map[string]bool{}
		for range linesInRound {
			line := must(followed.ReadString('\n'))
			if seen[line] || !strings.HasPrefix(line, fmt.Sprint(rounds, " ")) {
				t.Fatalf("%q came twice", line)
			}
			seen[line] = true
			whole.WriteString(line)
		}
	}
	awaitShare := func(gateway *testcluster.Node) {
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if sent := network.sentDuring(gateway, round); sent < linesInRound/8 {
				return fmt.Errorf("%s got %d requests", gateway.Name, sent)
			}
			return nil
		})
	}
	gateways := cluster.Role("gateway")
	for i, gateway := range gateways {
		awaitShare(gateway)
		awaitShare(gateways[1-i])
		gateway.Pause(t)
		for sent := 0; sent == 0; {
			sent = network.sentDuring(gateway, round)
		}
		if sent := network.sentDuring(gateway, round); sent > 0 {
			t.Errorf("%s was sent %d more requests after it had been found frozen", gateway.Name, sent)
		}
		gateway.Resume(t) // It now acts on the requests that had left it.
	}
	awaitShare(gateways[1])
	wantContent(t, file, whole.String())
}
