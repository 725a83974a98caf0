package files_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// readElsewhere reads through a new gateway, which has no primer cached.
func readElsewhere(c *rig.Cluster, gateway, name string) (content []byte) {
	c.AddGateway(gateway)
	done := false
	c.Processes[gateway].Go(func() {
		reader, err := c.OtherGateway(gateway).Files.Open(context.Background(), name, files.Whole)
		c.Must(err)
		defer reader.Close()
		var all bytes.Buffer
		_, err = reader.WriteTo(&all)
		c.Must(err)
		content, done = all.Bytes(), true
	})
	c.Until("the read", time.Minute, func() bool { return done })
	return content
}

func TestABusyKeysAppendsAreStagedPrimedAmongPlainOnes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/log"
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		want := c.LogRecord(2000)
		c.Must(c.Append(name, want))
		c.Prime()
		var noise []byte
		for range 200 {
			noise = binary.LittleEndian.AppendUint64(noise, c.Runtime.Random())
		}
		for _, record := range [][]byte{c.LogRecord(2000), c.LogRecord(50), noise, c.LogRecord(64 << 10), c.LogRecord(64<<10 + 1)} {
			c.Must(c.Append(name, record))
			want = append(want, record...)
		}
		for _, key := range []string{"a", "b", "c"} {
			record := c.LogRecord(1000)
			want = append(want, record...)
			for range 2 {
				_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, IdempotencyKey: key, Body: bytes.NewReader(record), Length: 1000})
				c.Must(err)
			}
		}
		var primed []bool
		for _, x := range c.Extents(name) {
			primed = append(primed, x.Chunk.Length < x.Length/3)
		}
		c.Check(slices.Equal(primed, []bool{false, true, false, false, true, false, true, true, true}), "the primed extents are %v", primed)

		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, 3000, []byte("other")))
		copy(want[3000:], "other")
		c.Check(bytes.Equal(c.Read(name), want) && bytes.Equal(readElsewhere(c, "gateway-2", name), want), "the staged file is wrong")
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the repack", time.Minute, func() bool { return c.Stat(name).Extents == 1 })
		c.Check(bytes.Equal(c.Read(name), want), "the repacked file is wrong")
	})
}

func TestIngestedRecordsGetZstdWhereTheyHaveNoPrimer(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/shipped"
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		by, err := c.Files.CurrentIngest(ctx, "default")
		c.Must(err)
		var want []byte
		for range 2 {
			batch := []files.Append{{Name: name, Ingest: by, Data: c.LogRecord(1000)}, {Name: name, Ingest: by, Data: c.LogRecord(5000)}, {Name: name, Ingest: by, Data: c.LogRecord(300_000)}}
			for i, result := range c.Files.AppendAll(ctx, batch) {
				c.Must(result.Err)
				want = append(want, batch[i].Data...)
			}
			c.Prime()
		}
		var forms []string
		for _, x := range c.Extents(name) {
			primer, err := c.Inspector.Chunks.PrimerOf(ctx, x)
			c.Must(err)
			forms = append(forms, map[[2]bool]string{{false, false}: "plain", {true, false}: "zstd", {true, true}: "primed"}[[2]bool{x.Chunk.Compression != nil, primer != nil}])
		}
		c.Check(slices.Equal(forms, []string{"plain", "zstd", "zstd", "primed", "primed", "zstd"}), "the extents are %v", forms)
		c.Check(bytes.Equal(readElsewhere(c, "gateway-2", name), want), "the file is wrong")
	})
}

func TestAHedgedWriteTakesItsPrimerToTheNewSlab(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		c.Prime()
		record := c.LogRecord(2000)
		c.Must(c.Append("default/first", record))
		c.Isolate(c.Stores("default/first")[0])
		c.Must(c.Append("default/hedged", record))
		c.Heal()
		first, hedged := c.Extents("default/first")[0].Chunk, c.Extents("default/hedged")[0].Chunk
		c.Check(hedged.Slab != first.Slab && hedged.Compression != nil, "the chunks are %v and %v", first, hedged)
		c.Check(bytes.Equal(readElsewhere(c, "gateway-2", "default/hedged"), record), "the file is wrong")
	})
}

func TestAWriteThatOutrunsItsHedgeNamesItsOwnSlabsPrimer(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		c.Prime()
		c.Must(c.Append("default/before", c.LogRecord(50)))
		slabs := map[uint64]bool{}
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if request, ok := message.(*store.AppendRequest); ok {
				slabs[request.Id.Slab] = true
				c.Sleep(400 * time.Millisecond)
			}
			return nil
		}
		record := c.LogRecord(2000)
		c.Must(c.Append("default/slow", record))
		chunk := c.Extents("default/slow")[0].Chunk
		c.Check(len(slabs) > 1 && chunk.Slab == c.Extents("default/before")[0].Chunk.Slab && chunk.Compression != nil, "of %v, the chunk is %v", slabs, chunk)
		c.Check(bytes.Equal(readElsewhere(c, "gateway-2", "default/slow"), record), "the file is wrong")
	})
}

func TestAReadOfRecordsWithAPrimerEachFetchesAtMostFourTimesItsLength(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name, rounds = "default/log", 8
		c.Must(c.Repacker.Pause(context.Background()))
		var want []byte
		for round := range rounds {
			c.Prime()
			record := c.LogRecord(130 + 60*round)
			c.Must(c.Append(name, record))
			want = append(want, record...)
			c.Sleep(11 * time.Second)
		}
		fetched := int64(0)
		c.Overhear = func(from string, request, _ rpc.Message) {
			if read, ok := request.(*store.ReadRequest); ok && from == "gateway-2" {
				for _, length := range read.Lengths {
					fetched += length
				}
			}
		}
		c.Check(bytes.Equal(readElsewhere(c, "gateway-2", name), want), "the file is wrong")
		c.Check(c.Extents(name)[rounds-1].Chunk.Compression != nil && fetched > 0 && fetched <= 4*int64(len(want)), "%d bytes were fetched for %d", fetched, len(want))
	})
}
