package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// meter counts the records that each log entry reads or writes, and the extents in the pages that it reads.
type meter struct {
	kv.Store
	most, total int
}

type meteredBatch struct {
	kv.Batch
	meter   *meter
	records int
}

func (m *meter) NewBatch() kv.Batch { return &meteredBatch{Batch: m.Store.NewBatch(), meter: m} }

func (b *meteredBatch) Get(key []byte, use func([]byte)) bool {
	b.records++
	return b.Batch.Get(key, use)
}

func (b *meteredBatch) Scan(from, to []byte, visit func(key, value []byte) bool) {
	b.records++
	b.Batch.Scan(from, to, func(key, value []byte) bool {
		if b.records++; space(key[0]) == pageSpace {
			b.records += len(decode[ExtentPage](key, value).Extents)
		}
		return visit(key, value)
	})
}

func (b *meteredBatch) Set(key, value []byte) {
	b.records++
	b.Batch.Set(key, value)
}

func (b *meteredBatch) Delete(key []byte) {
	b.records++
	b.Batch.Delete(key)
}

func (b *meteredBatch) Commit() {
	b.meter.most, b.meter.total = max(b.meter.most, b.records), b.meter.total+b.records
	b.Batch.Commit()
}

// metered is a shard whose files are as dear as can be: each extent has a slab of its own.
type metered struct {
	*harness
	slabs uint64
}

func newMetered() *metered {
	m := &metered{harness: newHarness(time.Second)}
	m.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	return m
}

// copy returns a shard in the same state, which has nothing in its caches, and its meter.
func (m *metered) copy() (*metered, *meter) {
	h, store := *m.harness, &meter{Store: m.store.(*kv.Memory).Clone()}
	h.store = store
	h.restart()
	return &metered{&h, m.slabs}, store
}

// pieces returns chunks of one length.
func (m *metered) pieces(count int, length int64) (chunks []*NewChunk) {
	for range count {
		m.slabs++
		chunks = append(chunks, &NewChunk{Chunk: &entry.Chunk{Slab: entry.NewID(2, m.slabs), Length: length}, End: length})
	}
	return chunks
}

func (m *metered) request(verb Verb, name string, offset int64, chunks ...*NewChunk) *Change {
	return &Change{Verb: verb, Target: &Target{Name: name}, Key: m.key(""), Writer: 1, Offset: offset, Chunks: chunks}
}

// grow adds extents of one byte to a file, which has a sliding expiry of an hour.
func (m *metered) grow(name string, pieces int) {
	for ; pieces > 0; pieces -= 100 {
		c := m.request(Verb_VERB_APPEND, name, 0, m.pieces(min(pieces, 100), 1)...)
		c.Expiry = &entry.Expiry{Ttl: int64(time.Hour), Anchor: entry.Anchor_ANCHOR_MODIFIED}
		m.change(c)
	}
}

func (m *metered) expireIn(name string, life time.Duration) *Change {
	c := m.request(Verb_VERB_SET_EXPIRY, name, 0)
	c.Expiry = &entry.Expiry{At: m.now.Add(life).UnixNano()}
	return c
}

func (m *metered) move(verb Verb, name, destination string) *Change {
	c := m.request(verb, name, 0)
	c.Destination = destination
	return c
}

// mostRecords is what one log entry may read and write here, besides what it brought itself: a budget
// and a command, each extent with a hold to read, to write and to queue, and with a share of its page.
const mostRecords = 2 * MaxPage * 9 / 2

const (
	longPieces = 16 * MaxPage
	longParts  = 2000
)

var longUpload = entry.UploadName("b/f", "1")

