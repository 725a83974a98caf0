package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func anAppend(name string, key byte) *Change {
	return &Change{
		Target: &Target{Name: name}, Key: slices.Repeat([]byte{key}, KeyBytes), Timing: &Timing{}, Writer: 1,
		Chunks: []*NewChunk{{Chunk: &entry.Chunk{Slab: 1, Length: 1, Staged: true}}},
	}
}

func batchOf(changes ...*Change) *Batch {
	b := &Batch{}
	for _, c := range changes {
		b.Commands = append(b.Commands, &Command{Kind: &Command_Change{c}})
	}
	return b
}

// otherValue returns a value of a field that anAppend does not have there.
func otherValue(f protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch zero := empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(f.Name() != "staged")
	case string:
		return protoreflect.ValueOf("other")
	case []byte:
		return protoreflect.ValueOf([]byte("some other bytes"))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(zero + 1)
	case int64:
		return protoreflect.ValueOf(zero - 7)
	case uint64:
		return protoreflect.ValueOf(zero - 7)
	case uint32:
		return protoreflect.ValueOf(zero - 7)
	}
	return empty
}

// A field that is added later must either go into the rows, or end them.
func TestNoFieldOfAnAppendIsLostInARow(t *testing.T) {
	parts := func(c *Change) []protoreflect.ProtoMessage {
		return []protoreflect.ProtoMessage{c, c.Target, c.Timing, c.Chunks[0], c.Chunks[0].Chunk}
	}
	for part, message := range parts(anAppend("", 0)) {
		fields := message.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			f, other := fields.Get(i), anAppend("b/f", 1)
			if m := parts(other)[part].ProtoReflect(); f.IsList() {
				list := m.Mutable(f).List()
				list.Append(otherValue(f, list.NewElement()))
			} else {
				m.Set(f, otherValue(f, m.NewField(f)))
			}
			checkJoin(t, &Decoder{}, batchOf(anAppend("b/f", 1)), batchOf(other), batchOf(anAppend("b/f", 1)))
			want, got := batchOf(anAppend("b/f", 1), other, anAppend("b/f", 1)), &Batch{}
			for version := uint32(protocol.Oldest); version <= protocol.Version; version, got = version+1, (&Batch{}) {
				if err := got.Decode(want.Encode(version)); err != nil || !got.EqualVT(want) || CountResults(want.Encode(version)) != 3 {
					t.Errorf("with another %s, %v has become %v in version %d: %v", f.FullName(), want, got, version, err)
				}
			}
		}
	}
}

func drawAppend(t *rapid.T) *Change {
	small := func(most int) int { return rapid.IntRange(0, most).Draw(t, "number") }
	c := anAppend([]string{"b/a", "b/ab", "b/b", "b/" + strings.Repeat("n", 2*mostStayingBytes)}[small(3)], byte(small(20)))
	c.Fingerprint, c.Attempt, c.BeganAt, c.Timing.Began = uint64(small(1)), uint64(small(2)), rapid.Int64().Draw(t, "began"), int64(small(5))
	chunk := c.Chunks[0].Chunk
	chunk.Length, chunk.Offset, chunk.Checksum, chunk.Macs = int64(small(9)), int64(small(99)), uint32(small(9)), slices.Repeat([]byte{c.Key[0]}, small(3))
	switch length := uint32(chunk.Length); small(9) {
	case 0, 1, 2, 3:
		chunk.Compression = &entry.Compression{PlainEnds: []uint32{length + uint32(small(300))}, StoredEnds: []uint32{length}}
	case 4:
		chunk.Compression = &entry.Compression{PlainEnds: []uint32{5, 20}, StoredEnds: []uint32{1, length}}
	case 5: // Mostly malformed.
		chunk.Compression = &entry.Compression{PlainEnds: []uint32{uint32(small(9))}, StoredEnds: []uint32{uint32(small(9))}}
	}
	switch small(9) {
	case 0:
		c.Conditions = &Conditions{Size: new(int64(small(3)))}
		c.Terms, c.OtherFingerprints = uint64(small(2)), rapid.SliceOfN(rapid.Uint64Range(0, 2), 0, 3).Draw(t, "others")
	case 1:
		c.Deadline = 1
	case 2, 3, 4:
		c.Expiry = &entry.Expiry{Ttl: int64(time.Hour), Anchor: entry.Anchor_ANCHOR_MODIFIED}
	}
	return c
}

func TestRowsDoWhatTheirChangesWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := drawLimits(t)
		packed, plain := newHarness(time.Minute).withLimits(limits), newHarness(time.Minute).withLimits(limits)
		for _, h := range []*harness{packed, plain} {
			h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		}
		for range 4 {
			batch, keys := batchOf(rapid.SliceOfN(rapid.Custom(drawAppend), 0, 12).Draw(t, "appends")...), plain.store.NewBatch()
			got := packed.apply(batch.Commands...)
			want := plain.shard.Apply(keys, packed.index, packed.now, batch)
			plain.shard.Flush(keys)
			if keys.Commit(); !slices.EqualFunc(got, want, (*Result).EqualVT) || !maps.Equal(recordsOf(packed.store), recordsOf(plain.store)) {
				t.Fatalf("the rows end with %v, and the changes with %v, or their records differ", got, want)
			}
		}
	})
}

