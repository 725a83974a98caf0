package raftgroup_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/test/rig"
)

const (
	theGroup = 7
	// timeout is how long, in simulated time, anything that should happen may take.
	timeout = 30 * time.Second
)

// cluster runs real hosts in a simulated world. Its methods are for the director.
type cluster struct {
	world    *sim.World
	director *sim.Process
	network  *sim.Network
	nodes    []*node
	// history is what any replica has applied at each index. They must all agree.
	history map[uint64]string
	saved   []string // the commands whose proposers were told so
	serial  int
	// delayed holds, by the addresses of a link, what is kept back on it.
	delayed map[[2]string][]func()
	// slowSender is the address of a node whose envelopes take slowBy.
	slowSender string
	slowBy     time.Duration

	segmentBytes, catchUpBytes, retainForAbsent int64
	// overhear, if set, sees each envelope that is sent, and says whether it is lost.
	overhear func(to string, e *raftgroup.Envelope) (lost bool)
	// carryPage, if set, stands between the sender of a snapshot's page and the call that delivers it.
	carryPage func(page *raftgroup.Page, deliver func() error) error
	// beforeApply, if set, runs once, in the next machine that applies a command.
	beforeApply func()
	// adapt, if set, changes each node's configuration before it starts.
	adapt func(*node, *raftgroup.Config)
}

type node struct {
	id      uint64
	disk    *sim.Disk
	store   *kv.Memory
	process *sim.Process
	host    *raftgroup.Host
	stop    context.CancelFunc
	ended   bool
	err     error // from Run
	// machines counts those made in this incarnation: one at Open, one for each snapshot.
	machines int
	mayVote  func(group uint32) bool
	// understands, if set, is asked of each command, in the log or in a snapshot.
	understands func(command []byte) error
	// identity, if set, keeps the marks, and logger gets the log.
	identity *sim.Disk
	logger   *slog.Logger
}

func address(id uint64) string { return fmt.Sprint("node", id) }

