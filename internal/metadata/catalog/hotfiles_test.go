package catalog

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

var hotSeeds = flag.Uint64("hot-seeds", 24, "how many histories hot and cold replicas are compared in")

var hotNames = []string{"b/a", "b/x1", "b/y", "c/a", "c/x"}

// hotRun is a history of appends and repacks, with all else that can happen to their files in between.
type hotRun struct {
	*harness
	*dice
	slabs  []*Slab
	sent   []*Command
	copied []*Swap
}

func TestHotAndColdReplicasAgree(t *testing.T) {
	for seed := range *hotSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			limits := []Limits{defaultLimits, {Budget: 20, FreeExtents: 2, PageBytes: 60}, {Budget: 150, FreeExtents: 8, PageBytes: 200}}[seed%3]
			r := &hotRun{harness: newHarness(time.Minute).withLimits(limits).withTwins(t, seed), dice: &dice{t, rand.New(rand.NewPCG(seed, 0))}}
			r.do(&Command_AdoptVersion{protocol.Version})
			r.do(&Command_CountUsage{true})
			commands, queries := kindsOf(&Command{}), kindsOf(&Query{})
			steps := []func(){r.append, r.append, r.append, r.append, r.append, r.append, r.repack, r.repack, r.changeAFile, r.disturb}
			for i := range 8 * commands.Len() {
				anyOf(r.dice, steps)()
				if i%4 == 0 {
					r.apply(r.madeUp(&Command{}, commands.Get(i/4%commands.Len())).(*Command))
				}
				for _, w := range r.twins {
					w.ask(r.harness, r.madeUp(&Query{}, queries.Get(i%queries.Len())).(*Query))
					w.ask(r.harness, (&FileQuery{Target: r.target(), Reader: 1, Limit: 30, From: -r.Int64N(300), To: entry.MaxSize, Detail: true}).Query())
				}
			}
			if r.compareTwins(); r.twins[0].hotFiles < int(r.index)/2 || r.twins[1].hotFiles == 0 {
				t.Errorf("in %d log entries, the replicas had only %d and %d hot files", r.index, r.twins[0].hotFiles, r.twins[1].hotFiles)
			}
		})
	}
}

func TestNoFileIsHotBeforeItsVersion(t *testing.T) {
	r := &hotRun{harness: newHarness(time.Minute).withTwins(t, 0), dice: &dice{t, rand.New(rand.NewPCG(0, 0))}}
	r.twins = r.twins[:1]
	r.twins[0].shard.hot.Limits = hot.Limits{}
	for _, version := range []uint32{protocol.HotFiles - 1, protocol.HotFiles} {
		r.do(&Command_AdoptVersion{version})
		for range 10 {
			r.append()
		}
		if files := r.twins[0].hotFiles; (files > 0) != (version == protocol.HotFiles) {
			t.Errorf("at version %d, %d files were hot", version, files)
		}
	}
}

func (r *hotRun) target() *Target { return &Target{Name: anyOf(r.dice, hotNames)} }

func (r *hotRun) expiry() *entry.Expiry {
	span := int64(time.Minute) + r.Int64N(int64(time.Hour))
	return anyOf(r.dice, []*entry.Expiry{nil, nil, {Ttl: span}, {Ttl: span, Anchor: entry.Anchor_ANCHOR_MODIFIED}, {At: r.now.UnixNano() + span}})
}

// slab returns one that is open, whatever has become of the writer's lease.
func (r *hotRun) slab(kind SlabKind) *Slab {
	v := r.view()
	if lease := v.leases.get(1); len(r.slabs) == 0 || !v.leases.isOpen(1, r.slabs[0].Serial) || lease.Suspension != 0 || r.IntN(50) == 0 {
		serial := max(r.index, lease.GetNextSerial())
		r.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1, Sequence: lease.GetSequence() + 1}, Ticket: &v.summary.Ticket, Lifts: lease.GetSuspension()}})
		r.slabs = nil
		for kind := range SlabKind(3) {
			r.slabs = append(r.slabs, &Slab{Id: entry.NewID(1, 1<<20+3*r.index+uint64(kind)), Writer: 1, Serial: serial, Kind: kind})
		}
	}
	return r.slabs[kind]
}

