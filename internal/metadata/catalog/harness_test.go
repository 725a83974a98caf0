package catalog

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
)

// harness is a cluster of one shard, with stores and writers played by numbers.
type harness struct {
	// rulesCheck is what its transactions say.
	rulesCheck RulesCheck
	settings   Settings
	store      kv.Store
	shard      *Shard
	decoder    *Decoder
	index      uint64
	now        time.Time
	// slabEnds is how much has been written to each slab.
	slabEnds map[uint64]int64
	keys     uint64
	// longestCommit is for benchmarks.
	longestCommit time.Duration
	twins         []*twin
}

func newHarness(granularity time.Duration) *harness {
	h := &harness{
		settings: Settings{Shard: 1, Shards: 1, Granularity: granularity}, store: kv.NewMemory(),
		now: time.Unix(1_800_000_000, 0), slabEnds: map[uint64]int64{},
	}
	h.restart()
	return h
}

// withLimits makes short files behave as long ones.
func (h *harness) withLimits(limits Limits) *harness {
	h.settings.Limits = limits
	h.restart()
	return h
}

// drawLimits returns the defaults, or limits so small that every path for long files is taken.
// Each comes with decoded records that outlive a flush, and without.
func drawLimits(t *rapid.T) Limits {
	limits := rapid.SampledFrom([]Limits{defaultLimits, {Budget: 2, FreeExtents: 1, PageBytes: 1}, {Budget: 20, FreeExtents: 2, PageBytes: 60}, {Budget: 150, FreeExtents: 8, PageBytes: 200}}).Draw(t, "limits")
	limits.DecodedRecords = rapid.SampledFrom([]int{defaultLimits.DecodedRecords, 0}).Draw(t, "decoded records")
	return limits
}

// commitLate is commit, in half of the cases at the end of a log entry that has used up its budget.
func (h *harness) commitLate(t *rapid.T, c *Change) *Result {
	if e, _ := h.file(c.Target.Name); !e.EditPending() && rapid.Bool().Draw(t, "exhausted") {
		h.shard.Limits.Budget = 0
		result := h.commit(c)
		if h.restart(); result.Outcome != Outcome_OUTCOME_BUSY {
			return result
		}
	}
	return h.commit(c)
}

// restart forgets all that is not stored, as a new leader or a restarted replica has.
func (h *harness) restart() { h.shard, h.decoder = NewShard(h.settings, h.store), &Decoder{} }

func (h *harness) apply(commands ...*Command) []*Result {
	h.index++
	began, batch := time.Now(), h.store.NewBatch()
	encoded := (&Batch{Commands: commands}).Encode(protocol.Version)
	decoded, err := h.decoder.Decode(encoded)
	if err != nil {
		panic(err)
	}
	results := h.shard.Apply(batch, h.index, h.now, decoded).Unpack()
	h.shard.Flush(batch)
	batch.Commit()
	h.longestCommit = max(h.longestCommit, time.Since(began))
	for _, w := range h.twins {
		w.follow(h, encoded, results)
	}
	return results
}

func (h *harness) do(kind isCommand_Kind) *Result { return h.apply(&Command{Kind: kind})[0] }

func (h *harness) view() *View { return NewView(h.settings, h.store, h.now, h.now) }

func (h *harness) ask(kind isQuery_Kind) *Answer { return h.view().Ask(&Query{Kind: kind}) }

// file returns a live file and its extents, or nil.
func (h *harness) file(name string) (*entry.Entry, []*entry.Extent) {
	v := h.view()
	if trashed := h.hidden(name); len(trashed) > 0 { // The name of the last deletion begins so.
		name = trashed[len(trashed)-1].Name
	}
	e, _, _ := v.locate(&Target{Name: name})
	if e == nil {
		return nil, nil
	}
	return e, v.extentsIn(e, 0, entry.MaxSize)
}

func (s *state) extentsIn(e *entry.Entry, from, to int64) (extents []*entry.Extent) {
	s.pages.scanExtents(e, from, to, func(x *entry.Extent) bool {
		extents = append(extents, x)
		return true
	})
	return extents
}

func (h *harness) chunk(slab *Slab, length int64) *NewChunk {
	offset := h.slabEnds[slab.Id]
	h.slabEnds[slab.Id] += length
	chunk := &entry.Chunk{Slab: slab.Id, Offset: offset, Length: length, Staged: slab.Kind == SlabKind_SLAB_KIND_STAGING}
	return &NewChunk{Chunk: chunk, Serial: slab.Serial, End: offset + length}
}

// key hashes an idempotency key, or makes a new one.
func (h *harness) key(text string) []byte {
	if h.keys++; text == "" {
		text = string(binary.AppendUvarint([]byte{0}, h.keys))
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64String(text)), xxhash.Sum64String(text+"."))
}

// prepare is what a repacker has in hand when it has copied some extents into a slab.
func (h *harness) prepare(e *entry.Entry, extents []*entry.Extent, into *Slab) *Swap {
	from, to := extents[0].Offset, extents[len(extents)-1].End()
	return &Swap{
		File: e.Id, From: from, To: to, Digest: entry.DigestOf(e, to, extents), Writer: into.Writer,
		Chunks: []*NewChunk{h.chunk(into, to-from)}, Until: e.Horizon, RewriteVersion: e.RewriteVersion,
	}
}

// transact takes a link or a rename that has begun through all its steps.
func (h *harness) transact(t *Transaction, assembly *Assembly) *Result {
	pointer := h.do(&Command_Lock{&Lock{Transaction: t.Id, Name: t.Destination}}).Pointer
	decide := &Decide{Transaction: t.Id, MayReplace: t.MayReplace(), Displaced: pointer.GetGeneration(), Assembly: assembly, FollowsRules: true, RulesCheck: h.rulesCheck}
	var result *Result
	if pointer != nil {
		result = h.do(&Command_Freeze{&Freeze{Transaction: t.Id, Pointer: pointer, FollowsRules: true, RulesCheck: h.rulesCheck}})
		if result.Outcome == Outcome_OUTCOME_DONE {
			decide.Replaced, decide.FrozenUnder = pointer, result.Lifespan.FollowedRevision
		}
	}
	if result.GetOutcome() != Outcome_OUTCOME_RETAINED {
		result = h.do(&Command_Decide{decide})
	}
	committed := h.do(&Command_Resolve{&Resolve{Transaction: t.Id, Abandon: true}}).Transaction
	h.do(&Command_Thaw{&Thaw{Transaction: t.Id, Pointer: pointer, Committed: committed != nil}})
	h.do(&Command_Unlock{&Unlock{Transaction: t.Id, Name: t.Destination, File: committed.GetSource().GetFile(), Displaced: committed.GetDisplaced()}})
	h.do(&Command_ForgetTransaction{t.Id})
	return result
}

// finishEdit continues the edit that a result names, if any, to its end.
func (h *harness) finishEdit(result *Result) *Result {
	for pending := result; pending.Editing != 0; {
		pending = h.do(&Command_ContinueEdit{pending.Editing})
	}
	return result
}

// change takes a change to its end, as a gateway does.
func (h *harness) change(c *Change) *Result { return h.finishEdit(h.commit(c)) }

// commit is change for a gateway that dies as soon as the change is made.
func (h *harness) commit(c *Change) *Result {
	if c.Key == nil {
		c.Key = h.key("")
	}
	result := h.do(&Command_Change{c})
	for result.Outcome == Outcome_OUTCOME_EDIT_PENDING {
		h.finishEdit(result)
		result = h.do(&Command_Change{c})
	}
	if result.Transaction != nil {
		return h.transact(result.Transaction, nil)
	}
	return result
}
