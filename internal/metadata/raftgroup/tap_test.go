package raftgroup_test

import (
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// tapped is a node's network, on which the cluster overhears, loses and delays envelopes.
type tapped struct {
	rpc.Network
	cluster *cluster
	from    string
}

func (t tapped) Send(to string, route rpc.Route, message rpc.Message) error {
	c, link := t.cluster, [2]string{t.from, to}
	if c.overhear != nil && c.overhear(to, message.(*raftgroup.Envelope)) {
		return nil
	}
	if t.from == c.slowSender {
		c.director.AfterFunc(c.slowBy, func() { _ = c.network.From(c.director, t.from).Send(to, route, message) }) // Like any, it may be lost.
		return nil
	}
	if c.delayed[link] == nil {
		return t.Network.Send(to, route, message)
	}
	c.delayed[link] = append(c.delayed[link], func() { c.must(c.network.From(c.director, t.from).Send(to, route, message)) })
	return nil
}

// delay keeps back what one node sends to another, until it is let through.
func (c *cluster) delay(from, to *node) (letThrough func()) {
	link := [2]string{address(from.id), address(to.id)}
	c.delayed[link] = []func(){}
	return func() {
		for _, send := range c.delayed[link] {
			send()
		}
		delete(c.delayed, link)
		c.sleep(moment)
	}
}
