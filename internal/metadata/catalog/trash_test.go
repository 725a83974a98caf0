package catalog

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
)

func (h *harness) setTrash(bucket string, kept time.Duration) {
	rules := h.view().rules.current().CloneVT()
	rules.Revision++
	rules.Settings = rules.SettingsWith(bucket, &entry.BucketSettings{Bucket: bucket, TrashSeconds: new(uint32(kept / time.Second))})
	h.do(&Command_AdoptRules{rules})
}

// hidden lists the hidden names that begin with a mark and a prefix.
func (h *harness) hidden(prefix string) []*Listed {
	if !entry.IsTrashName(prefix) {
		return nil
	}
	return h.ask(&Query_List{&List{Prefix: prefix, Limit: MaxListPage}}).Listed
}

// takeFromTrash restores or purges the last deletion of a name.
func (h *harness) takeFromTrash(verb Verb, name, destination string) *Result {
	e, _ := h.file(entry.TrashMark + name)
	return h.change(&Change{Verb: verb, Target: TrashTarget(entry.BucketOf(name), e.GetId()), Destination: destination})
}

// playTrash has the scripts' verbs for the trash. The others reach the last deletion of NAME as ~NAME.
func (s *script) playTrash(verb, subject string, o options) string {
	switch verb {
	case "trash":
		kept, _ := time.ParseDuration(o["for"])
		s.setTrash(subject, kept)
		return "done"
	case "undelete":
		return outcome(s.takeFromTrash(Verb_VERB_RENAME, subject, o["to"]))
	case "purge":
		return outcome(s.takeFromTrash(Verb_VERB_DELETE, subject, ""))
	case "trashed":
		var files []string
		for _, listed := range s.hidden(entry.TrashMark + subject) {
			name, _, _ := entry.CutTrashName(listed.Name[len(entry.TrashMark):])
			files = append(files, fmt.Sprintf("%s:%d", name, listed.Info.GetSize()))
		}
		return cmp.Or(strings.Join(files, " "), "nothing")
	}
	return "no such verb"
}

// checkTrash holds that the trash's sums and names agree with its files, and that each back-reference leads to its extent's owner.
func checkTrash(t rapid.TB, v *View) {
	var files, bytes int64
	v.scanEntries(0, func(e *entry.Entry) bool {
		var stored int64
		for _, x := range v.extentsIn(e, 0, entry.MaxSize) {
			stored += 3 * (x.Length - x.SavedBytes())
			if owner := load[BackRef](v.r, backRefSpace.key(x.Chunk.Slab, uint64(x.Chunk.Offset))); !x.Chunk.Staged && owner.GetFile() != e.Id {
				t.Fatalf("the extent %v of file %d has the back-reference %v", x, e.Id, owner)
			}
		}
		if e.Trashed != nil {
			files, bytes = files+1, bytes+stored
		}
		return true
	})
	named := len(firstKeys(v.r, bindingKey(entry.TrashMark), bindingKey(PastGroup(entry.TrashMark)), MaxPage))
	if v.summary.TrashFiles != files || v.summary.TrashBytes != bytes || int64(named) != files {
		t.Fatalf("the trash has %d files of %d bytes, %d names, and the summary %v", files, bytes, named, v.summary)
	}
}

func TestATrashTargetLeadsOnlyIntoItsOwnTrash(t *testing.T) {
	h := newHarness(time.Minute)
	h.setTrash("logs", time.Hour)
	live := h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "logs/f"}}).Info.File
	h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "logs/f"}})
	trashed, _ := h.file("~logs/f")
	for _, target := range []*Target{TrashTarget("logs", live), TrashTarget("log", trashed.Id), TrashTarget("logs2", trashed.Id)} {
		if got := h.change(&Change{Verb: Verb_VERB_DELETE, Target: target}).Outcome; got != Outcome_OUTCOME_RETIRED {
			t.Errorf("a purge of %v ended with %v", target, got)
		}
	}
	if counted := h.view().Ask(CensusQuery(0)).Counted; len(counted) != 1 || counted[0].File != live {
		t.Errorf("a backup would take %v", counted)
	}
	h.settings.Shards = entry.MaxShards // Every name now belongs to another shard.
	if links := h.ask(&Query_RemoteLinks{&Page{}}).RemoteLinks; len(links) != 1 || links[0].Pointer.File != live {
		t.Errorf("a recovery would look for the names %v", links)
	}
}

func TestAFrozenFileIsDoomedOnlyUntilItThawsOrExpires(t *testing.T) {
	for _, expires := range []bool{false, true} {
		h := newHarness(time.Minute)
		h.setTrash("b", time.Hour)
		file := h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "b/f"}, Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}).Info.File
		pointer := &Pointer{File: file, Generation: file}
		h.do(&Command_Freeze{&Freeze{Transaction: 7, Pointer: pointer}})
		if doomed := h.hidden("~b/"); len(doomed) != 1 || doomed[0].Info != nil {
			t.Errorf("a listing would wait for %v", doomed)
		}
		if expires {
			h.now = h.now.Add(time.Minute)
			h.do(&Command_Sweep{&Sweep{}})
		}
		h.do(&Command_Thaw{&Thaw{Transaction: 7, Pointer: pointer, Committed: expires}})
		if checkTrash(t, h.view()); h.view().summary.TrashFiles != 0 {
			t.Error("a file that was not replaced is in the trash")
		}
	}
}

func TestATrashOutlastsTheRootGroupsRecovery(t *testing.T) {
	h := newHarness(time.Minute)
	h.setTrash("b", time.Hour)
	h.do(&Command_GiveUpRules{h.view().rules.current().Revision})
	if rules := h.view().rules.current(); rules.Revision != 0 || rules.TrashFor("b/f") != time.Hour {
		t.Errorf("the shard goes by %v", rules)
	}
}
