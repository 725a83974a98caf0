package rig

import (
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/node"
)

// machine is what a node has besides its disk, boot after boot.
type machine struct {
	identity config.Node
	memory   *sim.Disk
	state    *kv.Memory
	node     *node.Node
	gateway  *node.Gateway
}

// Start boots a node that is not running.
func (c *Cluster) Start(name string) {
	m, disk, founding := c.machines[name], c.Disks[name], c.Processes[name] == nil
	identity, process := m.identity, c.world.NewProcess(name)
	c.Processes[name] = process
	c.network.Certify(identity.Address, identity.Certified())
	process.Go(func() {
		network := overheard{c.network.From(process, identity.Address), c, name}
		w, dir := node.World{Config: identity, Runtime: process, Network: network, Logger: slog.New(slog.DiscardHandler), RosterCacheDir: m.memory.Mount(process)}, disk.Mount(process)
		w.Memory = c.shape.Memory
		var n *node.Node
		var err error
		switch identity.Role {
		case config.Meta:
			n, err = node.NewMeta(w, node.MetaDisk{Log: dir, Store: slowStore{m.state, c, process, name}, Founding: founding})
		case config.Store:
			if w.DataMount = c.Mounts[name]; c.shape.HungScrubs {
				w.RosterCacheDir = &FaultyDisk{Fault: hangOnScrubPosition, dir: w.RosterCacheDir, rt: process}
			}
			n, err = node.NewStore(w, dir)
		case config.Gateway:
			var gateway *node.Gateway
			if gateway, err = node.NewGateway(w, dir); name == "gateway-1" {
				c.Gateway = gateway
			}
			m.gateway = gateway
			n = gateway.Node
		default:
			n = node.NewRepacker(w)
		}
		c.Must(err)
		m.node = n
		c.network.Serve(process, identity.Address, trustingTheScript(n))
		c.Must(n.Run(context.Background()))
	})
}

// trustingTheScript holds every node to the policy but the gateway. A script runs
// there, and may play the part of any role.
func trustingTheScript(n *node.Node) rpc.Mux {
	mux := rpc.Mux{}
	for route, guarded := range n.Handlers() {
		mux[route] = func(ctx context.Context, request []byte) (rpc.Message, error) {
			if rpc.CallerOf(ctx).Name == "gateway-1" {
				return n.Mux[route](ctx, request)
			}
			return guarded(ctx, request)
		}
	}
	return mux
}

// As returns the network of someone who has a node's certificate, for use in the script.
func (c *Cluster) As(identity rpc.Identity) rpc.Network {
	address := identity.URI().String()
	c.network.Certify(address, identity)
	return c.network.From(c.Processes["gateway-1"], address)
}

// Impersonate ends a node, and has other handlers answer at some addresses with its certificate.
func (c *Cluster) Impersonate(name string, mux rpc.Mux, addresses ...string) {
	c.CutPower(name)
	c.ServeAs(c.Identity(name), mux, addresses...)
}

// ServeAs has handlers answer at some addresses with a certificate.
func (c *Cluster) ServeAs(identity rpc.Identity, mux rpc.Mux, addresses ...string) {
	for _, address := range addresses {
		c.network.Certify(address, identity)
		c.network.Serve(c.world.NewProcess(address), address, mux)
	}
}

// Identity returns that of a founder.
func (c *Cluster) Identity(name string) rpc.Identity { return c.machines[name].identity.Certified() }

// Assembled returns a node as it was last started.
func (c *Cluster) Assembled(name string) *node.Node { return c.machines[name].node }

// Routes returns the names of all calls that some node serves.
func (c *Cluster) Routes() (names []string) {
	for _, m := range c.machines {
		names = slices.AppendSeq(names, maps.Keys(m.node.Mux))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CutPower ends a node, which loses all that it has not synced.
func (c *Cluster) CutPower(name string) {
	m := c.machines[name]
	c.Processes[name].CutPower()
	c.Disks[name].Crash()
	m.memory.Crash()
	m.state = m.state.Crash()
}

// Wipe gives a node that is not running an empty data disk. It keeps its identity.
func (c *Cluster) Wipe(name string) {
	c.Disks[name], c.machines[name].state = c.world.NewDisk(), kv.NewMemory()
	if c.machines[name].identity.Class == config.HDD {
		c.Disks[name].Arm = sim.NewArm()
	}
}

// Folder is a copy of a node's data directory.
type Folder struct {
	disk  *sim.Disk
	state *kv.Memory
}

// Copy backs up the data directory of a node, which may be running.
func (c *Cluster) Copy(name string) Folder {
	return Folder{c.Disks[name].Clone(), c.machines[name].state.Crash()}
}

// Restore gives a node that is not running a copy of a backup.
func (c *Cluster) Restore(name string, backup Folder) {
	c.Disks[name], c.machines[name].state = backup.disk.Clone(), backup.state.Crash()
}

// Dropped reports whether a meta node has deleted its replica of a group, so that no crash brings it back.
func (c *Cluster) Dropped(name string, group uint32) bool {
	var state raftgroup.State
	c.machines[name].state.Crash().Get(binary.BigEndian.AppendUint32([]byte{'s'}, group), func(value []byte) { c.Must(state.UnmarshalVT(value)) })
	return state.Dropped
}

// HastenIdentities makes the fsyncs of all identities take next to no time.
func (c *Cluster) HastenIdentities() {
	for _, m := range c.machines {
		m.memory.ShortestSync, m.memory.LongestSync = time.Microsecond, 2*time.Microsecond
	}
}

// RestoreIdentity gives a node that is not running a copy of an earlier identity, as when a whole machine goes back.
func (c *Cluster) RestoreIdentity(name string, backup *sim.Disk) {
	c.machines[name].memory = backup.Clone()
}

// IdentityDisk returns the disk on which a node keeps its roster, and a meta node its marks.
func (c *Cluster) IdentityDisk(name string) *sim.Disk { return c.machines[name].memory }
