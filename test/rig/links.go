package rig

import (
	"cmp"
	"context"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

// links are a node's, in both directions.
type links struct{ out, in link }

// link serves the calls that cross it by turns, a packet at a time.
type link struct {
	bytesPerSecond int
	freeAt         time.Duration
}

// reserve returns when so many more bytes will have crossed.
func (l *link) reserve(now time.Duration, bytes int) time.Duration {
	if l.bytesPerSecond == 0 {
		return now
	}
	l.freeAt = max(l.freeAt, now) + time.Duration(bytes)*time.Second/time.Duration(l.bytesPerSecond)
	return l.freeAt
}

// LimitLinks has all the calls that each of some nodes makes or gets share a link of that node, in each direction. Zero is no limit.
func (c *Cluster) LimitLinks(bytesPerSecond int, nodes ...string) {
	if c.links == nil {
		c.links = map[string]*links{}
	}
	for _, name := range nodes {
		l := c.linksOf(name)
		l.out.bytesPerSecond, l.in.bytesPerSecond = bytesPerSecond, bytesPerSecond
	}
}

func (c *Cluster) linksOf(name string) *links {
	if c.links[name] == nil {
		c.links[name] = &links{}
	}
	return c.links[name]
}

// Refuse has one node's calls and messages to another fail at once, as a firewall that rejects its connections does.
func (c *Cluster) Refuse(from, to string) {
	if c.refused == nil {
		c.refused = map[[2]string]bool{}
	}
	c.refused[[2]string{from, to}] = true
}

func (o overheard) isRefused(address string) bool {
	if o.cluster.refused == nil {
		return false
	}
	target, _ := rpc.ParseTarget(address) // The network refuses a bad one.
	return o.cluster.refused[[2]string{o.from, target.Address}]
}

func (o overheard) Send(address string, route rpc.Route, message rpc.Message) error {
	if o.isRefused(address) {
		return rpc.ErrNotSent
	}
	return o.Network.Send(address, route, message)
}

func (o overheard) callOverLinks(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	if o.isRefused(address) {
		task.Sleep(ctx, o.cluster.Processes[o.from], time.Millisecond)
		return rpc.ErrNotSent
	}
	if o.cluster.links == nil {
		return o.Network.Call(ctx, address, route, request, response)
	}
	target, _ := rpc.ParseTarget(address) // The network refuses a bad one.
	own, peers := o.cluster.linksOf(o.from), o.cluster.linksOf(target.Address)
	if err := o.cross(ctx, &own.out, &peers.in, request.SizeVT()); err != nil {
		return err
	}
	if err := o.Network.Call(ctx, address, route, request, response); err != nil {
		return err
	}
	return o.cross(ctx, &peers.out, &own.in, response.SizeVT())
}

func (o overheard) cross(ctx context.Context, out, in *link, bytes int) error {
	const packetsPerSecond = 200
	packetBytes := cmp.Or(out.bytesPerSecond, in.bytesPerSecond, bytes*packetsPerSecond)/packetsPerSecond + 1
	for world := o.cluster.world; bytes > 0; bytes -= packetBytes {
		now, packet := world.Elapsed(), min(bytes, packetBytes)
		if wait := max(out.reserve(now, packet), in.reserve(now, packet)) - now; wait > 0 && !task.Sleep(ctx, o.cluster.Processes[o.from], wait) {
			return ctx.Err()
		}
	}
	return nil
}
