package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/meta"
)

// ErrRemoved ends a node that has learned that it is no longer a member.
var ErrRemoved = errors.New("this node was removed from its cluster: its data and its identity can be deleted")

// join gives the node the roster that it last kept, and the job that keeps it a member.
func (n *Node) join() {
	n.Meta.VetMetaNodes(n.Config)
	n.always(n.Meta.KeepVetting)
	n.rosterCache = &meta.RosterCache{Client: n.Meta, Dir: n.RosterCacheDir}
	discovery := &meta.Discovery{Client: n.Meta, Contacts: n.Config.Contacts}
	if err := n.rosterCache.Load(); err != nil {
		n.Logger.Warn("the kept roster cannot be read, so the node asks its peers", "cause", err)
	}
	n.Meta.GiveMetaAddresses(n.Mux, n.Config.Role)
	n.Meta.GiveAccess(n.Mux)
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		for {
			if err := n.checkMembership(); err != nil {
				return err
			}
			if !task.Sleep(ctx, n.Runtime, task.ToGrain(n.Runtime, time.Second)) {
				return nil
			}
			discovery.Discover(ctx)
			if err := n.rosterCache.Save(ctx); err != nil {
				n.Logger.Warn("the roster could not be kept with the node's identity", "cause", err)
			}
			if err := n.adoptVersion(); err != nil {
				n.Logger.Warn("the node's folders could not be marked with the cluster's version", "cause", err)
			}
		}
	})
}

// checkMembership says why the roster has no place for this node.
func (n *Node) checkMembership() error {
	// It would look for files in the wrong shards. Not every certificate states their number, so config.Load may not have noticed.
	if founded, own := n.Meta.Roster().Shards(), n.Config.Cluster.Shards; own != founded {
		return fmt.Errorf("node.json says %d shards, but the cluster has %d, which cannot change: put that back", own, founded)
	}
	if err := n.Speaks.Check(n.Meta.Roster().ClusterVersion); err != nil {
		return fmt.Errorf("%w: %s", err, runTheOthersRelease)
	}
	switch refusal := n.guard.Exclusion(); {
	case refusal == nil:
		return nil
	case refusal.Reason == rpc.Removed:
		return fmt.Errorf("%s, so %w", refusal.Message, ErrRemoved)
	default:
		return fmt.Errorf(`%s, so an old copy of %s issued this identity: delete it, and run "quarry node add" while the cluster answers`,
			refusal.Message, config.AuthorityFile)
	}
}

// Operator carries out changes of members through this node.
func (n *Node) Operator() members.Operator {
	return members.Operator{Inspector: inspect.Inspector{Checker: n.checker(), Unused: &inspect.UnusedSlabs{}}}
}
