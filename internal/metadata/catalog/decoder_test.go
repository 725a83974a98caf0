package catalog

import (
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

func drawEncodableCommand(t *rapid.T) *Command {
	small := func() int64 { return rapid.Int64Range(0, 2).Draw(t, "number") }
	switch rapid.IntRange(0, 5).Draw(t, "kind") {
	case 0:
		return &Command{}
	case 1:
		return &Command{Kind: &Command_ReleaseHold{uint64(small())}}
	}
	c := &Change{
		Verb: Verb(small()), Target: &Target{Name: "ab"[:small()], Roster: uint64(small())}, Key: make([]byte, small()),
		Offset: small(), OtherFingerprints: make([]uint64, small()),
	}
	if small() == 0 {
		c.Target.Pointer, c.Expiry, c.Fields = &Pointer{File: 1}, &entry.Expiry{Ttl: small()}, []*entry.Field{{Name: "ab"[:small()]}}
	}
	for range small() * small() {
		chunk := &NewChunk{Chunk: &entry.Chunk{Slab: uint64(small()), Length: small()}, End: small(), ExcludedShards: make([]uint32, small())}
		if c.Chunks = append(c.Chunks, chunk); small() == 0 {
			chunk.Chunk.Compression = &entry.Compression{PlainEnds: make([]uint32, small())}
		}
	}
	return &Command{Kind: &Command_Change{c}}
}

// Nothing of one log entry shows in the next, and what Apply may keep of it stays as it was.
func TestTheDecoderReusesMemoryWithoutATrace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var decoder Decoder
		var kept, copies []*Change
		for range 10 {
			want := &Batch{Commands: rapid.SliceOfN(rapid.Custom(drawEncodableCommand), 0, 5).Draw(t, "commands")}
			got, err := decoder.Decode(appendEncoded(nil, want))
			if err != nil || !got.EqualVT(want) {
				t.Fatalf("decoded %v (%v), want %v", got, err, want)
			}
			for _, command := range got.Commands {
				c := command.GetChange()
				if c != nil && c.Verb == Verb_VERB_APPEND {
					c = &Change{Expiry: c.Expiry, Fields: c.Fields, Attributes: c.Attributes}
				}
				kept, copies = append(kept, c), append(copies, c.CloneVT())
			}
		}
		for i, c := range kept {
			if !c.EqualVT(copies[i]) {
				t.Fatalf("%v has become %v", copies[i], c)
			}
		}
	})
}
