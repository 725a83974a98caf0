package rig

import (
	"time"

	"fernhill.example/quarry/internal/node"
)

// AddGateway starts another gateway, and waits until it has joined. The script goes on using the first.
func (c *Cluster) AddGateway(name string) {
	identity := c.machines["gateway-1"].identity
	identity.ID, identity.Name, identity.Rack, identity.Address = uint64(len(c.machines)+1), name, name, name
	c.machines[name] = &machine{identity: identity, memory: c.world.NewDisk()}
	c.Wipe(name)
	c.Start(name)
	c.Until(name+" to join", time.Minute, func() bool { return c.Meta.Roster().Node(name).Serving() })
}

// OtherGateway returns one that was added. Its methods must be called in its own runtime.
func (c *Cluster) OtherGateway(name string) *node.Gateway { return c.machines[name].gateway }
