package catalog

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func writeAsRows(results ...*Result) Results {
	var w resultWriter
	w.beginRows(len(results))
	for _, result := range results {
		w.addAsRow(result)
	}
	return w.take()
}

func TestNoFieldOfAResultIsLostInARow(t *testing.T) {
	parts := func(r *Result) []protoreflect.ProtoMessage { return []protoreflect.ProtoMessage{r, r.Info} }
	plain := func() *Result { return &Result{Info: &Info{File: 1}} }
	for part, message := range parts(plain()) {
		fields := message.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			f, other := fields.Get(i), plain()
			if m := parts(other)[part].ProtoReflect(); f.IsList() {
				list := m.Mutable(f).List()
				list.Append(otherValue(f, list.NewElement()))
			} else {
				m.Set(f, otherValue(f, m.NewField(f)))
			}
			want := []*Result{plain(), other, plain()}
			if got := writeAsRows(want...).Unpack(); !slices.EqualFunc(got, want, (*Result).EqualVT) {
				t.Errorf("with another %s, %v has become %v", f.FullName(), want, got)
			}
		}
	}
}

func drawResult(t *rapid.T) *Result {
	signed, unsigned := func() int64 { return rapid.Int64().Draw(t, "number") }, func() uint64 { return rapid.Uint64().Draw(t, "number") }
	result := &Result{Info: &Info{
		File: unsigned(), Version: unsigned(), ContentVersion: unsigned(), RewriteVersion: unsigned(), Size: signed(), Offset: signed(), ModifiedAt: signed(),
		ExpiresAt: signed(), Extents: signed(), LastNamedAt: signed(), Tier: entry.Tier(unsigned() % 2), SizedEtag: unsigned()%2 == 0,
	}}
	switch rapid.IntRange(0, 9).Draw(t, "kind") {
	case 0:
		return ended(Outcome_OUTCOME_FENCED)
	case 1:
		result.Outcome = Outcome_OUTCOME_CONDITION_FAILED
	case 2:
		result.Info.Tag = "tag"
	}
	return result
}

func TestEachSenderGetsItsOwnResultsOfAMergedEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var merged Results
		shares := rapid.SliceOfN(rapid.SliceOfN(rapid.Custom(drawResult), 0, 9), 0, 4).Draw(t, "shares")
		for _, share := range shares {
			merged = append(merged, writeAsRows(share...)...)
		}
		for _, want := range shares {
			var got Results
			if got, merged = merged.Cut(len(want)); got.Count() != len(want) || !slices.EqualFunc(got.Unpack(), want, (*Result).EqualVT) {
				t.Fatalf("%v has become %v", want, got.Unpack())
			}
		}
		if len(merged) > 0 {
			t.Fatalf("%v are left", merged)
		}
	})
}

func TestAppendsAreAnsweredInRowsOnlyFromTheirVersionOn(t *testing.T) {
	for version, want := range map[uint32]int{protocol.ResultRows - 1: 3, protocol.ResultRows: 1} {
		h := newHarness(time.Minute)
		h.shard.summary.ClusterVersion = version
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		batch, err := h.decoder.Decode(batchOf(anAppend("b/a", 1), anAppend("b/a", 2), anAppend("b/a", 3)).Encode(version))
		if err != nil {
			t.Fatal(err)
		}
		results := h.shard.Apply(h.store.NewBatch(), h.index+1, h.now, batch)
		if len(results) != want {
			t.Errorf("version %d answers with %v", version, results)
		}
		for i, result := range results.Unpack() {
			if result.GetInfo().GetOffset() != int64(i) || result.GetInfo().GetSize() != int64(i+1) {
				t.Errorf("version %d answers append %d with %v", version, i, result)
			}
		}
	}
}
