// Package rig is a small simulated cluster of real nodes, for a test that plays
// one scripted story. Random faults are the business of test/simulation.
package rig

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/node"
)

// Shape says how many there are of each. By default a shard has one replica, so that the
// loss of a meta node stops some shards and leaves the others.
type Shape struct {
	// Variation gives the same story other timings.
	Variation                                  uint64
	Metas, Shards, Stores, Replicas, Repackers int
	// Racks, if set, is how many the stores are dealt into. Otherwise each has its own.
	Racks int
	// HardDisks is how many of the stores, the last ones, have the class hdd, and disks of 100 operations a second.
	HardDisks int
	// Lasts is how long the script may take, if that is more than an hour.
	Lasts time.Duration
	// Memory is each node's limit.
	Memory budget.Memory
	// HungScrubs has each store's scrub hang as it looks for its position, so that it never asks or reads anything.
	HungScrubs bool
	// Overhear is the cluster's, from before its founding.
	Overhear func(from string, request, response rpc.Message)
}

// Cluster has one gateway, in which the test's script runs, and one repacker unless its shape has more.
type Cluster struct {
	*node.Gateway
	// Processes and Disks are by node name, such as "store-1".
	Processes map[string]*sim.Process
	Disks     map[string]*sim.Disk
	// Mounts has the mount points that stores find for their folders when they start. It may be nil.
	Mounts map[string]string
	// Overhear, if set, sees each call that got an answer.
	Overhear func(from string, request, response rpc.Message)
	// Carry, if set, runs for each call's request before it is sent, and for its answer. It may take time, or fail the call.
	Carry func(ctx context.Context, from string, message rpc.Message) error
	// CommitDelay holds back the answer to each proposal. Unlike a slow disk, it makes none queue behind another.
	CommitDelay time.Duration
	// WriteCost is how long a state machine takes for each record that it writes, as on a starved meta node.
	WriteCost time.Duration
	// HungState names a meta node whose key-value store commits nothing, while its Raft log works.
	HungState string
	// BeforeListing, if set, runs in a meta node as it begins to scan names for a listing. It may take time.
	BeforeListing func(task.Runtime)
	// GatewayForgets has the gateway tell the meta nodes nothing of its roster, as if it had restarted.
	GatewayForgets bool

	world    *sim.World
	network  *sim.Network
	machines map[string]*machine
	refused  map[[2]string]bool
	links    map[string]*links
	shape    Shape
}

// Play starts a cluster, and runs a script once it is healthy.
func Play(t *testing.T, shape Shape, script func(*Cluster)) {
	t.Helper()
	SkipUnderRaceDetector(t)
	world := sim.NewWorld(1 + shape.Variation)
	if err := world.Run(func(director *sim.Process) {
		c := &Cluster{world: world, network: world.NewNetwork(), Processes: map[string]*sim.Process{}, Disks: map[string]*sim.Disk{}}
		c.machines, c.Overhear, c.shape = map[string]*machine{}, shape.Overhear, shape
		cluster := shape.found()
		for _, f := range cluster.Founders {
			identity := config.Node{ID: f.ID, Name: f.Name, Role: f.Role, Rack: f.Rack, Class: f.Class, Address: f.Address, Cluster: cluster}
			c.machines[f.Name] = &machine{identity: identity, memory: world.NewDisk()}
			c.Wipe(f.Name)
			c.Start(f.Name)
		}
		task.Sleep(context.Background(), director, time.Second)
		done := make(chan struct{})
		c.Runtime.Go(func() {
			c.Until("health", time.Minute, c.Healthy)
			script(c)
			close(done)
		})
		c.Check(director.Wait(context.Background(), done, max(shape.Lasts, time.Hour)), "the script did not end")
	}); err != nil {
		t.Fatal(err)
	}
}

func (s Shape) found() config.Cluster {
	cluster := config.Cluster{ID: "rig", Shards: max(s.Shards, 1), Replicas: max(s.Replicas, 1), ExpiryGranularity: time.Minute}
	add := func(role config.Role, count int) {
		for i := range count {
			name := fmt.Sprintf("%s-%d", role, i+1)
			id := uint64(len(cluster.Founders) + 1)
			rack := name
			if role == config.Store && s.Racks > 0 {
				rack = fmt.Sprint("rack-", i%s.Racks+1)
			}
			var class config.Class
			if role == config.Store && i >= count-s.HardDisks {
				class = config.HDD
			}
			cluster.Founders = append(cluster.Founders, config.Founder{ID: id, Name: name, Role: role, Rack: rack, Class: class, Address: name})
		}
	}
	add(config.Meta, max(s.Metas, 1))
	add(config.Store, max(s.Stores, 3))
	add(config.Gateway, 1)
	add(config.Repacker, max(s.Repackers, 1))
	return cluster
}

type overheard struct {
	rpc.Network
	cluster *Cluster
	from    string
}

func (o overheard) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	if o.cluster.GatewayForgets && route.Name == "node.access" && strings.Contains(address, "gateway-1") {
		return nil
	}
	err := o.carry(ctx, address, route, request, response)
	if delay := o.cluster.CommitDelay; err == nil && delay > 0 && strings.HasPrefix(route.Name, "meta.propose") && !task.Sleep(ctx, o.cluster.Processes[o.from], delay) {
		return ctx.Err()
	}
	if err == nil && o.cluster.Overhear != nil {
		if checked, ok := response.(interface{ Unwrap() rpc.Message }); ok {
			response = checked.Unwrap()
		}
		for request, response := range Unpack(request, response) {
			o.cluster.Overhear(o.from, request, response)
		}
	}
	return err
}

func (o overheard) carry(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	carry := o.cluster.Carry
	if carry == nil {
		return o.callOverLinks(ctx, address, route, request, response)
	}
	if err := carry(ctx, o.from, request); err != nil {
		return err
	}
	if err := o.callOverLinks(ctx, address, route, request, response); err != nil {
		return err
	}
	if checked, ok := response.(interface{ Unwrap() rpc.Message }); ok {
		response = checked.Unwrap()
	}
	return carry(ctx, o.from, response)
}

// Unpack yields an answered call, or for a round each of its proposals as if that had come alone.
func Unpack(request, response rpc.Message) iter.Seq2[rpc.Message, rpc.Message] {
	return func(yield func(request, response rpc.Message) bool) {
		round, isRound := request.(*meta.ProposeAllRequest)
		if !isRound {
			yield(request, response)
			return
		}
		for i, own := range response.(*meta.Response).Each {
			if !yield(round.Proposals[i], own) {
				return
			}
		}
	}
}
