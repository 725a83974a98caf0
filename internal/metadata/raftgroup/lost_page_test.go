package raftgroup_test

import (
	"context"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

func TestASnapshotGoesOnAfterALostPage(t *testing.T) { losePage(t, func(func() error) {}) }

func TestASnapshotGoesOnAfterALostReceipt(t *testing.T) {
	losePage(t, func(deliver func() error) { _ = deliver() })
}

// losePage has the first call with the second page of each transfer fail.
func losePage(t *testing.T, meanwhile func(deliver func() error)) {
	t.Helper()
	play(t, 3, func(c *cluster) {
		follower, failed := fallBehind(c), map[uint64]bool{}
		c.carryPage = func(page *raftgroup.Page, deliver func() error) error {
			if page.Number != 1 || failed[page.Transfer] {
				return deliver()
			}
			failed[page.Transfer] = true
			meanwhile(deliver)
			return context.DeadlineExceeded
		}
		c.network.Heal()
		c.converge(c.nodes...)
		c.check(len(failed) > 0, "no page failed")
		c.checkOneCopy(follower)
	})
}

func (t tapped) Call(ctx context.Context, to string, route rpc.Route, request, response rpc.Message) error {
	deliver := func() error { return t.Network.Call(ctx, to, route, request, response) }
	if page, ok := request.(*raftgroup.Page); ok && t.cluster.carryPage != nil {
		return t.cluster.carryPage(page, deliver)
	}
	return deliver()
}
