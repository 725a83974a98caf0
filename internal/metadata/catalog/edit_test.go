package catalog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// editRace is a shard whose log entries hold many commands, and a model of its files.
// A byte is named by the place in the slab at which a user wrote it, or is zero in a gap.
type editRace struct {
	*harness
	slab *Slab
	want map[string][]int64
	// copied names the bytes that repacks have written, by their new places.
	copied map[int64]int64
	// swaps may be stale, or made already.
	swaps []*Swap
}

// Nobody finishes an edit on purpose here, so other changes, swaps and sweeps meet it at any step.
// A second replica, which keeps its caches and flushes only at the end, must store the same keys.
func TestWhateverMeetsAPendingEditLosesNoByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := &editRace{harness: newHarness(time.Minute).withLimits(drawLimits(t)), want: map[string][]int64{}, copied: map[int64]int64{}}
		r.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		r.slab = r.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
		r.chunk(r.slab, 1)
		unflushed := kv.NewMemory().NewBatch()
		for key, value := range contents(r.store) {
			unflushed.Set([]byte(key), []byte(value))
		}
		replica := NewShard(r.settings, unflushed)
		for range 40 {
			commands := rapid.SliceOfN(rapid.Custom(r.drawCommand), 1, 6).Draw(t, "commands")
			for i, result := range r.apply(commands...) {
				if change := commands[i].GetChange(); change != nil && result.Outcome == Outcome_OUTCOME_DONE {
					r.model(change)
				}
			}
			replica.Apply(unflushed, r.index, r.now, (&Batch{Commands: commands}).CloneVT())
			r.restart()
			checkInvariants(t, r.view(), []*Slab{r.slab})
			r.checkAndCopy(t)
		}
		if replica.Flush(unflushed); !maps.Equal(contents(unflushed), contents(r.store)) {
			t.Fatal("the replicas differ")
		}
		for r.do(&Command_Sweep{}).SweepAgain {
		}
		if pending := r.checkAndCopy(t); pending {
			t.Fatal("sweeps have left an edit pending")
		}
	})
}

func contents(r kv.Reader) map[string]string {
	all := map[string]string{}
	r.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

func (r *editRace) drawCommand(t *rapid.T) *Command {
	name := rapid.SampledFrom([]string{"f", "g"}).Draw(t, "name")
	e, _ := r.file(name)
	switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
	case kind == 7:
		return &Command{Kind: &Command_Sweep{}}
	case kind == 8:
		return &Command{Kind: &Command_ContinueEdit{e.GetId()}}
	case kind == 9 && len(r.swaps) > 0:
		return &Command{Kind: &Command_Swap{r.swaps[len(r.swaps)-1-rapid.IntRange(0, len(r.swaps)-1).Draw(t, "age")]}}
	}
	verbs := []Verb{Verb_VERB_OVERWRITE, Verb_VERB_APPEND, Verb_VERB_TRUNCATE, Verb_VERB_PUT, Verb_VERB_SET_EXPIRY, Verb_VERB_DELETE}
	c := &Change{Verb: rapid.SampledFrom(verbs).Draw(t, "verb"), Target: &Target{Name: name}, Key: r.key(""), Writer: 1}
	c.Expiry = &entry.Expiry{Ttl: rapid.Int64Range(1, 1000).Draw(t, "hours") * int64(time.Hour)}
	if c.Verb == Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_TRUNCATE {
		c.Offset = rapid.Int64Range(0, e.GetSize()+20).Draw(t, "offset")
	}
	if c.Verb <= Verb_VERB_OVERWRITE {
		length := rapid.Int64Range(1, 9).Draw(t, "length")
		for range rapid.IntRange(1, 90).Draw(t, "chunks") {
			c.Chunks = append(c.Chunks, r.chunk(r.slab, length))
		}
	}
	return &Command{Kind: &Command_Change{c}}
}

func (r *editRace) model(c *Change) {
	content, offset := r.want[c.Target.Name], c.Offset
	switch c.Verb {
	case Verb_VERB_PUT, Verb_VERB_DELETE:
		content = nil
	case Verb_VERB_APPEND:
		offset = int64(len(content))
	case Verb_VERB_TRUNCATE:
		content = content[:min(offset, int64(len(content)))]
	}
	length := totalLength(c.Chunks)
	content = append(content, make([]int64, max(offset+length-int64(len(content)), 0))...)
	for i := range length {
		content[offset+i] = c.Chunks[0].Chunk.Offset + i
	}
	r.want[c.Target.Name] = content
}

// checkAndCopy compares each file that can be read with the model, and prepares a swap of some of it.
func (r *editRace) checkAndCopy(t *rapid.T) (pending bool) {
	for _, name := range slices.Sorted(maps.Keys(r.want)) {
		a := r.view().queryFile(&FileQuery{Target: &Target{Name: name}, Reader: 1, Limit: MaxPage, To: entry.MaxSize, Detail: true})
		if a.Outcome() == Outcome_OUTCOME_EDIT_PENDING {
			pending = true
			continue
		}
		got := make([]int64, a.Entry.GetSize())
		for _, x := range a.Extents {
			for i := range x.Length {
				place := x.Chunk.Offset + x.Skip + i
				if original, copied := r.copied[place]; copied {
					place = original
				}
				got[x.Offset+i] = place
			}
		}
		if !slices.Equal(got, r.want[name]) {
			t.Fatalf("%s is %v, want %v", name, got, r.want[name])
		}
		if len(a.Extents) > 0 {
			extents := a.Extents[rapid.IntRange(0, len(a.Extents)-1).Draw(t, "first"):]
			swap := r.prepare(a.Entry, extents[:rapid.IntRange(1, len(extents)).Draw(t, "count")], r.slab)
			for i, original := range got[swap.From:swap.To] {
				r.copied[swap.Chunks[0].Chunk.Offset+int64(i)] = original
			}
			r.swaps = append(r.swaps, swap)
		}
	}
	return pending
}
