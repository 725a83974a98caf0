package node

import (
	"context"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

// newWriter assembles a node that writes and reads chunks under leases.
func newWriter(w World) (*Node, *lease.Session, *chunks.Client) {
	n := newNode(w)
	session := lease.NewSession(w.Runtime, n.Meta, w.Config.ID)
	n.always(session.Run)
	data := chunks.NewClient(w.Runtime, n.Meta, session, n.stores(), w.Logger)
	n.gone = data.Gone
	n.reporters = append(n.reporters, func(report *inspect.Report) { report.GoneSlabs = data.Gone() })
	return n, session, data
}

// NewRepacker assembles a repacker.
func NewRepacker(w World) *Node {
	n, session, data := newWriter(w)
	repacker := repack.New(w.Runtime, n.Meta, session, data, repack.Memory{Rounds: w.Memory.Of(budget.Rounds), Windows: w.Memory.Of(budget.Windows)}, w.Logger)
	n.always(func(ctx context.Context) { repacker.Run(ctx, w.Config.Name) })
	return n
}

// Gateway is a node, with the services that its API handlers call.
type Gateway struct {
	*Node
	Keys      *keyring.Ring
	Files     *files.Service
	Searches  *search.Service
	Buckets   *buckets.Service
	Repacker  *repack.Repacker
	Inspector inspect.Inspector
}

// NewGateway assembles a gateway, which keeps only temporary files in scratch.
func NewGateway(w World, scratch disk.Dir) (*Gateway, error) {
	n, session, data := newWriter(w)
	n.reporters = append(n.reporters, func(report *inspect.Report) {
		space, err := scratch.Space()
		report.ScratchFull = err == nil && space.FreeBytes < chunks.MaxLength
	})
	n.collectors = append(n.collectors, hedgingMetrics(data))
	service, err := files.NewService(w.Runtime, n.Meta, session, data, scratch, w.Memory)
	keys := keyring.New(w.Runtime, n.Meta, w.Config.Secrets)
	keys.Gateway = w.Config.Name
	meta.ServeKeySync(n.Mux, keys.Sync)
	data.ServeReach(n.Mux, w.Config.ID, service.ProbeShards)
	n.always(func(ctx context.Context) { n.Meta.SeekEndedKeys(ctx, keys.HearOfEnded) })
	inspector := inspect.Inspector{Checker: n.checker(), Chunks: data, Unused: &inspect.UnusedSlabs{}}
	half := w.Memory.Of(budget.RequestedRepacks) / 2
	repacker := repack.New(w.Runtime, n.Meta, session, data, repack.Memory{Rounds: half, Windows: half}, w.Logger)
	n.always(func(ctx context.Context) { repacker.RunRescues(ctx, w.Config.Name) })
	searches := search.NewService(w.Runtime, service, w.Memory)
	searches.Cooperate(w.Config.Name, n.Mux, n.Network, n.Meta.Roster)
	return &Gateway{n, keys, service, searches, buckets.NewService(w.Runtime, n.Meta, service), repacker, inspector}, err
}
