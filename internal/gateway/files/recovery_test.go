package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// requestKind is a load that the gateway's link to the stores limits.
type requestKind struct {
	name string
	// So many clients keep the link busy, and the load has at most so many connections.
	bytes, linkBytes, clients, connections int
	send                                   func(c *rig.Cluster, name string, data []byte) error
}

func requestKinds() []requestKind {
	ctx := context.Background()
	return []requestKind{
		{"small appends", 1 << 10, 6 << 20, 200, 4096, (*rig.Cluster).Append},
		{"batches", 32 << 10, 8 << 20, 30, 512, func(c *rig.Cluster, name string, data []byte) error {
			results, err := c.Files.AppendBatch(ctx, bytes.NewReader(data), int64(len(data)), func(data []byte) (all []files.Append, _ error) {
				for ; len(data) > 0; data = data[1<<10:] {
					all = append(all, files.Append{Name: name, Data: data[:1<<10]})
				}
				return all, nil
			})
			if err != nil {
				return err
			}
			return results[0].Err
		}},
		{"ingest", 64 << 10, 12 << 20, 30, 512, func(c *rig.Cluster, name string, data []byte) error {
			return c.Files.WithRecords(ctx, bytes.NewReader(data), int64(len(data)), func(data []byte, _ *flow.Claim) error {
				return c.Files.AppendAll(ctx, []files.Append{{Name: name, Data: data, Ingest: &files.Ingest{}}})[0].Err
			})
		}},
		{"large puts", 1536 << 10, 32 << 20, 3, 20, func(c *rig.Cluster, name string, data []byte) error {
			return c.Write(catalog.Verb_VERB_PUT, name, 0, data)
		}},
		{"reads", 512 << 10, 16 << 20, 4, 90, func(c *rig.Cluster, name string, _ []byte) error {
			file, err := c.Files.Open(ctx, name, files.Whole)
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = file.WriteTo(io.Discard)
			return err
		}},
	}
}

// openLoad sends requests at a rate, or gives them up if it has no connection. It repeats a few refused ones at a time, as the Go client does.
type openLoad struct {
	requestKind
	*rig.Cluster
	noise                    []byte
	sent, pending, repeating int
	served, refused, givenUp int
	waited                   time.Duration
}

func (l *openLoad) data() []byte {
	return l.noise[l.Runtime.Random()%uint64(len(l.noise)-l.bytes):][:l.bytes]
}

func (l *openLoad) attempt() bool {
	began := l.Runtime.Elapsed()
	l.sent++
	err := l.send(l.Cluster, fmt.Sprint("default/", l.sent%surgeLogs), l.data())
	if errors.Is(err, files.ErrOverloaded) {
		l.refused++
		return false
	}
	l.Must(err)
	l.served, l.waited = l.served+1, l.waited+l.Runtime.Elapsed()-began
	return true
}

func (l *openLoad) request() {
	if !l.attempt() && l.repeating < l.connections/16 {
		l.repeating++
		for served := false; !served; served = l.attempt() {
			l.Sleep(time.Second + time.Duration(l.Runtime.Random()%uint64(time.Second)))
		}
		l.repeating--
	}
	l.pending--
}

// outcome is what has become of a load in some seconds.
type outcome struct {
	perSecond float64
	failed    int
	wait      time.Duration
}

func (l *openLoad) measure(work func()) outcome {
	began := l.Runtime.Elapsed()
	l.served, l.refused, l.givenUp, l.waited = 0, 0, 0, 0
	work()
	return outcome{float64(l.served) / (l.Runtime.Elapsed() - began).Seconds(), l.refused + l.givenUp, l.waited / time.Duration(max(l.served, 1))}
}

func (l *openLoad) offer(rate float64, lasts time.Duration) outcome {
	return l.measure(func() {
		for due, end := l.Runtime.Elapsed(), l.Runtime.Elapsed()+lasts; due < end; due += flow.Cost(1, rate) {
			if due > l.Runtime.Elapsed() {
				l.Sleep(max(due-l.Runtime.Elapsed(), 2*time.Millisecond))
			}
			if l.pending >= l.connections {
				l.givenUp++
			} else {
				l.pending++
				l.Runtime.Go(l.request)
			}
		}
	})
}

func (l *openLoad) capacity() float64 {
	end := l.Runtime.Elapsed() + 3*time.Second
	return l.measure(func() {
		task.Each(l.Runtime, l.clients, l.clients, func(int) {
			for l.Runtime.Elapsed() < end {
				l.Check(l.attempt(), "a client that waits for its answers was refused")
			}
		})
	}).perSecond
}

func TestEveryKindOfLoadGetsThroughASurgeAndRecovers(t *testing.T) {
	t.Parallel()
	for seed, kind := range requestKinds() {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			surgeAndRecover(t, kind, uint64(seed))
		})
	}
}

// Those connections hold 16 s of the link's time.
func TestReadsRecoverFromASurgeOverManyConnections(t *testing.T) {
	knownbug.Open(t, "long-transfers-are-not-shed")
	kinds := requestKinds()
	reads := kinds[len(kinds)-1]
	reads.connections = 512
	surgeAndRecover(t, reads, 0)
}

func surgeAndRecover(t *testing.T, kind requestKind, seed uint64) {
	rig.Play(t, rig.Shape{Variation: seed}, func(c *rig.Cluster) {
		l := &openLoad{requestKind: kind, Cluster: c, noise: make([]byte, 8<<20)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(l.noise) // It cannot fail.
		for log := range surgeLogs {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", log), 0, l.data()))
		}
		c.LimitLinks(kind.linkBytes, "gateway-1")
		c.Processes["gateway-1"].SetStepCost(gatewayStepCost / 10)
		capacity := l.capacity()
		usual := 0.6 * capacity
		before := l.offer(usual, 4*time.Second)
		l.offer(5*capacity, time.Second)
		surge := l.offer(5*capacity, max(4*time.Second, flow.Cost(int64(6*min(kind.connections, 100)), capacity))) // Long transfers end in bunches.
		l.offer(usual, 10*time.Second)
		after := l.offer(usual, 3*time.Second)
		c.Until("all answers", time.Minute, func() bool { return l.pending == 0 })
		c.Check(before.failed == 0 && surge.perSecond > 0.9*capacity, "of %.1f a second, before the surge %+v, and in it %+v", capacity, before, surge)
		c.Check(after.failed == 0 && after.perSecond > 0 && after.wait < before.wait*3/2, "before the surge %+v, and 10 s after it %+v", before, after)
	})
}