func (r *hotRun) newChange(verb Verb, chunks int) *Change {
	c := &Change{
		Verb: verb, Target: r.target(), Key: r.key(""), Writer: 1, Expiry: r.expiry(), FollowsRules: true, SizedEtag: r.IntN(9) > 0,
		BeganAt: r.now.UnixNano() - r.Int64N(1000), Timing: &Timing{Process: 1 + r.Uint64N(2), Began: int64(r.index)},
	}
	for range chunks {
		chunk := r.chunk(r.slab(SlabKind_SLAB_KIND_STAGING), 1+r.Int64N(20))
		if stored := uint32(chunk.Chunk.Length); r.IntN(2) == 0 {
			chunk.Chunk.Compression = &entry.Compression{PlainEnds: []uint32{3 * stored}, StoredEnds: []uint32{stored}}
		}
		chunk.Chunk.Macs, c.Chunks = c.Key[:14], append(c.Chunks, chunk)
	}
	return c
}

func (r *hotRun) append() {
	var batch []*Command
	for range 1 + r.IntN(12) {
		c := r.newChange(Verb_VERB_APPEND, anyOf(r.dice, []int{1, 1, 1, 1, 0, 5}))
		c.Attempt, c.Ingested = r.index, r.IntN(40) == 0
		if e, _ := r.file(c.Target.Name); r.IntN(6) == 0 {
			c.Conditions, c.Terms = &Conditions{Size: new(e.GetSize())}, 1
		}
		batch = append(batch, &Command{Kind: &Command_Change{c}})
	}
	if len(r.sent) > 0 && r.IntN(5) == 0 {
		batch = append(batch, anyOf(r.dice, r.sent))
	}
	r.now, r.sent = r.now.Add(time.Duration(r.Int64N(int64(5*time.Second)))), append(r.sent, batch[0])
	r.apply(batch...)
}

// repack swaps a range that was looked at some steps ago, and looks at another.
func (r *hotRun) repack() {
	if e, extents := r.file(r.target().Name); len(extents) > 0 {
		from := anyOf(r.dice, []int{0, 0, r.IntN(len(extents))})
		to := anyOf(r.dice, []int{len(extents), from + 1 + r.IntN(len(extents)-from)})
		r.copied = append(r.copied, r.prepare(e, extents[from:to], r.slab(SlabKind_SLAB_KIND_PACK)))
	}
	for ; len(r.copied) > r.IntN(2); r.copied = r.copied[1:] {
		e := r.view().entries.get(r.copied[0].File)
		report := &RepackReport{File: e.GetId(), Round: e.GetProgress().GetRound(), Marks: e.GetProgress().GetMarks(), Tail: r.copied[0].To, Failed: r.IntN(9) == 0}
		r.apply(&Command{Kind: &Command_Swap{r.copied[0]}}, &Command{Kind: &Command_RepackReport{report}})
	}
}

func (r *hotRun) changeAFile() {
	verb, chunks := Verb(1+r.IntN(len(Verb_name)-1)), 0
	if verb <= Verb_VERB_OVERWRITE {
		chunks = r.IntN(4)
	}
	c := r.newChange(verb, chunks)
	e, _ := r.file(c.Target.Name)
	c.Offset, c.Destination, c.MayLeaveTrash, c.Tier = r.Int64N(e.GetSize()+9), r.target().Name, true, entry.Tier(r.IntN(2))
	if r.IntN(2) == 0 {
		c.Attributes = &entry.Attributes{Fields: []*entry.Field{{Name: entry.TypeField, Value: "text/plain"}}, Tag: "tag"}
	}
	if result := r.commit(c); r.IntN(2) == 0 {
		r.finishEdit(result)
	}
}

func (r *hotRun) disturb() {
	switch r.shard.SetStamp(Stamp{}); r.IntN(8) {
	case 0:
		r.setTrash("b", time.Duration(r.IntN(2))*time.Hour)
	case 1:
		rules := r.view().rules.current().CloneVT()
		rules.Revision, rules.Followed = rules.Revision+1, true
		rules.Rules = []*entry.Rule{{Bucket: "b", Prefix: anyOf(r.dice, []string{"", "x"}), Expiry: &entry.Expiry{Ttl: r.Int64N(int64(time.Hour))}, ColdAfter: int64(time.Minute)}}
		r.do(&Command_AdoptRules{rules})
	case 2:
		r.now = r.now.Add(time.Duration(r.Int64N(int64(20 * time.Minute))))
	case 3:
		r.shard.SetStamp(Stamp{UnixNanos: r.now.UnixNano(), Doubt: time.Second})
	default:
		r.do(&Command_ConfirmRules{&ConfirmRules{AsOf: r.now.UnixNano()}})
		r.do(SweepCommand().Kind)
	}
}

func kindsOf(m proto.Message) protoreflect.FieldDescriptors {
	return m.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
}

// madeUp sets one kind of a command or a query, mostly to the names and ids that the shard has. So a new kind is tried as soon as it exists.
func (r *hotRun) madeUp(m proto.Message, kind protoreflect.FieldDescriptor) proto.Message {
	e, _ := r.file(r.target().Name)
	r.fill(m.ProtoReflect(), kind, e, 3)
	return m
}