// play runs a script under several seeds, on a confirmed group of that many voters.
func play(t *testing.T, voters int, script func(c *cluster)) {
	t.Helper()
	rig.SkipUnderRaceDetector(t)
	t.Parallel()
	for seed := range uint64(12) {
		if _, err := playSeed(seed, voters, script); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func playSeed(seed uint64, voters int, script func(c *cluster)) (trace uint64, err error) {
	world := sim.NewWorld(seed)
	err = world.Run(func(director *sim.Process) {
		c := &cluster{world: world, director: director, network: world.NewNetwork(), history: map[uint64]string{}}
		c.segmentBytes, c.delayed = 4<<10, map[[2]string][]func(){}
		var ids []uint64
		for range voters {
			ids = append(ids, c.addNode().id)
		}
		for _, n := range c.nodes {
			c.must(c.open(n, map[uint32][]uint64{theGroup: ids, theGroup + 1: ids}))
		}
		c.settle(c.nodes...)
		script(c)
	})
	return world.Trace(), err
}

func (c *cluster) check(ok bool, format string, values ...any) {
	if !ok {
		c.world.Fail(fmt.Errorf(format, values...))
	}
}

func (c *cluster) must(err error) { c.check(err == nil, "%v", err) }

func (c *cluster) sleep(pause time.Duration) { task.Sleep(context.Background(), c.director, pause) }

func (c *cluster) until(what string, holds func() bool) {
	for deadline := c.world.Elapsed() + timeout; !holds(); c.sleep(10 * time.Millisecond) {
		if c.world.Elapsed() > deadline {
			for _, n := range c.nodes {
				what += fmt.Sprintf("\nnode %d, alive %v: %+v", n.id, n.process.Alive(), n.status())
			}
			c.check(false, "gave up waiting for %s", what)
		}
	}
}

func (c *cluster) addNode() *node {
	n := &node{id: uint64(len(c.nodes) + 1), disk: c.world.NewDisk(), store: kv.NewMemory()}
	n.mayVote = func(group uint32) bool { return !raftgroup.WasDropped(n.store, group) }
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) start(n *node) { c.must(c.open(n, nil)) }

func (c *cluster) open(n *node, founding map[uint32][]uint64) (err error) {
	process := c.world.NewProcess(address(n.id))
	n.process, n.machines, n.ended = process, 0, false
	c.on(n, func(context.Context) {
		var host *raftgroup.Host
		config := c.config(n, founding)
		if c.adapt != nil {
			c.adapt(n, &config)
		}
		if host, err = raftgroup.Open(config); err != nil {
			return
		}
		mux := rpc.Mux{}
		host.Register(mux)
		c.network.Serve(process, address(n.id), mux)
		ctx, stop := context.WithCancel(context.Background())
		n.host, n.stop = host, stop
		process.Go(func() { n.err, n.ended = host.Run(ctx), true })
	})
	return err
}

func (c *cluster) config(n *node, founding map[uint32][]uint64) raftgroup.Config {
	check := func(_ uint32, command []byte) error {
		if n.understands == nil {
			return nil
		}
		return n.understands(command)
	}
	var identity disk.Dir
	if n.identity != nil {
		identity = n.identity.Mount(n.process)
	}
	return raftgroup.Config{
		CheckCommand: check, CheckRecord: func(group uint32, _, value []byte) error { return check(group, value) },
		ID: n.id, Runtime: n.process, Network: tapped{c.network.From(n.process, address(n.id)), c, address(n.id)},
		Dir: n.disk.Mount(n.process), Store: slowStore{n.store, n.process}, Identity: identity, Logger: cmp.Or(n.logger, slog.New(slog.DiscardHandler)),
		Address: address, Name: address, Founding: founding, MayVote: n.mayVote, SegmentBytes: c.segmentBytes, RetainBytes: 2 << 10,
		AskWitnesses: noWitnessObjects, CatchUpBytes: c.catchUpBytes, RetainForAbsent: c.retainForAbsent,
		NewMachine: func(group uint32, state kv.Reader) raftgroup.Machine {
			if group == theGroup {
				n.machines++
			}
			return &list{cluster: c, length: uint64(len(readList(state)))}
		},
	}
}

// on runs work in a node's process, and waits until it is done or that has died.
func (c *cluster) on(n *node, work func(ctx context.Context)) {
	process, done := n.process, make(chan struct{})
	process.Go(func() {
		ctx, cancel := process.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		work(ctx)
		close(done)
	})
	for process.Alive() && !c.director.Wait(context.Background(), done, 100*time.Millisecond) {
		continue
	}
}

// crash cuts a node's power.
func (c *cluster) crash(n *node) {
	n.process.Kill()
	n.disk.Crash()
	n.store = n.store.Crash()
}

// backUp copies a node's disk, and returns a way to put the copy in its place.
func (c *cluster) backUp(n *node) (restore func()) {
	disk, store := n.disk.Clone(), n.store.Crash()
	return func() { n.disk, n.store = disk.Clone(), store.Clone() }
}

func (c *cluster) wipe(n *node) { n.disk, n.store = c.world.NewDisk(), kv.NewMemory() }

func (c *cluster) cut(a, b *node) {
	c.network.Cut(address(a.id), address(b.id))
	c.network.Cut(address(b.id), address(a.id))
}

func (c *cluster) isolate(n *node) {
	for _, other := range c.without(n) {
		c.cut(n, other)
	}
}

func (c *cluster) without(these ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(these, n) })
}

func (n *node) status() raftgroup.GroupStatus {
	for _, status := range n.host.Status() {
		if status.Group == theGroup {
			return status
		}
	}
	return raftgroup.GroupStatus{}
}

func (n *node) leads() bool {
	_, leading := n.host.Leading(theGroup)
	return leading && n.process.Alive()
}

// settle waits until one of the nodes leads and all have caught up with it.
func (c *cluster) settle(nodes ...*node) (leader *node) {
	c.until("a leader with caught-up followers", func() bool {
		at := slices.IndexFunc(nodes, (*node).leads)
		if at < 0 {
			return false
		}
		leader = nodes[at]
		status := leader.status()
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			own := n.status()
			return !slices.Contains(status.CaughtUp, n.id) || own.Applied != status.Committed || own.RecoveryState != raftgroup.Confirmed
		})
	})
	return leader
}

// noWitnessObjects leaves these tests to the quorum rule alone.
func noWitnessObjects(context.Context) raftgroup.WitnessReport {
	return raftgroup.WitnessReport{EnoughWithoutPanel: true}
}