// Each request is taken to its end, and so are the sweeps after it. Merely to read
// all extents of one of these files would be more than is allowed.
func TestNoCommandsWorkGrowsWithItsFile(t *testing.T) {
	t.Parallel()
	long := newMetered()
	long.grow("f", longPieces)
	long.change(long.request(Verb_VERB_PUT, longUpload, 0))
	long.change(long.request(Verb_VERB_PUT_PART, longUpload, longParts, long.pieces(longPieces, 1)...))
	for number := int64(longParts - 1); number > 0; number-- {
		long.change(long.request(Verb_VERB_PUT_PART, longUpload, number, long.pieces(2, 1)...))
	}
	long.change(long.request(Verb_VERB_PUT, "packed", 0, long.pieces(1, 4*longPieces)...))
	packedSlab := entry.NewID(2, long.slabs)
	for offset := int64(0); offset < longPieces; offset += MaxPage {
		long.change(long.request(Verb_VERB_OVERWRITE, "packed", offset, long.pieces(MaxPage, 1)...))
	}
	complete := func(first, last int64) func(*metered) *Result {
		return func(m *metered) *Result {
			assembly := &Assembly{}
			for number := first; number <= last; number++ {
				assembly.Parts = append(assembly.Parts, &ChosenPart{Number: number})
			}
			return m.transact(m.do(&Command_Change{m.move(Verb_VERB_RENAME, longUpload, "f")}).Transaction, assembly)
		}
	}
	plain := func(verb Verb, name string, offset int64) func(*metered) *Result {
		return func(m *metered) *Result { return m.commit(m.request(verb, name, offset)) }
	}
	after := func(pause time.Duration, then func(*metered) *Result) func(*metered) *Result {
		return func(m *metered) *Result {
			m.now = m.now.Add(pause)
			return then(m)
		}
	}
	for name, request := range map[string]func(*metered) *Result{
		"made permanent":                 plain(Verb_VERB_SET_EXPIRY, "f", 0),
		"made permanent in the last 1 s": after(time.Hour-time.Second, plain(Verb_VERB_SET_EXPIRY, "f", 0)),
		"an append in the last 1 s":      after(time.Hour-time.Second, plain(Verb_VERB_APPEND, "f", 0)),
		"expired":                        after(2*time.Hour, func(*metered) *Result { return &Result{} }),
		"cut to nothing":                 plain(Verb_VERB_TRUNCATE, "f", 0),
		"cut to a little":                plain(Verb_VERB_TRUNCATE, "f", MaxPage-1),
		"cut to a quarter":               plain(Verb_VERB_TRUNCATE, "f", longPieces/4),
		"put over":                       plain(Verb_VERB_PUT, "f", 0),
		"deleted":                        plain(Verb_VERB_DELETE, "f", 0),
		"tier set":                       plain(Verb_VERB_SET_TIER, "f", 0),
		"attributes set":                 plain(Verb_VERB_SET_ATTRIBUTES, "f", 0),
		"a long part replaced":           plain(Verb_VERB_PUT_PART, longUpload, longParts),
		"upload aborted":                 plain(Verb_VERB_DELETE, longUpload, 0),
		"upload completed":               complete(1, longParts),
		"upload completed of one part":   complete(longParts/2, longParts/2),
		"linked":                         func(m *metered) *Result { return m.commit(m.move(Verb_VERB_LINK, "f", "g")) },
		"renamed over":                   func(m *metered) *Result { return m.commit(m.move(Verb_VERB_RENAME, "packed", "f")) },
		"overwritten": func(m *metered) *Result {
			return m.commit(m.request(Verb_VERB_OVERWRITE, "f", 1, m.pieces(2, longPieces/2-1)...))
		},
		"deleted in the middle of an edit": func(m *metered) *Result {
			m.commit(m.request(Verb_VERB_OVERWRITE, "f", 1, m.pieces(1, longPieces)...))
			return m.commit(m.request(Verb_VERB_DELETE, "f", 0))
		},
		"a swap of a range that has been cut up since": func(m *metered) *Result {
			e, extents := m.file("packed")
			swap := m.prepare(e, []*entry.Extent{{Length: e.Size, Chunk: extents[len(extents)-1].Chunk}}, &Slab{Id: 1, Writer: 1})
			if swap.RewriteVersion = 1; m.do(&Command_Swap{swap}).Outcome != Outcome_OUTCOME_INPUTS_CHANGED {
				return ended(Outcome_OUTCOME_MALFORMED)
			}
			return &Result{}
		},
		"its slab emptied": func(m *metered) *Result {
			m.do(&Command_ExpireLease{&ExpireLease{Holder: 1, RenewedAt: m.view().leases.get(1).RenewedAt}})
			return m.do(&Command_EvacuateSlab{packedSlab})
		},
		"gone cold under a rule": func(m *metered) *Result {
			return m.do(&Command_AdoptRules{m.view().rules.current().With("b", []*entry.Rule{{Bucket: "b", ColdAfter: 1}})})
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, meter := long.copy()
			if result := request(m); result.Outcome != Outcome_OUTCOME_DONE {
				t.Fatal(result)
			}
			for m.do(&Command_Sweep{&Sweep{}}).SweepAgain {
				m.restart()
			}
			if t.Logf("%d records at most, %d in all", meter.most, meter.total); meter.most > mostRecords {
				t.Errorf("one commit touched %d records", meter.most)
			}
			for _, queue := range []space{editQueue, droppedQueue, uploadQueue} {
				if len(m.view().queued(queue, 1)) > 0 {
					t.Errorf("sweeps left work in queue %c", queue)
				}
			}
		})
	}
}