func (r *hotRun) fill(m protoreflect.Message, field protoreflect.FieldDescriptor, e *entry.Entry, depth int) {
	var value protoreflect.Value
	switch name := field.Name(); {
	case field.IsList() || depth == 0:
		return
	case field.Kind() == protoreflect.MessageKind:
		inner := m.Mutable(field).Message()
		for i, fields := 0, inner.Descriptor().Fields(); i < fields.Len(); i++ {
			if r.IntN(4) > 0 {
				r.fill(inner, fields.Get(i), e, depth-1)
			}
		}
		return
	case field.Kind() == protoreflect.StringKind:
		value = protoreflect.ValueOf(r.target().Name)
	case field.Kind() == protoreflect.BytesKind:
		value = protoreflect.ValueOf(r.key(""))
	case field.Kind() == protoreflect.BoolKind:
		value = protoreflect.ValueOf(r.IntN(2) == 0)
	case field.Kind() == protoreflect.EnumKind:
		value = protoreflect.ValueOf(field.Enum().Values().Get(r.IntN(field.Enum().Values().Len())).Number())
	case name == "file" || name == "continue_edit" || name == "generation" && r.IntN(9) == 0:
		value = protoreflect.ValueOf(e.GetId())
	case name == "slab" || name == "evacuate_slab" || name == "release_hold":
		value = protoreflect.ValueOf(r.slab(SlabKind(r.IntN(3))).Id)
	default:
		switch number := r.IntN(3); field.Default().Interface().(type) {
		case int32:
			value = protoreflect.ValueOf(int32(number * 20))
		case uint32:
			value = protoreflect.ValueOf(uint32(number))
		case int64:
			value = protoreflect.ValueOf(int64(number * 20))
		default:
			value = protoreflect.ValueOf(uint64(number))
		}
	}
	m.Set(field, value)
}

func TestSkimmingFindsTheNamesOfRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent Batch
		if err := sent.UnmarshalVT(batchOf(rapid.SliceOfN(rapid.Custom(drawAppend), 2, 12).Draw(t, "appends")...).Encode(protocol.Version)); err != nil {
			t.Fatal(err)
		}
		for _, command := range sent.Commands {
			if rows := command.GetAppends(); rows != nil {
				var skimmed, names []string
				rows.skimNames(nil, func(name []byte) { skimmed = append(skimmed, string(name)) })
				for c := range rows.changes() {
					names = append(names, c.Target.Name)
				}
				if !slices.Equal(skimmed, names) {
					t.Fatalf("the rows have the names %q, and not %q", names, skimmed)
				}
			}
		}
	})
}

// BenchmarkSwap times the swap of a hot file's staged extents, which lie compressed in the slabs of four gateways.
func BenchmarkSwap(b *testing.B) {
	for _, extents := range []int{4, 30, 2000} {
		b.Run(fmt.Sprint(extents), func(b *testing.B) {
			h := newHarness(time.Minute)
			h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
			h.shard.hot.Limits = roomy
			keys, pack := h.store.NewBatch(), &Slab{Id: entry.NewID(1, 1<<20), Writer: 1, Kind: SlabKind_SLAB_KIND_PACK}
			apply := func(batch *Batch) (took time.Duration) {
				h.index++
				began := time.Now()
				results := h.shard.Apply(keys, h.index, h.now, batch)
				if took = time.Since(began); results[0].Outcome != Outcome_OUTCOME_DONE {
					b.Fatal(results[0])
				}
				h.shard.Flush(keys)
				h.shard.hot.Commit()
				return took
			}
			var took time.Duration
			for b.Loop() {
				var changes []*Change
				for i := range extents {
					chunk := h.chunk(&Slab{Id: entry.NewID(1, 1<<21+uint64(i%4))}, 200)
					chunk.Chunk.Macs, chunk.Chunk.Compression = make([]byte, 14), &entry.Compression{PlainEnds: []uint32{1000}, StoredEnds: []uint32{200}}
					changes = append(changes, &Change{Target: &Target{Name: "b/f"}, Key: h.key(""), Writer: 1, Chunks: []*NewChunk{chunk}})
				}
				apply(batchOf(changes...))
				e, _, _ := h.shard.locate(changes[0].Target)
				took += apply(&Batch{Commands: []*Command{{Kind: &Command_Swap{h.prepare(e, h.shard.extentsIn(e, e.Size-1000*int64(extents), e.Size), pack)}}}})
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(took)/float64(b.N*extents), "ns/extent")
		})
	}
}
