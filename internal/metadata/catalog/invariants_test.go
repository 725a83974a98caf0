package catalog

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

// For any history, expiry and granularity: no hold ends before a file that needs
// it, and every sum that the shard keeps agrees with the extents.
func TestHoldsCoverTheirFiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(time.Duration(rapid.Int64Range(1, int64(48*time.Hour)).Draw(t, "granularity"))).withLimits(drawLimits(t))
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		var slabs []*Slab
		for serial := range uint64(6) {
			slabs = append(slabs, h.do(&Command_CreateSlab{&Slab{Writer: 1, Serial: serial, Kind: SlabKind(serial % 3)}}).Slab)
		}
		names, spans := rapid.SampledFrom([]string{"a", "b", "c"}), rapid.Int64Range(1, int64(100*time.Hour))
		var copied []*Swap
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				span := spans.Draw(t, "ttl")
				c := &Change{
					Verb: Verb(rapid.Int32Range(0, int32(Verb_VERB_RENAME)).Draw(t, "verb")), Writer: 1,
					Target: &Target{Name: names.Draw(t, "name")}, Destination: names.Draw(t, "to"), Offset: rapid.Int64Range(0, 300).Draw(t, "offset"),
					Expiry: rapid.SampledFrom([]*entry.Expiry{
						nil, {Ttl: span}, {Ttl: span, Anchor: entry.Anchor_ANCHOR_MODIFIED}, {At: h.now.UnixNano() + span},
					}).Draw(t, "expiry"),
				}
				for range rapid.IntRange(0, 128).Draw(t, "chunks") {
					if c.Verb <= Verb_VERB_OVERWRITE {
						c.Chunks = append(c.Chunks, h.chunk(rapid.SampledFrom(slabs).Draw(t, "slab"), 7))
					}
				}
				if result := h.commitLate(t, c); rapid.Bool().Draw(t, "finished") {
					h.finishEdit(result)
				}
			},
			"copy": func(t *rapid.T) {
				if e, extents := h.file(names.Draw(t, "name")); len(extents) > 0 {
					copied = append(copied, h.prepare(e, extents[rapid.IntRange(0, len(extents)-1).Draw(t, "first"):], slabs[5]))
					if chunk := copied[len(copied)-1].Chunks[0].Chunk; chunk.Length > 6 && rapid.Bool().Draw(t, "compressed") {
						plain := uint32(chunk.Length)
						chunk.Length, chunk.Compression = 5, &entry.Compression{PlainEnds: []uint32{3, plain}, StoredEnds: []uint32{3, 5}}
					}
				}
			},
			"swap": func(*rapid.T) {
				if len(copied) > 0 {
					h.do(&Command_Swap{copied[0]})
					copied = copied[1:]
				}
			},
			"trash": func(t *rapid.T) { h.setTrash(names.Draw(t, "bucket"), time.Duration(spans.Draw(t, "kept"))) },
			"leave the trash": func(t *rapid.T) {
				verb := rapid.SampledFrom([]Verb{Verb_VERB_RENAME, Verb_VERB_DELETE}).Draw(t, "verb")
				h.takeFromTrash(verb, names.Draw(t, "name"), rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "to"))
			},
			"wait":    func(t *rapid.T) { h.now = h.now.Add(time.Duration(spans.Draw(t, "pause"))) },
			"sweep":   func(*rapid.T) { h.do(&Command_Sweep{&Sweep{}}) },
			"restart": func(*rapid.T) { h.restart() },
			"":        func(t *rapid.T) { checkInvariants(t, h.view(), slabs) },
		})
	})
}

func checkInvariants(t rapid.TB, v *View, slabs []*Slab) {
	live, saved, want := map[uint64]int64{}, map[uint64]int64{}, Summary{}
	count := func(extents []*entry.Extent) bool {
		for _, x := range extents {
			live[x.Chunk.Slab] += x.Length
			saved[x.Chunk.Slab] += x.SavedBytes()
			want.SavedBytes += x.SavedBytes()
		}
		return true
	}
	v.r.Scan(pageSpace.key(), pageSpace.end(), func(key, value []byte) bool { return count(decode[ExtentPage](key, value).Extents) })
	v.r.Scan(entrySpace.key(), entrySpace.end(), func(key, value []byte) bool { return count(v.pages.lastPage(decode[entry.Entry](key, value))) })
	for _, slab := range slabs {
		if got := v.holds.get(slab.Id).GetLiveBytes(); got != live[slab.Id] {
			t.Fatalf("slab %x is held for %d bytes, and has %d", slab.Id, got, live[slab.Id])
		}
		want.GarbageBytes += v.holds.get(slab.Id).GetWrittenBytes() - live[slab.Id] + saved[slab.Id]
		if got := v.holds.get(slab.Id).GetSavedBytes(); got != saved[slab.Id] {
			t.Fatalf("slab %x is said to save %d bytes, and saves %d", slab.Id, got, saved[slab.Id])
		}
	}
	v.r.Scan(entrySpace.key(), entrySpace.end(), func(key, value []byte) bool {
		e := decode[entry.Entry](key, value)
		want.Files, want.LogicalBytes = want.Files+1, want.LogicalBytes+e.Size
		extents, end := v.extentsIn(e, 0, entry.MaxSize), int64(0)
		for _, x := range extents {
			if until := v.holds.get(x.Chunk.Slab).Until; until < heldUntil(e) || e.Horizon < e.ExpiresAt() {
				t.Fatalf("expiry %d, horizon %d, hold until %d", e.ExpiresAt(), e.Horizon, until)
			}
			if x.Offset < end || x.End() > e.Size && !awaitsClearing(v, e, x) {
				t.Fatalf("extent %v overlaps another, or the end", x)
			}
			end = x.End()
		}
		checkEdit(t, v, e)
		staged := slices.ContainsFunc(extents, func(x *entry.Extent) bool { return x.Chunk.Staged })
		if int(e.Extents) != len(extents) || staged != (e.Progress.StagedExtents > 0) || staged && e.Progress.Due == 0 {
			t.Fatalf("entry %v does not fit its %d extents", e, len(extents))
		}
		return true
	})
	checkTrash(t, v)
	checkOwners(t, v)
	queued := len(firstKeys(v.r, v.repacks.start(), repackQueue.end(), MaxPage))
	if hidden := firstKeys(v.r, repackQueue.key(), v.repacks.start(), 1); len(hidden) > 0 {
		t.Fatalf("no repacker will ever see %x", hidden[0])
	}
	if got := v.summary; got.Files != want.Files || got.LogicalBytes != want.LogicalBytes || got.GarbageBytes != want.GarbageBytes ||
		got.SavedBytes != want.SavedBytes || int(got.BacklogFiles) != queued {
		t.Fatalf("summary %v, want %v with %d queued", got, &want, queued)
	}
}

