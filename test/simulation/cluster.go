package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/slab"
)

// cluster is a run's machines. Clients and faults are tasks of its director.
type cluster struct {
	world    *sim.World
	director *sim.Process
	network  *sim.Network
	record   *record
	log      io.Writer
	config   config.Cluster
	limits   catalog.Limits
	machines []*machine
	coder    *slab.ErasureCoder
	// onGrid is set by RunOnTheGrid.
	onGrid bool
	// suspending is set by RunSuspendedLeaders, and stamping around each suspension.
	suspending, stamping bool
	// requests counts those that have reached a gateway.
	requests uint64
	// long is set in a run that outlasts the receipts, and lull while its clients take it easy.
	long, lull bool
	// mayBeUpgraded is set once the operator has tried to finish an upgrade while every node had the new program.
	mayBeUpgraded bool
	// gated is set in a run that begins with the former program, and trashing in one whose buckets get a trash.
	gated, trashing bool
	// retaining is set in a run with retentions.
	retaining bool
	// priming is set in one with a producer who is busy enough for a primer.
	priming bool
	// hasty is set in one with a producer who is busy enough for standby slabs.
	hasty bool
}

func oneOf[T any](world *sim.World, choices ...T) T { return choices[world.Rand().IntN(len(choices))] }

// newCluster draws a cluster's shape.
func newCluster(world *sim.World, director *sim.Process, record *record, log io.Writer) *cluster {
	c := &cluster{world: world, director: director, network: world.NewNetwork(), record: record, log: log, coder: slab.NewErasureCoder()}
	c.network.TargetsOnly, c.network.Refused = true, c.checkRefusal
	metas := oneOf(world, 3, 3, 3, 3, 3, 3, 4, 5)
	c.config = config.Cluster{
		ID: "simulated", Shards: oneOf(world, 1, 2, 2, 3), Replicas: metas - (metas+1)%2,
		ExpiryGranularity: oneOf(world, time.Second, 10*time.Second, time.Minute),
	}
	// Under the small limits a file of a few pieces is a long one, and most edits take several commits.
	c.limits = oneOf(world, catalog.Limits{}, catalog.Limits{},
		catalog.Limits{Budget: 4, FreeExtents: 1, PageBytes: 1, DecodedRecords: 1024},
		catalog.Limits{Budget: 12, FreeExtents: 2, PageBytes: 100, DecodedRecords: 1024})
	record.granularity = c.config.ExpiryGranularity
	c.add(config.Meta, metas)
	c.add(config.Store, oneOf(world, 3, 4, 4, 5, oneOf(world, 6, 7), oneOf(world, 9, 10, 12)))
	c.add(config.Gateway, 2)
	c.add(config.Repacker, oneOf(world, 1, 1, 2))
	c.note("%d meta nodes, %d stores, %d shards", metas, len(c.with(config.Store)), c.config.Shards)
	return c
}

func (c *cluster) add(role config.Role, count int) {
	racks := count
	if count >= entry.Code_CODE_4_2.Width() {
		racks = oneOf(c.world, count, count, 4, 3)
	}
	for i := range count {
		c.addFounder(fmt.Sprintf("%s-%d", role, i+1), role, fmt.Sprint(role, "-rack-", i%racks))
	}
}

func (c *cluster) addFounder(name string, role config.Role, rack string) {
	founder := config.Founder{ID: uint64(len(c.machines) + 1), Name: name, Role: role, Rack: rack, Address: name}
	c.config.Founders = append(c.config.Founders, founder)
	c.machines = append(c.machines, &machine{Founder: founder, cluster: c, storage: newStorage(c.world), identity: c.world.NewDisk(), founding: true})
}

func (c *cluster) with(roles ...config.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.removed || !slices.Contains(roles, m.Role) })
}

func (c *cluster) any(roles ...config.Role) *machine { return oneOf(c.world, c.with(roles...)...) }

func (c *cluster) found() error {
	for _, m := range c.machines {
		m.start()
	}
	return c.await(time.Minute, c.healthy)
}

func (c *cluster) sleep(pause time.Duration) { task.Sleep(context.Background(), c.director, pause) }

func (c *cluster) sleepBetween(shortest, longest time.Duration) {
	c.sleep(c.world.Between(shortest, longest))
}

// await polls until nothing is amiss, or returns what still is at the deadline.
func (c *cluster) await(deadline time.Duration, amiss func() error) error {
	for pause := time.Second; ; pause = min(2*pause, 4*time.Second) {
		c.sleep(min(pause, deadline-c.world.Elapsed()))
		if err := amiss(); err == nil || c.world.Elapsed() >= deadline {
			return err
		}
	}
}

var (
	errGatewayDown = errors.New("the gateway is down, and got nothing")
	errNoAnswer    = errors.New("the gateway did not answer")
)

// ask runs work in a gateway, as its door would. The work may go on after the
// client has lost patience, and so must return its findings, not store them.
func ask[T any](m *machine, timeout time.Duration, work func(context.Context, *node.Gateway) (T, error)) (T, error) {
	var value T
	process, gateway, err, done := m.process, m.gateway, errNoAnswer, make(chan struct{})
	if gateway == nil {
		return value, errGatewayDown
	}
	m.cluster.requests++
	m.cluster.noteAdoption()
	ctx, cancel := context.WithCancel(context.Background())
	from := m.cluster.newClient()
	if m.cluster.long {
		ctx = sender.With(ctx, from)
	}
	process.Go(func() {
		defer close(done)
		defer cancel()
		value, err = work(ctx, gateway)
	})
	if from.left = !m.cluster.director.Wait(context.Background(), done, timeout); from.left && m.cluster.world.Chance(0.5) {
		process.Go(cancel) // The gateway notices that its client has gone.
	}
	return value, err
}

// tell is an operator's request, to any gateway.
func (c *cluster) tell(work func(context.Context, *node.Gateway) error) error {
	_, err := ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (struct{}, error) {
		return struct{}{}, work(ctx, g)
	})
	return err
}

func (c *cluster) anyGateway() *machine { return c.any(config.Gateway) }

func (c *cluster) note(format string, values ...any) {
	if c.log != nil {
		_, _ = fmt.Fprintf(c.log, "%12.6f %s\n", c.world.Elapsed().Seconds(), fmt.Sprintf(format, values...))
	}
}

// Write takes one line of a node's log.
func (c *cluster) Write(line []byte) (int, error) {
	c.note("  %s", line[:len(line)-1])
	return len(line), nil
}

func (c *cluster) logger(name string) *slog.Logger {
	if c.log == nil {
		return slog.New(slog.DiscardHandler)
	}
	withoutTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: withoutTime})).With("on", name)
}
