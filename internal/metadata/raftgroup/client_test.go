package raftgroup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// propose offers a new command, padded to a size.
func (c *cluster) propose(n *node, size int) (command string, err error) {
	c.serial++
	command, err = fmt.Sprintf("%-*d", size, c.serial), raftgroup.ErrUnknown
	host := n.host
	c.on(n, func(ctx context.Context) {
		var result any
		if result, err = host.Propose(ctx, theGroup, []byte(command)); err == nil {
			c.check(result == command, "proposed %.8q, and got the result of %.8q", command, result)
			c.saved = append(c.saved, command)
		}
	})
	return command, err
}

func (c *cluster) save(leader *node, count, size int) {
	for range count {
		_, err := c.propose(leader, size)
		c.must(err)
	}
}

// read returns the list, and fails the run if that lacks what was saved before.
func (c *cluster) read(n *node) (commands []string, err error) {
	host, saved := n.host, c.saved
	err = errors.New("the node died")
	c.on(n, func(ctx context.Context) {
		var view *raftgroup.View
		if view, err = host.Read(ctx, theGroup); err != nil {
			return
		}
		defer view.Close()
		commands = readList(view)
		present := map[string]bool{}
		for _, command := range commands {
			c.check(!present[command], "node %d applied %.8q twice", n.id, command)
			present[command] = true
		}
		for _, command := range saved {
			c.check(present[command], "node %d answered a read without the saved command %.8q", n.id, command)
		}
	})
	return commands, err
}

func (c *cluster) transfer(from, to *node) {
	c.on(from, func(context.Context) { from.host.TransferLeadership(theGroup, to.id) })
	c.until("a transfer of leadership", to.leads)
}

// converge waits for the nodes, and then has each in turn lead and show its list.
func (c *cluster) converge(nodes ...*node) (commands []string) {
	for i, n := range nodes {
		c.until("a transfer of leadership", func() bool {
			leader := c.settle(nodes...)
			c.on(leader, func(context.Context) { leader.host.TransferLeadership(theGroup, n.id) })
			return leader == n
		})
		own, err := c.read(n)
		c.must(err)
		c.check(i == 0 || slices.Equal(own, commands), "node %d has a list of its own", n.id)
		commands = own
	}
	return commands
}

// refuse has the nodes try to write and read for a good while, and none succeed.
func (c *cluster) refuse(nodes ...*node) {
	for deadline := c.world.Elapsed() + timeout; c.world.Elapsed() < deadline; c.sleep(50 * time.Millisecond) {
		for _, n := range nodes {
			_, err := c.read(n)
			c.check(err != nil, "node %d answered a read without a quorum", n.id)
			_, err = c.propose(n, 0)
			c.check(err != nil, "node %d committed without a quorum", n.id)
		}
	}
}
