package catalog

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

func (h *harness) setQuota(bucket string, bytes int64) {
	rules := h.view().rules.current().CloneVT()
	rules.Revision++
	rules.Settings = rules.SettingsWith(bucket, rules.Changed(bucket, &entry.BucketSettings{QuotaBytes: &bytes}))
	h.do(&Command_AdoptRules{rules})
}

func (h *harness) openSlab() *Slab {
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	return h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
}

// checkUsage recounts the files that the usage is said to include, and returns what each bucket is charged.
func checkUsage(t rapid.TB, v *View) (charged map[string]int64) {
	got, want, charged := map[string]int64{}, map[string]int64{}, map[string]int64{}
	v.scanEntries(0, func(e *entry.Entry) bool {
		name := e.Links[max(slices.IndexFunc(e.Links, func(l *entry.Link) bool { return !l.Guest }), 0)].Name
		switch bucket := entry.BucketOf(strings.TrimPrefix(name, entry.UploadMark)); {
		case e.Id > v.summary.UsageCountedTo:
		case entry.IsUpload(name):
			want[bucket+" uploads"] += e.Size
		case e.Trashed != nil:
			want[bucket+" trash"] += e.Size
		default:
			want[bucket+" files"]++
			want[bucket+" bytes"] += e.Size
		}
		return true
	})
	all, _ := v.Usage()
	for _, u := range all {
		got[u.Bucket+" files"], got[u.Bucket+" bytes"], charged[u.Bucket] = u.Files, u.Bytes.Int64(), u.Charged()
		got[u.Bucket+" trash"], got[u.Bucket+" uploads"] = u.TrashBytes.Int64(), u.UploadBytes.Int64()
	}
	isZero := func(_ string, n int64) bool { return n == 0 }
	maps.DeleteFunc(got, isZero)
	if maps.DeleteFunc(want, isZero); !maps.Equal(got, want) {
		t.Fatalf("the usage is %v, and a recount finds %v", got, want)
	}
	return charged
}

func TestUsageIsARecountAndAFullBucketNeverGrows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(time.Minute).withLimits(drawLimits(t))
		slab, names := h.openSlab(), rapid.SampledFrom([]string{"a/1", "a/2", "b/1", "b/2"})
		upload, full := entry.UploadName("a/1", strings.Repeat("0", entry.UploadIDBytes)), false
		change := func(t *rapid.T, c *Change) {
			if c.Writer = 1; c.Verb <= Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_PUT_PART {
				c.Chunks = []*NewChunk{h.chunk(slab, rapid.Int64Range(1, 20).Draw(t, "bytes"))}
			}
			_, whole := h.view().Usage()
			before := checkUsage(t, h.view())
			h.commit(c)
			// A link that was made earlier may inherit a file, but that adds nothing to the cluster.
			if after := checkUsage(t, h.view()); full && whole && after["a"] > before["a"] && after["a"]+after["b"] > before["a"]+before["b"] {
				t.Fatalf("a full bucket has grown from %v to %v by %v", before, after, c)
			}
		}
		anyChange := func(t *rapid.T) {
			change(t, &Change{
				Verb: Verb(rapid.Int32Range(0, int32(Verb_VERB_RENAME)).Draw(t, "verb")), Target: &Target{Name: names.Draw(t, "name")}, Destination: names.Draw(t, "to"),
				Offset: rapid.Int64Range(0, 30).Draw(t, "offset"), Expiry: rapid.SampledFrom([]*entry.Expiry{nil, {Ttl: int64(time.Hour)}}).Draw(t, "expiry"),
			})
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				for range 8 {
					anyChange(t)
				}
			},
			"part": func(t *rapid.T) {
				h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: upload}, Conditions: &Conditions{NoneMatch: []string{"*"}}})
				change(t, &Change{Verb: Verb_VERB_PUT_PART, Target: &Target{Name: upload}, Offset: rapid.Int64Range(1, 2).Draw(t, "part")})
			},
			"complete": func(*rapid.T) {
				begun := h.do(&Command_Change{&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: upload}, Destination: "a/1", Key: h.key("")}})
				if begun.Transaction != nil {
					h.transact(begun.Transaction, &Assembly{Parts: []*ChosenPart{{Number: 1}}})
				}
			},
			"trash": func(t *rapid.T) {
				h.setTrash(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "bucket"), time.Hour)
				full = false
			},
			"undelete": func(t *rapid.T) { h.takeFromTrash(Verb_VERB_RENAME, names.Draw(t, "name"), names.Draw(t, "to")) },
			"fill": func(*rapid.T) {
				h.setQuota("a", 1)
				h.do(&Command_SetFullBuckets{&FullBuckets{Buckets: []*FullBucket{{Bucket: "a", QuotaBytes: 1}}}})
				full = true
			},
			"count amid unflushed changes": func(t *rapid.T) {
				var commands []*Command
				for _, verb := range rapid.SliceOfN(rapid.SampledFrom([]Verb{Verb_VERB_APPEND, Verb_VERB_DELETE}), 1, 4).Draw(t, "verbs") {
					c := &Change{Verb: verb, Target: &Target{Name: names.Draw(t, "name")}, Key: h.key(""), Writer: 1}
					if verb == Verb_VERB_APPEND {
						c.Chunks = []*NewChunk{h.chunk(slab, 3)}
					}
					commands = append(commands, &Command{Kind: &Command_Change{c}}, &Command{Kind: &Command_CountUsage{true}})
				}
				h.apply(commands...)
			},
			"sweep": func(*rapid.T) {
				h.now = h.now.Add(25 * time.Minute)
				h.apply(SweepCommand())
			},
			"restart": func(*rapid.T) { h.restart() },
			"":        func(t *rapid.T) { checkUsage(t, h.view()) },
		})
	})
}

func TestUsageOutlastsSparseFilesOfMoreThan64Bits(t *testing.T) {
	const files = 1<<14 + 1
	h := newHarness(time.Minute)
	each := func(verb Verb, size int64) {
		commands := make([]*Command, files)
		for i := range commands {
			commands[i] = &Command{Kind: &Command_Change{&Change{Verb: verb, Target: &Target{Name: fmt.Sprint("a/", i)}, Offset: size, Key: h.key("")}}}
		}
		h.apply(commands...)
	}
	each(Verb_VERB_PUT, 0)
	pages := 1
	for ; h.do(&Command_CountUsage{true}).SweepAgain; pages++ {
	}
	if pages < files/MaxPage {
		t.Errorf("all files were counted in %d commits", pages)
	}
	for _, step := range [][2]int64{{entry.MaxSize, math.MaxInt64}, {1, files}} {
		each(Verb_VERB_TRUNCATE, step[0])
		if usage, whole := h.view().Usage(); !whole || usage[0].Files != files || usage[0].Charged() != step[1] {
			t.Errorf("files of %d bytes have the usage %v", step[0], usage)
		}
	}
}
