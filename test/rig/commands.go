package rig

import (
	"slices"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Proposes reports whether a message brings a shard a command of some kind.
func Proposes(message rpc.Message, isWanted func(*catalog.Command) bool) bool {
	switch m := message.(type) {
	case *meta.ProposeAllRequest:
		return slices.ContainsFunc(m.Proposals, func(p *meta.ProposeRequest) bool { return Proposes(p, isWanted) })
	case *meta.ProposeRequest:
		var batch catalog.Batch
		return m.Group != roster.RootGroup && batch.Decode(m.Command) == nil && slices.ContainsFunc(batch.Commands, isWanted)
	}
	return false
}
