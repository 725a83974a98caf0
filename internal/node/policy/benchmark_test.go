package policy_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/node/policy"
	"fernhill.example/quarry/internal/storage/store"
)

// BenchmarkAppends measures the checks that a batch of appends goes through.
func BenchmarkAppends(b *testing.B) {
	const appends = 32
	change := &catalog.Change{
		Target: &catalog.Target{Name: "logs/service/2027-01-05.log", Roster: 20}, Key: make([]byte, catalog.KeyBytes),
		Fingerprint: 1 << 60, Writer: entry.NewHolder(secondGateway.ID, 1<<60),
		Chunks: []*catalog.NewChunk{{Chunk: &entry.Chunk{Slab: 1 << 30, Offset: 1 << 20, Length: 1000, Checksum: 1, Staged: true}, Serial: 9, End: 1 << 21}},
	}
	proposed := proposal(slices.Repeat([]*catalog.Command{{Kind: &catalog.Command_Change{Change: change}}}, appends)...)
	self := config.Node{Cluster: config.Cluster{Shards: 1}}
	guard := policy.NewGuard(task.System(), self, slog.New(slog.DiscardHandler))
	guard.Members = meta.NewClient(task.System(), nil, self.Cluster)
	ctx := rpc.WithCaller(context.Background(), rpc.Caller{Identity: secondGateway, Speaks: protocol.Spoken()})
	guarded := func(route string, request rpc.Message) func() error {
		serve := guard.Protect(rpc.Mux{route: func(context.Context, []byte) (rpc.Message, error) { return nil, nil }})[route]
		encoded := rpc.Marshal(request)
		return func() error {
			_, err := serve(ctx, encoded)
			return err
		}
	}
	schema := protocol.SchemaOf(&catalog.Batch{})
	for name, work := range map[string]func() error{
		"store":                guarded("store.Append", &store.AppendRequest{Id: &store.CopyID{Slab: 1 << 30}, Frames: make([]byte, appends<<10)}),
		"leader":               guarded("meta.propose", proposed),
		"replica":              func() error { return schema.Check(proposed.Command) },
		"decoding, to compare": func() error { return new(catalog.Batch).UnmarshalVT(proposed.Command) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := work(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/appends, "ns/append")
		})
	}
}
