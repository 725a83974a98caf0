package cli_test

import (
	"crypto/rand"
	"encoding/json"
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
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// interpose returns a cluster.json whose requests reach the shared cluster only after before has seen them, with their numbers.
func interpose(t *testing.T, before func(number int64)) (path string, direct *client.Client) {
	t.Helper()
	var requests atomic.Int64
	return behindProxy(t, func(http.ResponseWriter, *http.Request) bool {
		before(requests.Add(1))
		return true
	})
}

// behindProxy returns a cluster.json whose requests reach the shared cluster if they pass.
func behindProxy(t *testing.T, passes func(http.ResponseWriter, *http.Request) bool) (path string, direct *client.Client) {
	t.Helper()
	cluster, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	check(t, err)
	direct, err = client.New(cluster, client.Options{})
	check(t, err)
	t.Cleanup(direct.Close)
	gateway, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passes(w, r) {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	description, err := json.Marshal(map[string]any{"gateways": []string{proxy.URL}, "token": cluster.Token})
	check(t, err)
	path = filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(path, description, 0o600))
	return path, direct
}

func TestForcedRemovalSaysThatAnAttemptMayStillLand(t *testing.T) {
	t.Parallel()
	cluster, _ := interpose(t, func(number int64) {
		if number == 1 {
			panic(http.ErrAbortHandler)
		}
	})
	start(t, cluster, "rm", "-f", "default/"+rand.Text()).exits(7, "may or may not have happened")
}

func TestTailPrintsTheEndOfOneVersion(t *testing.T) {
	t.Parallel()
	for replacedBefore := range int64(2) {
		var file atomic.Pointer[client.File]
		put := func(content string) {
			if _, err := file.Load().Put(t.Context(), strings.NewReader(content)); err != nil {
				t.Error(err)
			}
		}
		cluster, direct := interpose(t, func(number int64) {
			if number == 2+replacedBefore {
				put("a longer line 1\na longer line 2\na longer line 3\n")
			}
		})
		file.Store(new(direct.File("default", rand.Text())))
		put("old 1\nold 2\nold 3\n")
		p := start(t, cluster, "tail", "-n", "2", file.Load().String())
		if p.exits(0); p.output() != "a longer line 2\na longer line 3\n" {
			t.Errorf("replaced before request %d, it printed %q", 2+replacedBefore, p.output())
		}
	}
}

// The gateway answers probes, so the attempt after the first would wait for its body as for a slow link.
func TestASignalEndsAnAttemptThatWaitsForASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for two stalls")
	}
	t.Parallel()
	attempts := make(chan struct{}, 100)
	gateway, err := url.Parse(shared.Get(t).Gateways[0])
	check(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		attempts <- struct{}{}
		<-r.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	path := filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(path, fmt.Appendf(nil, `{"gateways": [%q], "token": %q}`, proxy.URL, shared.Get(t).Token), 0o600))
	p := start(t, path, "append", "default/"+rand.Text(), "--unstored", os.DevNull)
	p.write(strings.Repeat("x", 2<<20) + "\n")
	<-attempts
	<-attempts
	check(t, p.Process.Signal(syscall.SIGTERM))
	began := time.Now()
	if p.exits(9, "perhaps not stored"); time.Since(began) > time.Minute {
		t.Errorf("it ended %v after the signal", time.Since(began))
	}
}

// By default nginx takes bodies of up to 1 MiB.
func TestAFastStreamGetsThroughAProxyThatLimitsBodies(t *testing.T) {
	t.Parallel()
	cluster, direct := behindProxy(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength > 1<<20 {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return r.ContentLength <= 1<<20
	})
	for _, keys := range []int{0, 1, 20} { // With none, the stream is not split.
		name, want := rand.Text(), map[string][]byte{}
		var lines []byte
		for i := range 6000 {
			key, text := "", fmt.Sprintf("%1000d\n", i)
			if keys > 0 {
				key = fmt.Sprint(i % keys)
				lines = append(lines, key+"\t"...)
			}
			lines, want[key] = append(lines, text...), append(want[key], text...)
		}
		p := start(t, cluster, "append", "default/"+name, fmt.Sprint("--split=", keys > 0), "--unstored", os.DevNull)
		p.write(string(lines))
		check(t, p.stdin.Close())
		p.exits(0)
		for key, text := range want {
			cat := start(t, cluster, "cat", direct.File("default", name+key).String())
			if cat.exits(0); cat.output() != string(text) {
				t.Errorf("of %d keys, %q has %d bytes, want %d", keys, key, len(cat.output()), len(text))
			}
		}
	}
}

func TestAStoppedShardHoldsUpOnlyItsOwnLinesOfASplitPipe(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		var back atomic.Bool
		cluster, direct := behindProxy(t, func(w http.ResponseWriter, r *http.Request) bool {
			stopped := strings.HasSuffix(r.URL.Path, "/stopped") && !back.Load()
			if stopped {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return !stopped
		})
		folder, unstored := rand.Text()+"/", filepath.Join(t.TempDir(), "unstored")
		p := start(t, cluster, "append", "default/"+folder, "--split", "--unstored", unstored)
		p.write("stopped\tone\nsound\tone\n")
		p.await("waiting for the cluster")
		p.write("stopped\ttwo\nsound\ttwo\n")
		testcluster.Eventually(t, 10*time.Second, func() error {
			if info, err := direct.File("default", folder+"sound").Stat(t.Context()); info.Size != int64(len("one\ntwo\n")) {
				return errors.Join(fmt.Errorf("the sound file has %d bytes", info.Size), err)
			}
			return nil
		})
		if back.Store(returns); returns {
			check(t, p.stdin.Close())
			p.exits(0, "answers again")
			shared.Get(t).File(t, folder+"stopped").WantContent([]byte("one\ntwo\n"))
			continue
		}
		check(t, p.Process.Signal(syscall.SIGTERM))
		p.exits(9, "not stored: line 1 (12 bytes from offset 0)", "not stored: line 3 (12 bytes from offset 22)")
		wantFile(t, unstored, "stopped\tone\nstopped\ttwo\n")
	}
}

func TestAppendRepeatsATransferThatFailsOnlyAfterItsLimitOnOutages(t *testing.T) {
	t.Parallel()
	const limit = 5 * time.Second
	var attempts atomic.Int64
	cluster, _ := behindProxy(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && attempts.Add(1) == 1 {
			time.Sleep(limit)
			panic(http.ErrAbortHandler)
		}
		return true
	})
	p := start(t, cluster, "append", "default/"+rand.Text(), "--retry-for", limit.String())
	p.write("line\n")
	check(t, p.stdin.Close())
	if err := p.Wait(); attempts.Load() == 1 {
		t.Errorf("it has made one attempt: %v\n%s", err, p.output())
	}
}
