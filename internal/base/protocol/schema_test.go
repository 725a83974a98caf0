package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
)

var batchSchema = protocol.SchemaOf(&catalog.Batch{})

func anAppend(alter func(*catalog.Change)) []byte {
	change := &catalog.Change{
		Target: &catalog.Target{Name: "logs/\xff", Roster: 7}, Key: make([]byte, catalog.KeyBytes), Fingerprint: 1, Offset: -1,
		Chunks: []*catalog.NewChunk{{Chunk: &entry.Chunk{Slab: 1, Checksum: 2, Compression: &entry.Compression{PlainEnds: []uint32{1, 300}}}}},
	}
	alter(change)
	return rpc.Marshal(&catalog.Batch{Commands: []*catalog.Command{{Kind: &catalog.Command_Change{Change: change}}}})
}

func nested(body []byte, numbers ...protowire.Number) []byte {
	for _, number := range slices.Backward(numbers) {
		body = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
	}
	return body
}

func varint(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

var sound = anAppend(func(*catalog.Change) {})

func TestCheckNamesWhatItDoesNotUnderstand(t *testing.T) {
	for want, encoded := range map[string][]byte{
		"Command has an unknown field 999":       nested(varint(999, 1), 1),
		"Chunk has an unknown field 99":          nested(varint(99, 1), 1, 1, 8, 1),
		"Change.verb has an unknown value 99":    anAppend(func(c *catalog.Change) { c.Verb = 99 }),
		"Chunk.code has an unknown value -1":     anAppend(func(c *catalog.Change) { c.Chunks[0].Chunk.Code = -1 }),
		"verb has an unknown value 4294967297":   nested(varint(1, 1<<32+1), 1, 1),
		"Command.change has another type":        nested(varint(1, 1), 1),
		"Change.writer occurs twice":             nested(slices.Concat(varint(7, 1), varint(7, 2)), 1, 1),
		"Command.replay occurs twice, or beside": nested(slices.Concat(nested(nil, 1), nested(nil, 2)), 1),
		"Batch is malformed":                     sound[:len(sound)-1],
		"Compression.plain_ends is malformed":    nested([]byte{0x80}, 1, 1, 8, 1, 7, 1),
	} {
		if err := batchSchema.Check(encoded); !errors.Is(err, protocol.ErrNotUnderstood) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCheckPassesWhatItKnowsWithoutAllocating(t *testing.T) {
	merged := slices.Concat(sound, sound)
	if count := testing.AllocsPerRun(10, func() {
		if err := batchSchema.Check(merged); err != nil {
			t.Fatal(err)
		}
	}); count > 0 {
		t.Errorf("%v allocations", count)
	}
}

// A replica has no way out if it cannot decode a command that the leader has checked.
func FuzzWhatPassesCanBeDecoded(f *testing.F) {
	f.Add(sound)
	f.Add(nested(slices.Concat(varint(4, 1), nested([]byte{1, 2}, 4)), 1, 18, 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if batchSchema.Check(encoded) == nil {
			if err := new(catalog.Batch).UnmarshalVT(encoded); err != nil {
				t.Fatal(err)
			}
		}
	})
}
