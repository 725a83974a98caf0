// Package upgrade raises the cluster's version, once every node runs a program that speaks the new one.
// The root group decides, and each shard then follows through its own log.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

const adoptionPause = time.Second

// Finish moves the cluster to the newest version that any node speaks. It may be repeated.
// The error is a [roster.ErrRefused] while a node is older, or does not answer.
func Finish(ctx context.Context, in inspect.Inspector) error {
	current, err := in.Meta.RefreshRoster(ctx)
	if err != nil {
		return err
	}
	// The roster takes some seconds to say that a node is down, and the node may be on its way back to the old program.
	answering, version := current.CloneVT(), uint32(0)
	for i, report := range in.Reports(ctx, current.Nodes) {
		node := answering.Nodes[i]
		version = max(version, cmp.Or(report.GetNewestVersion(), node.NewestVersion))
		node.NewestVersion = report.GetNewestVersion()
	}
	if current.Allows(version) {
		return nil
	}
	if err := answering.CheckRaise(version); err != nil {
		return err
	}
	current, err = in.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_RaiseVersion{RaiseVersion: version}})
	if err != nil || current.Allows(version) {
		return err
	}
	return cmp.Or(current.CheckRaise(version), errors.New("the roster changed meanwhile: try again"))
}

// KeepShardsAtVersion has the shards that a meta node leads adopt the cluster's version, until ctx ends.
func KeepShardsAtVersion(ctx context.Context, rt task.Runtime, client *meta.Client, local meta.Local) {
	task.Every(ctx, rt, adoptionPause, func() {
		version := client.Roster().ClusterVersion
		if (&catalog.Summary{}).Allows(version) {
			return
		}
		_ = client.EachShard(func(shard uint32) (err error) { // The next round is the retry.
			if answer, leading := local.Peek(shard, catalog.SummaryQuery()); leading && !answer.Summary.Allows(version) {
				_, err = client.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_AdoptVersion{AdoptVersion: version}})
			}
			return err
		})
	})
}
