package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/store"
)

// storage is a node's data directory. Only a meta node uses the state.
type storage struct {
	disk  *sim.Disk
	state *kv.Memory
}

func newStorage(world *sim.World) storage { return storage{world.NewDisk(), kv.NewMemory()} }

// machine runs one node, boot after boot.
type machine struct {
	config.Founder
	// zone is where it stands, whether or not the cluster has been told yet.
	zone string
	storage
	// identity is the disk that is replaced only when a whole machine goes back.
	identity *sim.Disk
	cluster  *cluster
	founding bool
	starts   int
	skew     time.Duration
	// speaks is zero for this program's own range.
	speaks protocol.Range
	// outgrown is set once its program has given up for being too old.
	outgrown bool
	// ailing counts the faults of its disk that entitle the node to give up.
	ailing int
	// lost is set once it is gone for good, and unlisted if that was before the operator saw it join.
	lost, unlisted bool
	// forgotAt is when it last lost some of its disk for good, or zero.
	forgotAt time.Duration
	// witnessedBytes has the entries of tails that have ever reached it.
	witnessedBytes map[tailEntryID]bool
	// touched is set once a fault may have kept it from being heard.
	touched bool
	// The operator keeps it from starting; has added its successor; has asked for
	// its removal; and has seen that done.
	held, succeeded, excluded, removed bool
	contacts                           []string
	// lateUntil, if set, is when some of the calls that it makes now will arrive.
	lateUntil time.Duration

	process *sim.Process
	node    *node.Node
	gateway *node.Gateway
}

// copies names all that a store has on its disk, but for its records of how far the metadata and the folder have come.
func (m *machine) copies() []string {
	return slices.DeleteFunc(m.disk.Names(), func(name string) bool {
		return slices.Contains([]string{"", ".copy", ".emptied", ".generation", ".generation.draft", ".doubts", ".doubts.draft"}, strings.TrimPrefix(name, store.WitnessFile))
	})
}

func (m *machine) running() bool { return m.process != nil && m.process.Alive() }

// start boots the node, unless it runs.
func (m *machine) start() {
	if m.running() || m.lost || m.held {
		return
	}
	c := m.cluster
	c.note("%s starts", m.Name)
	m.process = c.world.NewProcess(m.Name)
	m.process.SetSkew(m.skew)
	m.process.Go(func() {
		n, err := m.assemble()
		if err == nil {
			m.node = n
			c.network.Serve(m.process, m.Address, n.Handlers())
			err = n.Run(context.Background())
		}
		m.outgrown = c.mayBeUpgraded && errors.Is(err, protocol.ErrTooOld)
		if m.ailing == 0 && !m.outgrown && (!m.excluded || !errors.Is(err, node.ErrRemoved)) {
			c.world.Fail(fmt.Errorf("%s gave up on a sound disk: %w", m.Name, err))
		}
		c.note("%s gives up: %v", m.Name, err)
		m.kill()
	})
}

func (m *machine) assemble() (*node.Node, error) {
	c, dir := m.cluster, m.disk.Mount(m.process)
	w := node.World{
		Config:  config.Node{ID: m.ID, Name: m.Name, Role: m.Role, Rack: m.Rack, Zone: m.Zone, Class: m.Class, Address: m.Address, Contacts: m.contacts, Cluster: c.config},
		Runtime: m.process, Network: straggling{c.network.From(m.process, m.Address), m}, Logger: c.logger(m.Name), RosterCacheDir: m.identity.Mount(m.process),
		Speaks: cmp.Or(m.speaks, protocol.Spoken()),
	}
	c.network.Install(m.Address, w.Speaks)
	c.network.Certify(m.Address, w.Config.Certified())
	if c.gated {
		w.Network = gatekeeper{w.Network, c}
	}
	if m.Role == config.Gateway || m.Role == config.Repacker {
		if w.Network = (stepCounter{w.Network, c.record}); c.onGrid && m.Role == config.Gateway {
			w.Network = gridded{w.Network}
		}
		if c.hasty {
			w.Network = hiccuping{w.Network, m.process}
		}
	}
	switch m.Role {
	case config.Meta:
		// Short logs, so that checkpoints and snapshots are everyday events.
		n, err := node.NewMeta(w, node.MetaDisk{
			Log: dir, Store: m.state, Founding: m.founding, Limits: c.limits, Hot: m.nextHotLimits(),
			SegmentBytes: oneOf[int64](c.world, 4<<10, 32<<10, 1<<20), RetainBytes: oneOf[int64](c.world, 1<<10, 64<<10),
		})
		m.founding = m.founding && err != nil
		return n, err
	case config.Store:
		n, err := node.NewStore(w, dir)
		if err == nil {
			m.watchTails(n.Mux)
		}
		return n, err
	case config.Gateway:
		w.Network = interceptor{w.Network}
		gateway, err := node.NewGateway(w, dir)
		if err != nil {
			return nil, err
		}
		m.gateway = gateway
		return gateway.Node, nil
	default:
		return node.NewRepacker(w), nil
	}
}

// kill ends the process. The state has no log of its own, and may have been
// flushed in the background at any moment, or only when it was told to.
func (m *machine) kill() { m.end((*sim.Process).Kill) }

func (m *machine) end(stop func(*sim.Process)) {
	if !m.running() {
		return
	}
	m.cluster.note("%s dies", m.Name)
	stop(m.process)
	m.node, m.gateway, m.touched = nil, nil, true
	if m.state = m.state.Clone(); m.cluster.world.Chance(0.25) {
		m.state.Flush()
	}
	m.state = m.state.Crash()
}

func (m *machine) cutPower() {
	m.end((*sim.Process).CutPower)
	m.disk.Crash()
	m.identity.Crash()
}

// replace stops the node, and gives it another data directory.
func (m *machine) replace(with storage) {
	m.forgotAt = m.cluster.world.Elapsed()
	if m.kill(); !m.lost {
		m.storage = with
	}
}

// nextHotLimits has a meta node be always, sometimes and never hot in turn, so that a shard has replicas of each kind.
func (m *machine) nextHotLimits() hot.Limits {
	kinds := []hot.Limits{{}, {Bytes: 3000 * m.cluster.config.Shards, Pages: 2, Idle: time.Second}, {Bytes: 1}}
	if m.starts++; slices.ContainsFunc(m.disk.Names(), func(name string) bool { return strings.Contains(name, "-hot-") }) {
		m.cluster.record.exercised["check: restart with hot files"]++
	}
	return kinds[(int(m.ID)+m.starts)%len(kinds)]
}

// backUp copies the data directory as cp would, one part after the other,
// while the node runs.
func (m *machine) backUp() (backup storage) {
	var besideState *sim.Disk
	parts := []func(){func() { backup.disk = m.disk.Clone() }, func() { backup.state, besideState = m.state.Crash(), m.disk.Clone() }}
	first := oneOf(m.cluster.world, 0, 1)
	parts[first]()
	m.cluster.sleep(oneOf(m.cluster.world, 0, 0, time.Second))
	parts[1-first]()
	backup.disk.CopyFrom(besideState, sidefile.NamePrefix)
	return backup
}
