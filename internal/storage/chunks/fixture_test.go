package chunks_test

import (
	"context"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// writer is a client that nothing but the test uses. It has no heartbeat, so it
// hears of no change to the roster unless it asks.
type writer struct {
	*rig.Cluster
	*chunks.Client
}

func newWriter(c *rig.Cluster) writer {
	ctx, metadata := context.Background(), meta.NewClient(c.Runtime, c.Network, c.Config.Cluster)
	session := lease.NewSession(c.Runtime, metadata, c.Config.ID)
	c.Runtime.Go(func() { session.Run(ctx) })
	c.Must(metadata.EachShard(func(shard uint32) error { return session.Ensure(ctx, shard) }))
	return writer{c, chunks.NewClient(c.Runtime, metadata, session, c.Inspector.Stores, slog.New(slog.DiscardHandler))}
}

func (w writer) newSlabWriter(home uint32) *chunks.SlabWriter {
	return w.NewSlabWriter(catalog.SlabKind_SLAB_KIND_UPLOAD, home)
}

// write returns a new chunk, and the simulated time that it took.
func (w writer) write(slabWriter *chunks.SlabWriter, payload []byte) (chunks.Written, time.Duration) {
	began := w.Runtime.Elapsed()
	written, err := slabWriter.Write(context.Background(), [][]byte{payload})
	w.Must(err)
	return written[0], w.Runtime.Elapsed() - began
}

func (w writer) storesOf(chunk chunks.Written) (stores []string) {
	records, err := w.Meta.Slabs(context.Background(), []uint64{chunk.Chunk.Slab})
	w.Must(err)
	for _, held := range records.Found[chunk.Chunk.Slab].Copies {
		stores = append(stores, held.Store)
	}
	return stores
}

// onResults shows see the result of each command that the gateway's process sends from now on.
func onResults(c *rig.Cluster, see func(*catalog.Result)) {
	c.Overhear = func(from string, _, response rpc.Message) {
		if answer, ok := response.(*meta.Response); ok && from == c.Config.Name {
			for _, result := range answer.Results {
				see(result)
			}
		}
	}
}