// Each command alone is within the bound, and all come in one log entry. Those that are
// turned away come again, as their gateways would send them, until all are done.
func TestTheCommandsOfALogEntryShareItsBudget(t *testing.T) {
	t.Parallel()
	const files, pieces = 32, MaxPage - 1
	many := newMetered()
	for i := range files {
		many.grow(fmt.Sprint(i), pieces)
	}
	many.now = many.now.Add(time.Hour - time.Second)
	change := func(verb Verb, offset int64, chunks int, length int64) func(*metered, string) isCommand_Kind {
		return func(m *metered, name string) isCommand_Kind {
			return &Command_Change{m.request(verb, name, offset, m.pieces(chunks, length)...)}
		}
	}
	for name, command := range map[string]func(m *metered, name string) isCommand_Kind{
		"made permanent": change(Verb_VERB_SET_EXPIRY, 0, 0, 0),
		"grown long":     change(Verb_VERB_APPEND, 0, 2, 1),
		"overwritten":    change(Verb_VERB_OVERWRITE, 1, 1, pieces-2),
		"cut":            change(Verb_VERB_TRUNCATE, pieces/3, 0, 0),
		"deleted":        change(Verb_VERB_DELETE, 0, 0, 0),
		"swapped": func(m *metered, name string) isCommand_Kind {
			e, extents := m.file(name)
			return &Command_Swap{m.prepare(e, extents, &Slab{Id: 1, Writer: 1})}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, meter := many.copy()
			var commands []*Command
			for i := range files {
				commands = append(commands, &Command{Kind: command(m, fmt.Sprint(i))})
			}
			for len(commands) > 0 {
				commands = again(t, commands, m.apply(commands...))
				m.restart()
			}
			for sweeps := make([]*Command, 0); m.view().sweepDue(m.now.UnixNano()); m.apply(sweeps...) {
				sweeps = append(sweeps[:min(len(sweeps), files-1)], &Command{Kind: &Command_Sweep{&Sweep{}}})
			}
			const eachCommand = 200 // Its free extents, its entry and its queues.
			if t.Logf("%d records at most, %d in all", meter.most, meter.total); meter.most > mostRecords+files*eachCommand {
				t.Errorf("one commit touched %d records", meter.most)
			}
		})
	}
}

// again returns what the senders of some commands send next.
func again(t *testing.T, commands []*Command, results []*Result) (next []*Command) {
	for i, result := range results {
		switch {
		case result.Outcome == Outcome_OUTCOME_BUSY:
			next = append(next, commands[i])
		case result.Editing != 0:
			next = append(next, &Command{Kind: &Command_ContinueEdit{result.Editing}})
		case result.Outcome != Outcome_OUTCOME_DONE:
			t.Fatal(result)
		}
	}
	return next
}

