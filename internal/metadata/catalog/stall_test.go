package catalog

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// shape is how a long file came to be.
type shape struct {
	name          string
	kind          SlabKind
	pieceBytes    int64
	piecesPerSlab int
}

// longFile returns a shard on Pebble, just restarted, with an upload of so many extents.
func longFile(b *testing.B, of shape, pieces int) (*harness, *Target, *Assembly) {
	store, err := kv.OpenPebble(b.TempDir(), func([]byte) []byte { return nil }, budget.NoLimit, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = store.Close() })
	h, target, assembly := newHarness(time.Minute), &Target{Name: entry.UploadName("f", "1")}, &Assembly{}
	h.store = store
	h.restart()
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	h.change(&Change{Target: target, Expiry: &entry.Expiry{Ttl: int64(time.Hour), Anchor: entry.Anchor_ANCHOR_MODIFIED}})
	slab := &Slab{Kind: of.kind}
	for number := int64(MaxParts); number > 0; number-- {
		part := &Change{Verb: Verb_VERB_PUT_PART, Target: target, Offset: number, Writer: 1}
		for range pieces / MaxParts {
			if h.slabEnds[slab.Id] == of.pieceBytes*int64(of.piecesPerSlab) {
				slab.Id++
			}
			part.Chunks = append(part.Chunks, h.chunk(slab, of.pieceBytes))
		}
		h.change(part)
		assembly.Parts = append(assembly.Parts, &ChosenPart{Number: MaxParts + 1 - number})
	}
	store.Flush()
	h.restart()
	return h, target, assembly
}

// BenchmarkLongestCommit tells how long one request to a long file keeps its shard from
// all others. Run it with -benchtime 1x.
func BenchmarkLongestCommit(b *testing.B) {
	for _, of := range []shape{{"log", SlabKind_SLAB_KIND_STAGING, 100, 1000}, {"upload", SlabKind_SLAB_KIND_UPLOAD, 8 << 20, 16}} {
		for _, request := range []string{"keep1000", "halve", "expiry", "complete"} {
			for _, pieces := range []int{10_000, 100_000, 1_000_000} {
				b.Run(fmt.Sprintf("%s/%s/%d", of.name, request, pieces), func(b *testing.B) {
					h, target, assembly := longFile(b, of, pieces)
					h.longestCommit = 0
					var result *Result
					switch request {
					case "keep1000":
						result = h.change(&Change{Verb: Verb_VERB_TRUNCATE, Target: target, Offset: 1000 * of.pieceBytes})
					case "halve":
						result = h.change(&Change{Verb: Verb_VERB_TRUNCATE, Target: target, Offset: int64(pieces) * of.pieceBytes / 2})
					case "expiry":
						result = h.change(&Change{Verb: Verb_VERB_SET_EXPIRY, Target: target})
					case "complete":
						rename := &Change{Verb: Verb_VERB_RENAME, Key: h.key(""), Target: target, Destination: "f"}
						result = h.finishEdit(h.transact(h.do(&Command_Change{rename}).Transaction, assembly))
					}
					if result.Outcome != Outcome_OUTCOME_DONE {
						b.Fatal(result)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(h.longestCommit.Seconds()*1000, "ms")
				})
			}
		}
	}
}
