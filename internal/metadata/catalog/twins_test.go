package catalog

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// twin is a replica with hot files. It gets each log entry of a harness, which has none, and must not differ from that in anything.
type twin struct {
	t       testing.TB
	store   kv.Store
	shard   *Shard
	decoder Decoder
	dir     disk.Dir
	folder  *sidefile.Folder
	parts   []sidefile.Part
	// random is nil if the twin keeps all that it can, and writes back after each log entry.
	random *rand.Rand
	open   kv.Batch
	// got are its last results. They are compared again, as a proposer reads them after the shard has gone on.
	got, want []*Result
	moments   []twinMoment
	// hotFiles adds up those of all its write-backs.
	hotFiles int
}

// twinMoment is a snapshot of a twin that stays open, and one of the harness from the same log entry.
type twinMoment struct {
	index uint64
	got   kv.Snapshot
	want  kv.Reader
}

var roomy = hot.Limits{Bytes: 1 << 30, Pages: 1 << 20, Idle: 1 << 62}

// withTwins gives a new harness one twin that is always hot, and one that is so at random.
func (h *harness) withTwins(t testing.TB, seed uint64) *harness {
	for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(seed, 7))} {
		dir, err := disk.Open(t.TempDir())
		w := &twin{t: t, store: kv.NewMemory(), dir: dir, random: random}
		w.must(err)
		w.start(h, nil)
		t.Cleanup(func() { w.must(w.folder.Close()) })
		h.twins = append(h.twins, w)
	}
	return h
}

func (w *twin) must(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *twin) start(h *harness, sideFiles []byte) {
	settings := h.settings
	settings.Hot = roomy
	w.shard = NewShard(settings, w.store)
	w.shard.hot.Limits = roomy // Whatever the shard's version.
	var err error
	w.folder, err = sidefile.Open(w.dir, 1, rand.Uint64, sideFiles)
	w.must(err)
	w.parts, err = w.shard.OpenParts(w.folder)
	w.must(err)
}

func (w *twin) oneIn(n int) bool { return w.random != nil && w.random.IntN(n) == 0 }

func (w *twin) batch() kv.Batch {
	if w.open == nil {
		w.open = w.store.NewBatch()
	}
	return w.open
}

// follow applies the log entry that the harness has just applied.
func (w *twin) follow(h *harness, encoded []byte, want []*Result) {
	decoded, err := w.decoder.Decode(encoded)
	w.must(err)
	w.shard.Limits = h.shard.Limits
	w.shard.SetStamp(h.shard.stamp)
	w.got, w.want = append(w.got, w.shard.Apply(w.batch(), h.index, h.now, decoded).Unpack()...), append(w.want, want...)
	if w.random == nil || w.oneIn(3) {
		w.writeBack(h)
	}
	for i, got := range w.got {
		if !got.EqualVT(w.want[i]) {
			w.t.Fatalf("at entry %d a hot replica has the result %v, and a cold one %v", h.index, got, w.want[i])
		}
	}
	const keptResults = 20
	w.got, w.want = w.got[max(len(w.got)-keptResults, 0):], w.want[max(len(w.want)-keptResults, 0):]
}

func (w *twin) writeBack(h *harness) {
	if w.oneIn(10) {
		limits := hot.Limits{Bytes: []int{0, 3000, 20_000, 1 << 30}[w.random.IntN(4)], Pages: w.random.IntN(20)}
		limits.Idle = []time.Duration{0, time.Minute, roomy.Idle, roomy.Idle}[w.random.IntN(4)]
		w.shard.hot.nodeLimits, w.shard.hot.Limits = limits, limits
	}
	if w.oneIn(2) {
		w.shard.Limits.DecodedRecords = 0
	}
	w.shard.Flush(w.batch())
	w.open.Commit()
	w.open = nil
	snapshot := w.store.NewSnapshot()
	for _, part := range w.parts {
		part.Commit()
		snapshot = part.Over(snapshot)
	}
	w.hotFiles += w.shard.hot.Files()
	w.moments = append(w.moments, twinMoment{h.index, snapshot, h.store.NewSnapshot()})
	if len(w.moments) > 3 { // Each is compared as it ends, and some last for long.
		i := int(h.index % 3 % 2 * (1 + h.index%2))
		w.compare(w.moments[i])
		w.moments[i].got.Close()
		w.moments = slices.Delete(w.moments, i, i+1)
	}
	if w.oneIn(20) {
		w.checkpoint(h)
	}
}

func (w *twin) compare(m twinMoment) {
	got, want := recordsOf(m.got), recordsOf(m.want)
	if maps.Equal(got, want) {
		return
	}
	for key := range got {
		if _, has := want[key]; !has {
			w.t.Errorf("only a hot replica has the key %q", key)
		}
	}
	for key, value := range want {
		if other, has := got[key]; !has || other != value {
			w.t.Errorf("under %q a hot replica has %x, and a cold one %x", key, other, value)
		}
	}
	w.t.Fatalf("the replicas differ after entry %d", m.index)
}

// checkpoint is followed by a restart in half of the cases.
func (w *twin) checkpoint(h *harness) {
	var saves []sidefile.Save
	for _, part := range w.parts {
		saves = append(saves, part.Freeze())
	}
	list, obsolete, err := w.folder.Save(saves...)
	w.must(errors.Join(err, sidefile.Remove(w.dir, obsolete)))
	if w.oneIn(2) {
		w.must(w.folder.Close())
		w.start(h, list)
	}
}

// ask has views of some past moments answer a query. The hot replica's reads through its cache, and sends pages.
func (w *twin) ask(h *harness, query *Query) {
	for _, m := range w.moments {
		view := NewView(h.settings, m.got, h.now, h.now)
		if query.GetPrefixFeed() == nil { // What a replica remembers of recent changes is no part of the state.
			view.ReadThrough(w.shard.Cache(), m.index)
		}
		view.SendPages()
		got, want := view.Ask(query), NewView(h.settings, m.want, h.now, h.now).Ask(query)
		staged := len(slices.DeleteFunc(slices.Clone(want.Extents), func(x *entry.Extent) bool { return !x.Chunk.Staged }))
		if !got.HasStaged(staged) || got.HasStaged(staged+1) || UnpackAll([]*Answer{got}) != nil || !got.EqualVT(want) {
			w.t.Fatalf("after entry %d a hot replica answers %v with %v, and a cold one with %v", m.index, query, got, want)
		}
	}
}

// compareTwins ends a history.
func (h *harness) compareTwins() {
	for _, w := range h.twins {
		w.writeBack(h)
		for _, m := range w.moments {
			w.compare(m)
		}
	}
}