// awaitsClearing reports whether a pending edit has yet to remove the whole of an extent.
func awaitsClearing(v *View, e *entry.Entry, x *entry.Extent) bool {
	edit := load[Edit](v.r, editQueue.key(e.Id))
	return edit.GetClearFrom() <= x.Offset && x.End() <= edit.GetClearTo()
}

// checkEdit holds that a pending edit is queued, and that the extents which it has yet to put in place are held too.
func checkEdit(t rapid.TB, v *View, e *entry.Entry) {
	if edit := load[Edit](v.r, editQueue.key(e.Id)); e.EditPending() != (edit != nil) {
		t.Fatalf("entry %v has the edit %v", e, edit)
	}
	if e.EditPending() {
		for _, x := range v.extentsIn(editSource(e), 0, entry.MaxSize) {
			if until := v.holds.get(x.Chunk.Slab).Until; until < heldUntil(e) {
				t.Fatalf("horizon %d, hold in the edit's source until %d", e.Horizon, until)
			}
		}
	}
}

// checkOwners holds that each page belongs to exactly one of a file, its pending edit and a dropped layout.
func checkOwners(t rapid.TB, v *View) {
	sources := map[[2]uint64]int{}
	v.scanEntries(0, func(e *entry.Entry) bool {
		if e.EditPending() {
			sources[[2]uint64{editSource(e).Id, *e.EditSource}]++
		}
		return true
	})
	v.r.Scan(pageSpace.key(), pageSpace.end(), func(key, _ []byte) bool {
		file, layout := number(key, 0), number(key, 1)
		e, owners := v.entries.get(file), sources[[2]uint64{file, layout}]
		for _, owns := range []bool{e != nil && e.Layout == layout, v.r.Get(droppedQueue.key(file, layout), func([]byte) {})} {
			if owns {
				owners++
			}
		}
		if owners != 1 {
			t.Fatalf("page %x has %d owners", key, owners)
		}
		return true
	})
}

// No command or query that can be decoded may stop a replica.
func FuzzShard(f *testing.F) {
	seed := newHarness(time.Minute)
	chunk := seed.chunk(&Slab{Id: entry.NewID(1, 1)}, 5)
	for _, kind := range []isCommand_Kind{
		&Command_Change{&Change{Target: &Target{Name: "f"}, Key: seed.key(""), Writer: 1, Chunks: []*NewChunk{chunk}}},
		&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "f"}, Key: seed.key(""), Destination: "g"}},
		&Command_Swap{&Swap{File: entry.NewID(1, 2), To: 5, Chunks: []*NewChunk{chunk}}},
		&Command_Thaw{&Thaw{Pointer: &Pointer{File: entry.NewID(1, 2), Generation: entry.NewID(1, 2)}}},
		&Command_RepackReport{&RepackReport{File: entry.NewID(1, 2), Round: 1}},
	} {
		batch, _ := (&Batch{Commands: []*Command{{Kind: kind}}}).MarshalVT()
		query, _ := (&FileQuery{Target: &Target{Name: "f"}, Reader: 1, Limit: 9, To: 9, Detail: true}).Query().MarshalVT()
		f.Add(batch, query)
	}
	f.Fuzz(func(_ *testing.T, encodedBatch, encodedQuery []byte) {
		h := newHarness(time.Minute)
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
		h.change(&Change{Target: &Target{Name: "f"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 5)}})
		if batch := (&Batch{}); batch.UnmarshalVT(encodedBatch) == nil {
			h.apply(batch.Commands...)
		}
		h.do(&Command_Sweep{&Sweep{}})
		if query := (&Query{}); query.UnmarshalVT(encodedQuery) == nil {
			h.view().Ask(query)
		}
	})
}