func TestEachRowThatIsCutOffIsRefused(t *testing.T) {
	cutOffRows(t, protocol.ShortRows-1)
	cutOffRows(t, protocol.ShortRows)
}

func cutOffRows(t *testing.T, version uint32) {
	t.Helper()
	var sent Batch
	if err := sent.UnmarshalVT(batchOf(anAppend("b/a", 1), anAppend("b/b", 2), anAppend("b/c", 3)).Encode(version)); err != nil {
		t.Fatal(err)
	}
	whole := sent.Commands[0].GetAppends()
	cases := map[*Appends]int{{Keys: whole.Keys, Rows: whole.Rows}: 0, {First: &Change{}, Keys: whole.Keys, Rows: whole.Rows}: 0}
	for length := range whole.Rows {
		cut := whole.CloneVT()
		cut.Rows, cases[cut] = cut.Rows[:length], 1+length/(len(whole.Rows)/2)
	}
	for appends, sound := range cases {
		h := newHarness(time.Minute)
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		var got []Outcome
		for _, result := range h.apply(&Command{Kind: &Command_Appends{appends}}) {
			got = append(got, result.Outcome)
		}
		if want := append(make([]Outcome, sound), slices.Repeat([]Outcome{Outcome_OUTCOME_MALFORMED}, 3-sound)...); !slices.Equal(got, want) {
			t.Errorf("%v ends with %v, want %v", appends, got, want)
		}
	}
}

func TestAlikeAppendsShareOneCommand(t *testing.T) {
	var changes []*Change
	for i := range 100 {
		changes = append(changes, anAppend(fmt.Sprint("bucket/logs/", i), byte(i)))
	}
	var sent Batch
	if err := sent.UnmarshalVT(batchOf(changes...).Encode(protocol.Version)); err != nil || len(sent.Commands) != 1 {
		t.Errorf("they are %d commands: %v", len(sent.Commands), err)
	}
}

func TestRowsOfEachVersionDecodeToTheirChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, got := batchOf(rapid.SliceOfN(rapid.Custom(drawAppend), 0, 12).Draw(t, "appends")...), &Batch{}
		for _, command := range want.Commands {
			numbers := command.GetChange().rowNumbers()
			*numbers[rapid.IntRange(0, len(numbers)-1).Draw(t, "place")] = rapid.Int64().Draw(t, "any")
			command.GetChange().Attempt = rapid.Uint64().Draw(t, "attempt")
		}
		if err := got.Decode(want.Encode(rapid.Uint32Range(protocol.Oldest, protocol.Version).Draw(t, "version"))); err != nil || !got.EqualVT(want) {
			t.Fatalf("%v has become %v: %v", want, got, err)
		}
	})
}

func TestCompressedAndPlainAppendsShareACommand(t *testing.T) {
	compressed := anAppend("b/b", 2)
	compressed.Chunks[0].Chunk.Compression = &entry.Compression{PlainEnds: []uint32{9}, StoredEnds: []uint32{1}}
	var sent Batch
	if err := sent.UnmarshalVT(batchOf(anAppend("b/a", 1), compressed, anAppend("b/c", 3)).Encode(protocol.Oldest)); err != nil || len(sent.Commands) != 1 {
		t.Errorf("they are %d commands: %v", len(sent.Commands), err)
	}
}

func TestAppendsWithOtherWishesShareACommandOnlyInShortRows(t *testing.T) {
	conditional, expiring := anAppend("b/b", 2), anAppend("b/c", 3)
	conditional.Conditions, conditional.Terms = &Conditions{Size: new(int64(7))}, 1
	expiring.Expiry, expiring.OtherFingerprints = &entry.Expiry{Ttl: int64(time.Hour)}, []uint64{1}
	for version, want := range map[uint32]int{protocol.ShortRows - 1: 3, protocol.ShortRows: 1} {
		var sent Batch
		if err := sent.UnmarshalVT(batchOf(anAppend("b/a", 1), conditional, expiring).Encode(version)); err != nil || len(sent.Commands) != want {
			t.Errorf("in version %d they are %d commands: %v", version, len(sent.Commands), err)
		}
	}
}

// Whatever a gateway sends as rows, each key gets one change or none, and the changes survive another encoding.
func FuzzShortRows(f *testing.F) {
	const keys = 3
	other := anAppend("b/b", 2)
	other.Timing.Began, other.OtherFingerprints, other.Chunks[0].Chunk.Macs = 99, []uint64{1}, []byte("macs")
	f.Add(appendShortRow(appendShortRow(nil, anAppend("b/a", 1), other, newWishes), other, anAppend("b/c", 3), 0))
	f.Add(slices.Repeat([]byte{0xff, 0x7f, 1}, 30))
	f.Fuzz(func(t *testing.T, rows []byte) {
		sent := &Appends{First: anAppend("b/a", 1), Keys: make([]byte, keys*KeyBytes), Rows: rows, Short: true, Wishes: []*Wishes{{Terms: 1}}}
		count, want, got := 0, &Batch{}, &Batch{}
		for change := range sent.changes() {
			if count++; change != nil {
				want.Commands = append(want.Commands, batchOf(change.CloneVT()).Commands...)
			}
		}
		if err := got.Decode(want.Encode(protocol.ShortRows)); err != nil || count != 1+keys || !got.EqualVT(want) {
			t.Errorf("of %d changes, %v have become %v: %v", count, want, got, err)
		}
	})
}
