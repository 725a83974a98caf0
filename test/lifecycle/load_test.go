package lifecycle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A load appends to some files through every gateway, repeats each append under
// its key until the outcome is known, and remembers the answers.
type load struct {
	t       *testing.T
	cluster *testcluster.Cluster
	stop    context.CancelFunc
	writers sync.WaitGroup

	mutex   sync.Mutex
	records []record
	failure error
}

type record struct {
	key     string
	offset  int
	content []byte
}

// startLoad offers perSecond appends a second; a slow machine gets fewer.
func startLoad(t *testing.T, cluster *testcluster.Cluster, perSecond int, keys ...string) *load {
	const writers = 32
	running, stop := context.WithCancel(t.Context())
	l := &load{t: t, cluster: cluster, stop: stop}
	turns := time.NewTicker(time.Second / time.Duration(perSecond))
	t.Cleanup(func() { l.writers.Wait(); turns.Stop() })
	for writer := range writers {
		gateway := cluster.Gateway(writer % len(cluster.Gateways))
		l.writers.Go(func() {
			for number := 0; ; number++ {
				select {
				case <-running.Done():
					return
				case <-turns.C:
					l.append(gateway, keys[(writer+number)%len(keys)], fmt.Sprint(writer, "-", number))
				}
			}
		})
	}
	return l
}

func (l *load) append(gateway testcluster.Endpoint, key, id string) {
	content := testcluster.Content(id, kib)
	answer, err := gateway.Persist(l.t.Context(), "POST", testcluster.FilePath(key)+"?append", content, "Idempotency-Key: "+id)
	offset, badOffset := strconv.Atoi(answer.Header.Get("Quarry-Offset"))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil || badOffset != nil {
		l.failure = errors.Join(err, errors.New(answer.String()))
		return
	}
	l.records = append(l.records, record{key, offset, content})
}

func (l *load) acknowledged() int {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		l.t.Fatalf("an append failed: %v", l.failure)
	}
	return len(l.records)
}

// awaitMore waits until that many further appends have been acknowledged.
func (l *load) awaitMore(count int) {
	l.t.Helper()
	goal := l.acknowledged() + count
	testcluster.Eventually(l.t, testcluster.Timeout, func() error {
		if missing := goal - l.acknowledged(); missing > 0 {
			return fmt.Errorf("%d of %d appends are still to be acknowledged", missing, count)
		}
		return nil
	})
}

// finish stops the load, and checks that the files hold what they held before
// it, each record where its answer said, and nothing else.
func (l *load) finish(before sample) {
	l.t.Helper()
	l.stop()
	l.writers.Wait()
	l.acknowledged()
	files := sample{}
	for key, content := range before {
		files[key] = bytes.Clone(content)
	}
	for _, r := range l.records {
		files[r.key] = append(files[r.key], make([]byte, len(r.content))...)
	}
	for _, r := range l.records {
		if r.offset < len(before[r.key]) || r.offset+len(r.content) > len(files[r.key]) {
			l.t.Fatalf("%s: a record at %d of %d bytes: some append was applied twice or lost", r.key, r.offset, len(files[r.key]))
		}
		copy(files[r.key][r.offset:], r.content)
	}
	files.want(l.t, l.cluster)
}
