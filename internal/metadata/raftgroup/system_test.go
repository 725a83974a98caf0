package raftgroup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

const realGroups = 16

// realCluster is three hosts on real goroutines, disks and Pebble, for the race
// detector and the profiler.
type realCluster struct {
	tb           testing.TB
	path         string
	segmentBytes int64
	nodes        [3]atomic.Pointer[realNode]
	leaders      [realGroups]atomic.Uint64 // guesses
}

type realNode struct {
	host *raftgroup.Host
	mux  rpc.Mux
	// inUse is held for reading while the node's store is in use.
	inUse   sync.RWMutex
	stopped bool
	stop    func()
}

func startRealCluster(tb testing.TB, segmentBytes int64) *realCluster {
	c := &realCluster{tb: tb, path: tb.TempDir(), segmentBytes: segmentBytes}
	founding := map[uint32][]uint64{}
	for group := range uint32(realGroups) {
		founding[group] = []uint64{1, 2, 3}
	}
	for i := range c.nodes {
		c.start(i, founding)
		tb.Cleanup(func() { c.nodes[i].Load().stop() })
	}
	return c
}

func (c *realCluster) start(i int, founding map[uint32][]uint64) {
	logger, path := slog.New(slog.DiscardHandler), filepath.Join(c.path, address(uint64(i+1)))
	store, storeErr := kv.OpenPebble(filepath.Join(path, "store"), raftgroup.SplitPointsAt([]byte("m")), budget.NoLimit, logger)
	dir, dirErr := disk.Open(path)
	if err := errors.Join(storeErr, dirErr); err != nil {
		c.tb.Fatal(err)
	}
	host, err := raftgroup.Open(raftgroup.Config{
		ID: uint64(i + 1), Runtime: task.System(), Network: c, Dir: dir, Store: store, Logger: logger, Address: address, Name: address,
		AskWitnesses: noWitnessObjects,
		NewMachine:   func(uint32, kv.Reader) raftgroup.Machine { return counter{} },
		MayVote:      func(uint32) bool { return true },
		Founding:     founding, SegmentBytes: c.segmentBytes, RetainBytes: c.segmentBytes / 8,
	})
	if err != nil {
		c.tb.Fatal(err)
	}
	n := &realNode{host: host, mux: rpc.Mux{}}
	host.Register(n.mux)
	ctx, cancel := context.WithCancel(context.Background())
	running := task.Start(task.System(), func() (any, error) { return nil, host.Run(ctx) })
	n.stop = func() {
		cancel()
		_, err := running.Result()
		n.inUse.Lock()
		defer n.inUse.Unlock()
		n.stopped = true
		if err = errors.Join(err, store.Close()); err != nil {
			c.tb.Error(err)
		}
	}
	c.nodes[i].Store(n)
}

func (c *realCluster) Call(ctx context.Context, to string, route rpc.Route, request, _ rpc.Message) error {
	n := c.nodes[to[len(to)-1]-'1'].Load()
	if n == nil {
		return rpc.ErrNotSent
	}
	_, err := n.mux[route.Name](ctx, rpc.Marshal(request))
	return err
}

func (c *realCluster) Send(to string, route rpc.Route, message rpc.Message) error {
	return c.Call(context.Background(), to, route, message, nil)
}

// atLeader tries one node after another until the work is not turned away.
func (c *realCluster) atLeader(group uint32, work func(*raftgroup.Host) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		guess := c.leaders[group].Load()
		n := c.nodes[guess%3].Load()
		var err error = &raftgroup.NotLeaderError{}
		if n.inUse.RLock(); !n.stopped {
			err = work(n.host)
		}
		n.inUse.RUnlock()
		if !errors.As(err, new(*raftgroup.NotLeaderError)) || time.Now().After(deadline) {
			return err
		}
		c.leaders[group].CompareAndSwap(guess, guess+1)
	}
}

func (c *realCluster) increment(group uint32) (count uint64, err error) {
	err = c.atLeader(group, func(host *raftgroup.Host) error {
		result, err := host.Propose(context.Background(), group, make([]byte, 200))
		count, _ = result.(uint64)
		return err
	})
	return count, err
}

func (c *realCluster) count(group uint32) (count uint64, err error) {
	err = c.atLeader(group, func(host *raftgroup.Host) error {
		view, err := host.Read(context.Background(), group)
		if err == nil {
			count = readCount(view)
			view.Close()
		}
		return err
	})
	return count, err
}

// counter is a machine that counts its commands.
type counter struct{}

func readCount(r kv.Reader) (count uint64) {
	r.Get([]byte("count"), func(value []byte) { count = binary.BigEndian.Uint64(value) })
	return count
}

func (counter) Apply(w kv.Writer, _ uint64, _ time.Time, _ []byte) any {
	count := readCount(w) + 1
	w.Set([]byte("count"), binary.BigEndian.AppendUint64(nil, count))
	return count
}

func (counter) Resume(kv.Writer, uint64)  {}
func (counter) Recover(kv.Writer, uint64) {}

func (counter) Flush(kv.Writer) {}
func (counter) Applied()        {}

func TestReadsSeeWritesWhileRealNodesRestart(t *testing.T) {
	c := startRealCluster(t, 32<<10)
	var clients sync.WaitGroup
	var over atomic.Bool
	defer clients.Wait()
	defer over.Store(true)
	for client := range uint32(2 * realGroups) {
		clients.Go(func() {
			for group := client % realGroups; !over.Load(); {
				saved, err := c.increment(group)
				if errors.Is(err, raftgroup.ErrUnknown) {
					continue
				}
				read, readErr := c.count(group)
				if err = errors.Join(err, readErr); err != nil || read < saved {
					t.Errorf("group %d: saved %d, then read %d: %v", group, saved, read, err)
					return
				}
			}
		})
	}
	for i := range c.nodes {
		for group := range uint32(realGroups) {
			if _, err := c.increment(group); err != nil && !errors.Is(err, raftgroup.ErrUnknown) {
				t.Fatal(err)
			}
		}
		c.nodes[i].Load().stop()
		c.start(i, nil)
	}
}

func BenchmarkPropose(b *testing.B) {
	c := startRealCluster(b, 0)
	for group := range uint32(realGroups) {
		if _, err := c.increment(group); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	task.Each(task.System(), b.N, 64, func(i int) {
		if _, err := c.increment(uint32(i % realGroups)); err != nil {
			b.Error(err)
		}
	})
}