// The far expiry is a little later each time, as a time to live that is asked for again and again would be.
func TestFlippingAnExpiryDoesNotRepeatTheWork(t *testing.T) {
	const flips, eachFlip = 500, 20
	for _, pieces := range []int{MaxPage - 1, 4 * MaxPage} {
		grown := newMetered()
		grown.grow("f", pieces)
		m, meter := grown.copy()
		for range flips {
			for _, life := range []time.Duration{28 * time.Second, 24 * time.Hour} {
				if m.now = m.now.Add(time.Second); m.change(m.expireIn("f", life)).Outcome != Outcome_OUTCOME_DONE {
					t.Fatal("the flip was refused")
				}
			}
		}
		if meter.total > flips*eachFlip+mostRecords {
			t.Errorf("flipping the expiry of %d pieces touched %d records", pieces, meter.total)
		}
	}
}

// Work that grows with a shard: many files under a changed rule, many leases for each hold that is
// released, and many chunks in each slab that is closed.
func TestNoCommandsWorkGrowsWithItsShard(t *testing.T) {
	const files, slabs, leases = 10 * MaxPage, 10, 200
	full := newMetered()
	var closings, releases []*Command
	for range slabs {
		slab := full.do(&Command_CreateSlab{&Slab{Writer: 1, Kind: SlabKind_SLAB_KIND_PACK}}).Slab
		var puts []*Command
		for range files / slabs {
			puts = append(puts, &Command{Kind: &Command_Change{full.request(Verb_VERB_PUT, fmt.Sprint("b/", full.keys), 0, full.chunk(slab, 1))}})
		}
		full.apply(puts...)
		closings = append(closings, &Command{Kind: &Command_CloseSlab{&CloseSlab{Slab: slab.Id, Holders: []uint32{1}}}})
	}
	for i := range uint64(pendingGCPage) {
		full.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 2 + i%leases, Sequence: i}, Ticket: new(uint64(0))}})
		releases = append(releases, &Command{Kind: &Command_ReleaseHold{entry.NewID(2, i)}})
	}
	rules := &Command{Kind: &Command_AdoptRules{full.view().rules.current().With("b", []*entry.Rule{{Bucket: "b", ColdAfter: 1}})}}
	for name, commands := range map[string][]*Command{"slabs closed": closings, "holds released": releases, "rules changed": {rules}} {
		m, meter := full.copy()
		for len(commands) > 0 {
			commands = again(t, commands, m.apply(commands...))
		}
		for m.now = m.now.Add(time.Second); m.do(&Command_Sweep{&Sweep{}}).SweepAgain; {
			continue
		}
		if t.Logf("%s: %d records at most, %d in all", name, meter.most, meter.total); meter.most > mostRecords {
			t.Errorf("%s: one commit touched %d records", name, meter.most)
		}
	}
}

// A repeat of a long log entry finds each receipt without a search of all the others.
func TestTheReceiptsOfALongEntryAreStoredInSections(t *testing.T) {
	m, commands := newMetered(), []*Command(nil)
	for range 10_000 {
		commands = append(commands, &Command{Kind: &Command_Change{m.request(Verb_VERB_APPEND, "f", 0)}})
	}
	first := m.apply(append(commands, commands[7])...)
	m.restart()
	for i, result := range m.apply(append(commands, commands[7])...) {
		if !result.EqualVT(first[i]) || i == len(commands) && !result.EqualVT(first[7]) {
			t.Fatalf("command %d got %v, and then %v", i, first[i], result)
		}
	}
	m.store.Scan(receiptSpace.key(), receiptSpace.end(), func(_, value []byte) bool {
		if len(value) > wholePageBytes {
			t.Errorf("a search may have to go through %d bytes", len(value))
		}
		return true
	})
}
