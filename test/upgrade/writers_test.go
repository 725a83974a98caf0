package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A writer appends to a log of its own, or moves it from name to name, until the cluster stops under it.
type writer struct {
	name    string
	size    int // of a record, or zero for a writer that renames
	done    atomic.Int64
	refusal error
}

func (w *writer) record(number int64) []byte {
	return testcluster.Content(fmt.Sprint(w.name, number), max(w.size, 1))
}

// after returns the file's key and content once so many requests have been applied.
func (w *writer) after(requests int64) (key string, content []byte) {
	if w.size == 0 {
		return fmt.Sprint(w.name, requests), w.record(0)
	}
	for number := range requests {
		content = append(content, w.record(number)...)
	}
	return w.name + "1", content
}

// send makes the writer's next request, or repeats it.
func (w *writer) send(ctx context.Context, gateway testcluster.Endpoint) error {
	number := w.done.Load()
	target, body := testcluster.FilePath(w.name+"1")+"?append", w.record(number)
	if w.size == 0 && number > 0 {
		target, body = testcluster.FilePath(fmt.Sprint(w.name, number))+fmt.Sprint("?rename=default/", w.name, number+1), nil
	}
	answer, err := gateway.Persist(ctx, "POST", target, body, fmt.Sprint("Idempotency-Key: ", w.name, number))
	if err != nil {
		return err
	}
	if answer.Status != http.StatusOK {
		w.refusal = errors.New(answer.String())
		return w.refusal
	}
	w.done.Add(1)
	return nil
}

// underWrites calls stop while writers are at work. Each is left with a request whose outcome it does not know.
func (a *archive) underWrites(stop func()) []*writer {
	return a.underWritesOf([]int{0, 0, 0, 0, 0, 0, 10, 100, 100, 1000, 1000, 50_000, 1<<20 + 1}, 0, func([]*writer) { stop() })
}

// underWritesOf has a writer for each size, which pauses after each request.
func (a *archive) underWritesOf(sizes []int, pause time.Duration, work func([]*writer)) (writers []*writer) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	gateway := a.Gateway(0)
	for i, size := range sizes {
		w := &writer{name: fmt.Sprintf("writer-%d/", i), size: size}
		writers = append(writers, w)
		running.Go(func() {
			for w.send(ctx, gateway) == nil {
				time.Sleep(pause)
			}
		})
	}
	a.awaitWrites(writers)
	work(writers)
	return writers
}

// awaitWrites returns once each writer has had some more answers.
func (a *archive) awaitWrites(writers []*writer) {
	a.t.Helper()
	var before []int64
	for _, w := range writers {
		before = append(before, w.done.Load())
	}
	testcluster.Eventually(a.t, testcluster.Timeout, func() error {
		for i, w := range writers {
			if w.done.Load() < before[i]+5 {
				return fmt.Errorf("%s gets no further than %d writes", w.name, w.done.Load())
			}
		}
		return nil
	})
}

// checkWriters holds that all that was acknowledged is there, and that the repeat of each last request applies it once.
func (a *archive) checkWriters(writers []*writer) {
	holds := func(w *writer, requests int64) bool {
		key, content := w.after(requests)
		answer := a.ask(a.Gateway(0), "GET", testcluster.FilePath(key), nil)
		return answer.Status == http.StatusOK && bytes.Equal(answer.Body, content)
	}
	for _, w := range writers {
		a.must(w.refusal)
		acknowledged := w.done.Load()
		if !holds(w, acknowledged) && !holds(w, acknowledged+1) {
			a.t.Fatalf("%s holds neither its %d acknowledged writes, nor one more", w.name, acknowledged)
		}
		a.must(w.send(a.t.Context(), a.Gateway(0)))
		if names := a.list("default", w.name); !holds(w, acknowledged+1) || len(names) != 1 {
			a.t.Fatalf("%s does not hold exactly %d writes after a repeat: %v", w.name, acknowledged+1, names)
		}
	}
}
