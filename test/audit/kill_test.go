package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

const original = "wired 900"

// A change is the only one that its file meets, and is sent once. So the file shows whether it took effect.
type change struct {
	operation, method, query string
	name                     string
	// promised says that it was sent after the trail had been turned on.
	promised bool
	// status is zero without an answer.
	status int
}

var kinds = []change{
	{operation: "delete", method: "DELETE"}, {operation: "put", method: "PUT"}, {operation: "overwrite", method: "PATCH", query: "?offset=6"},
	{operation: "truncate", method: "POST", query: "?truncate=1"}, {operation: "rename", method: "POST", query: "?rename=logs/last"},
}

type load struct {
	site
	on, over atomic.Bool
	answered atomic.Int64
	mu       sync.Mutex
	sent     []change
}

func (l *load) work(worker int) {
	for i := 0; !l.over.Load(); i++ {
		c, gateway := kinds[rand.N(len(kinds))], l.Gateway(worker%len(l.Gateways))
		c.name = fmt.Sprint("logs/", worker, "-", i)
		ctx, cancel := context.WithTimeout(l.t.Context(), testcluster.Timeout)
		if made, _ := gateway.Persist(ctx, "PUT", "/v1/files/"+c.name, []byte(original), "If-None-Match: *", "Idempotency-Key: make"); made.Status == 200 {
			c.promised = l.on.Load()
			body := map[string]string{"PUT": "100", "PATCH": "100"}[c.method]
			answer, _ := gateway.Try(ctx, c.method, "/v1/files/"+c.name+c.query, strings.NewReader(body))
			c.status = answer.Status
			l.mu.Lock()
			l.sent = append(l.sent, c)
			l.mu.Unlock()
			l.answered.Add(1)
		}
		cancel()
	}
}

func (l *load) awaitChanges(count int64) {
	wanted := l.answered.Load() + count
	testcluster.Eventually(l.t, testcluster.Timeout, func() error {
		if have := l.answered.Load(); have < wanted {
			return fmt.Errorf("the load is at %d changes of %d", have, wanted)
		}
		return nil
	})
}

func TestNoChangeLacksItsLineThoughGatewaysAreKilled(t *testing.T) {
	l := &load{site: newSite(t, 3)}
	gateways, rounds := l.Role("gateway"), 12
	if testing.Short() {
		rounds = 3
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	defer l.over.Store(true)
	for worker := range 24 {
		workers.Go(func() { l.work(worker) })
	}
	l.awaitChanges(50)
	gateways[1].Pause(t)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if answer := l.Admin(0).Do(t, "PUT", "/v1/audit", []byte(`{"bucket": "trail"}`)); answer.Status != 200 {
			return fmt.Errorf("turning the trail on: %v", answer)
		}
		return nil
	})
	l.on.Store(true)
	gateways[1].Resume(t)
	for round := range rounds {
		l.awaitChanges(150)
		gateways[round%len(gateways)].Kill(t)
		gateways[round%len(gateways)].Restart(t)
	}
	l.awaitChanges(150)
	l.over.Store(true)
	workers.Wait()
	l.WaitHealthy(t)

	// The files are read first, as a change without an answer may still be on its way.
	changed := make([]bool, len(l.sent))
	testcluster.Concurrently(t, 16, len(l.sent), func(i int) error {
		answer, err := l.Gateway(0).Persist(t.Context(), "GET", "/v1/files/"+l.sent[i].name, nil)
		changed[i] = string(answer.Body) != original
		return err
	})
	statuses := map[string]map[int]bool{}
	for _, found := range l.lines("trail") {
		if statuses[found.Operation+found.Name] == nil {
			statuses[found.Operation+found.Name] = map[int]bool{}
		}
		statuses[found.Operation+found.Name][found.Status] = true
	}
	checked, unanswered := 0, 0
	for i, c := range l.sent {
		recorded := statuses[c.operation+c.name]
		if c.promised && changed[i] {
			if checked++; c.status == 0 {
				unanswered++
			}
			if !recorded[begun] {
				t.Errorf("%+v took effect without a line", c)
			}
		}
		if (recorded[200] || recorded[204]) && !changed[i] {
			t.Errorf("%+v has the lines %v, and did not take effect", c, recorded)
		}
	}
	if t.Logf("%d changes took effect, %d of them without an answer", checked, unanswered); checked < 100 {
		t.Error("that shows too little")
	}
	l.quarry(0, "audit", "--verify", "trail")
}
