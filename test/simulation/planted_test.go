package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// -planted shows that the checkers still catch bugs: all 42 in the run that journal/fault-runs.md records. It is
// off because it builds the product anew for each bug, and one took 555 seeds. Turn it on after a change to the
// simulation, or to code in which a bug is planted.
var plant = flag.Bool("planted", false, "build the product with each planted bug, and run seeds until one catches it")

// plantedBug is a few edits to the product, which exist only in a build's overlay.
type plantedBug struct {
	name string
	// caughtAs matches what the checker that ought to notice says.
	caughtAs string
	edits    []edit
}

// edit replaces text that stands exactly once in a file below internal.
type edit struct{ file, old, replacement string }

// The ways in which lost data shows.
const (
	wrongAnswer = `not linearizable|another answer|another's place|the follower got`
	lostBytes   = `fsck still finds \{Files:\d+ MissingChunks:[1-9]|no copy within reach|no fault excuses|still not been answered|lost its data`
	// Only TestWrongMetadata can find this.
	wrongFolders = `run on the wrong folders`
	// No checker says this. It sends a bug to TestLastMoment.
	lastMoment = `lost in the last moment`
	// Nor this, which sends one to TestCells.
	acrossCells = `lost between cells`
	// Nor this, which sends one to TestWrongFolders.
	withAMount = `lost with a mount`
	// Nor this, which sends one to TestPriming.
	withAPrimer = `lost with a primer`
	// Nor this, which sends one to TestOnTheGrid.
	onTheGrid = `lost on the grid`
	// Only TestSuspendedLeaders can find this.
	staleStamp = `stamped before its request`
	// Only TestRetention can find this.
	brokenRetention = `got round the retention`
	// Only TestTrash and TestUpgrading can find this.
	wrongTrash = `the trash (lacks|has too much|keeps|gave back|does not give up)`
)

func plantedBugs() []plantedBug {
	return []plantedBug{
		{"only the first slab that needs a primer gets it", lostBytes + `|` + withAPrimer, []edit{
			{"storage/chunks/primers.go", "]; !known {\n\t\t\t\toffset", "]; !known && !s.client.primers.Contains(r.Primer.Hash) {\n\t\t\t\toffset"},
		}},
		{"the trash takes a file's extents, but not their holds", lostBytes + `|no file is left|` + wrongTrash, []edit{
			{"metadata/catalog/trash.go", "clearLayout(from)", ""},
		}},
		{"a rename replaces a retained file", brokenRetention, []edit{
			{"metadata/catalog/transaction.go", "if s.breaksRetention(c.asChange(link), e, link) {", "if false {"},
		}},
		{"a file expires within its retention", brokenRetention, []edit{
			{"base/entry/lifetime.go", "e.retainedFrom(modifiedAt)", "0"},
		}},
		{"the roster forgets a retention that a shard has missed", brokenRetention, []edit{
			{"metadata/roster/rules.go", ", Retention: rule.Retention}", "}"},
		}},
		{"the trash outlasts a file's expiry", wrongTrash, []edit{
			{"base/entry/trash.go", "min(expiry, t.Until)", "t.Until"},
		}},
		{"a listing of the trash does not wait for renames", wrongTrash, []edit{
			{"metadata/catalog/transaction.go", "s.doom(e, link)", ""},
		}},
		{"a 412 binds only its own attempt", wrongAnswer, []edit{
			{"gateway/files/write.go", " Terms: w.terms,", ""},
		}},
		{"a move is guarded only in its name's shard", `a move has deleted lines`, []edit{
			{"metadata/catalog/moves.go", "e == nil && redirect.GetOutcome() != Outcome_OUTCOME_ELSEWHERE", "e == nil"},
		}},
		{"lifetime rounded down", `does not cover its file`, []edit{
			{"base/entry/lifetime.go", "later(padded, (unit-padded%unit)%unit)", "max(padded-padded%unit, expiry/Never*Never)"},
		}},
		{"holds not raised with the expiry", `does not cover its file`, []edit{
			{"metadata/catalog/horizon.go", "l.holds.extend(x.Chunk.Slab, until)", ""},
		}},
		{"files follow a rule only when the walk reaches them", wrongAnswer, []edit{
			{"metadata/catalog/entries.go", "if t.behindRules(e) {", "if false {"},
			{"metadata/catalog/rulechanges.go", "s.coverExpiry(e)", "s.rules.follow(e); s.coverExpiry(e)"},
		}},
		{"a longer rule brings an expired file back", wrongAnswer, []edit{
			{"base/entry/follow.go", " || e.ExpiresAt() <= at", ""},
		}},
		{"a shard skips the rules that it has missed", wrongAnswer, []edit{
			{"metadata/catalog/rulechanges.go", "change.Revision > t.current().Revision", "change.Revision == next.Unannounced[len(next.Unannounced)-1].Revision && change.Revision > t.current().Revision"},
		}},
		{"holds not raised with a rule", `does not cover its file`, []edit{
			{"metadata/catalog/rulechanges.go", "s.coverExpiry(e)", ""},
		}},
		{"extents dropped from the digest", wrongAnswer + `|wrong verdict`, []edit{
			{"base/entry/digest.go", "d.extents.Sum(nil)", "nil"},
		}},
		{"a repack forgets its sources' time indexes", `a read by time`, []edit{
			{"maintenance/repack/times.go", "s.indexes.Extend(", "entry.TimeIndexes(nil).Extend("},
		}},
		{"an overwrite gives its bytes the present time", `a read by time`, []edit{
			{"metadata/catalog/change.go", "entry.Date(laid, times.Cursor(), offset)", ""},
		}},
		{"tier dropped from the digest", `wrong verdict`, []edit{
			{"base/entry/digest.go", "numbers(nil, int64(e.Tier))", "nil"},
		}},
		{"deletion without a fence", lostBytes, []edit{
			{"metadata/catalog/lease.go", "return !t.isOpen(writer, c.Serial)", "return false"},
		}},
		{"an excluded shard names a slab", lostBytes, []edit{
			{"metadata/catalog/lease.go", "return slices.Contains(c.ExcludedShards, t.Shard)", "return false"},
		}},
		{"a silent shard is taken to hold nothing", lostBytes, []edit{
			{"metadata/catalog/slabs.go", "fenced := len(slab.UnfencedShards) == 0", "fenced := true"},
		}},
		{"a slab is cut to what the other shards committed", lostBytes, []edit{
			{"metadata/catalog/slabs.go", "max(c.Length, *slab.WrittenLength)", "c.Length"},
		}},
		{"cleanup after an unknown commit", lostBytes, []edit{
			{"storage/chunks/open.go", "// openSlab is", `func (c *Client) CleanUp(w Written) {
				for _, held := range w.slab.record.Copies {
					_ = c.stores.Delete(context.Background(), c.address(held.Store), []*store.CopyID{{Slab: w.Chunk.Slab, Copy: held.Id}})
				}
			}
			// openSlab is`},
			{"node/policy/rules.go", `"store.Delete": allow(&store.CopyList{}, metas`, `"store.Delete": allow(&store.CopyList{}, metas|gateways`},
			{"storage/store/witness.go", "seen != nil && seen.Timeline != timelineID", "seen != nil && timelineID != 0 && seen.Timeline != timelineID"},
			{"storage/chunks/open.go", "import (", `import ("fernhill.example/quarry/internal/storage/store"`},
			{"gateway/files/change.go", "info, err := s.committer.commit(ctx, w)", `info, err := s.committer.commit(ctx, w)
				for _, chunk := range w.body.written { if err != nil && w.uncertain { s.receiver.chunks.CleanUp(chunk) } }`},
		}},
		{"leases forgotten at failover", `lost its data`, []edit{
			{"maintenance/reclaim/timers.go", "if silent[key] >= lease.Length {", "if silent[key] >= lease.Length || term != t.term {"},
		}},
		{"a silent relay is trusted", `taken for down`, []edit{
			{"metadata/meta/relay.go", "if err != nil || response.Status != Status_STATUS_ANSWERED || !response.completeRoster(known) {", "if err != nil { return true }; if !response.completeRoster(known) {"},
		}},
		{"pins ignored", `lost its data`, []edit{
			{"metadata/catalog/hold.go", " || l.pinned(hold.Slab)", ""},
		}},
		{"a store answers before fsync", lostBytes, []edit{
			{"storage/slab/append.go", "if durability == Deferred {", "if true {"},
		}},
		{"the Raft log answers before fsync", wrongAnswer + `|log is damaged`, []edit{
			{"metadata/raftgroup/wal/segment.go", "return s.file.Sync()", "if s.frames > 1 { return nil }; return s.file.Sync()"},
		}},
		{"a vote from an old disk", wrongAnswer, []edit{
			{"metadata/raftgroup/election.go", "grant{vote, recoveryState, forgotten}", "grant{vote, Confirmed, forgotten}"},
		}},
		{"an old disk trusted", wrongAnswer, []edit{
			{"metadata/raftgroup/group.go", "g.recoveryState = Unconfirmed", "g.recoveryState = Confirmed"},
			// The marks and the stores would still stop it.
			{"metadata/raftgroup/marks.go", "if len(records) == 0 {", "if true {"},
			{"metadata/raftgroup/witnesses.go", "return objection.Kind == timeline.Objection_OBJECTION_NONE", "return objection.Kind != timeline.Objection_OBJECTION_TOO_FEW_STORES"},
		}},
		{"one clock trusted", wrongAnswer, []edit{
			{"metadata/raftgroup/clocks.go", "time.Duration(own-reached).Abs() <= clockTolerance", "true"},
		}},
		{"a name forgets its former files", wrongAnswer, []edit{
			{"metadata/catalog/names.go", "len(binding.GetPreviousShards()) == 0 ||", "true ||"},
		}},
		{"a fragment rebuilt as its neighbour", `disagrees with the others|` + wrongAnswer, []edit{
			{"storage/store/rebuild.go", "stripe.Recover(r.fragment, at, rest)", "stripe.Recover((r.fragment+1)%len(rest), at, rest)"},
		}},
		{"parity taken for data", wrongAnswer + `|` + lostBytes, []edit{
			{"storage/slab/stripe_read.go", "return cells[fragment]", "return cells[fragment+min(1, len(cells)-1-fragment)]"},
		}},
		{"a rack takes too many fragments", `too many fragments`, []edit{
			{"storage/placement/placement.go", "return stripeCaps(code, p.all.stores)", "return domain.Caps(code.Width(), code.Width())"},
		}},
		{"cold files forgotten while stores are few", `in the wrong code`, []edit{
			{"metadata/catalog/tier.go", "q.await(e, code+1)", ""},
		}},
		{"a bucket deleted behind its writers", `lost with its bucket`, []edit{
			{"metadata/catalog/shard.go", "max(s.summary.LeastRoster, c.RequireRoster)", "0"},
		}},
		{"the root group keeps no receipt", `did not take effect once`, []edit{
			{"metadata/meta/rootreceipts.go", "w.Set(key, rpc.Marshal(receipt))", "_ = rpc.Marshal(receipt)"},
		}},
		{"what lay between chosen parts kept", `no file is left`, []edit{
			{"metadata/catalog/edit.go", "l.drop(editSource(e).Id, *e.EditSource)", "if !e.Assembled { l.drop(editSource(e).Id, *e.EditSource) }"},
		}},
		{"a layout read in the middle of an edit", wrongAnswer + `|is not its parts`, []edit{
			{"metadata/catalog/filequery.go", "case e.EditPending():", "case false:"},
		}},
		{"a write in the middle of an edit", wrongAnswer, []edit{
			{"metadata/catalog/change.go", "e.EditPending() && (c.editsLayout() ||", "e.EditPending() && ("},
		}},
		{"a file grows long, and its holds stay short", `does not cover its file`, []edit{
			{"metadata/catalog/horizon.go", "e.PermanentHolds = true\n\t\tl.raiseHolds(e, before)", "e.PermanentHolds, _ = true, before"},
		}},
		{"strays never swept", `fsck still finds|no file is left`, []edit{
			{"maintenance/reclaim/orphans.go", "if len(orphans) == 0 {", "if true {"},
		}},
		{"strays deleted on a tally's word", lostBytes, []edit{
			{"maintenance/reclaim/orphans.go", "return !records.Disowns(held.Slab, held.Copy)", "return len(records.Found) < 0"},
		}},
		{"a moved copy not found by its store", `its records put`, []edit{
			{"metadata/catalog/places.go", "x.w.Set(placeKey(p.store, bin, slab), nil)", "if len(before) == 0 { x.w.Set(placeKey(p.store, bin, slab), nil) }"},
		}},
		{"a sealed copy still tallied as growing", `tallies of shard`, []edit{
			{"storage/slab/index.go", "known && old.length == h.length", "known"},
		}},
		{"outdated metadata is elected", wrongAnswer + `|` + wrongFolders, []edit{
			{"metadata/raftgroup/witnesses.go", "return objection.Kind == timeline.Objection_OBJECTION_NONE", "return objection.Kind != timeline.Objection_OBJECTION_TOO_FEW_STORES"},
		}},
		{"an idle group starts from a backup", wrongFolders, []edit{
			{"metadata/raftgroup/witnesses.go", "if len(t.Outdated) > 0 {", "if false {"},
		}},
		{"an empty voter counts as present", wrongAnswer + `|` + withAMount, []edit{
			{"metadata/raftgroup/election.go", "need := g.panelNeed()", "need := g.panelNeed(); if len(e.grants) == len(voters) { need = mostStores }"},
		}},
		{"empty folders commit among themselves", wrongAnswer + `|still not been answered|` + withAMount, []edit{
			{"metadata/raftgroup/marks.go", "2*len(emptied) > len(voters)", "len(emptied) > len(voters)"},
			{"metadata/raftgroup/witnesses.go", "if len(t.Outdated) > 0 {", "if false {"},
		}},
		{"a group that is away passes for current", wrongAnswer + `|still not been answered|` + withAMount, []edit{
			{"metadata/meta/witnesses.go", "if witnessed && ", "if witnessed && len(logs) > 0 && "},
		}},
		{"the marks never rise", wrongAnswer + `|` + wrongFolders, []edit{
			{"metadata/raftgroup/marks.go", "if len(records) == 0 {", "if true {"},
		}},
		{"a change is acknowledged before the stores know", wrongAnswer + `|` + lastMoment, []edit{
			{"metadata/meta/witnessed.go", "if !waits {", "if waits {\nresult, waits = c.Response, false\n}\nif !waits {"},
		}},
		{"rounds that flow are taken to confirm a read", wrongAnswer + `|` + onTheGrid, []edit{
			{"metadata/commit/rounds.go", "func (r *Rounds[R]) isEmpty()", "func (r *Rounds[R]) Flows() bool { return r.isOnGrid(r.rt.Elapsed()) }\n\nfunc (r *Rounds[R]) isEmpty()"},
			{"metadata/meta/witnessed.go", "return s.panels.Read(", "if len(queries) > 0 && s.rounds.Flows() {\nreturn s.host.Peek(group)\n}\nreturn s.panels.Read("},
		}},
		{"any earlier check of the time serves a stamp", staleStamp, []edit{
			{"metadata/commit/rounds.go", "case p.Dated && n != nil:", "case p.Dated:\np.Checked = 1\ncase p.Dated && n != nil:"},
		}},
		{"stores forget what they have witnessed", wrongAnswer + `|` + wrongFolders, []edit{
			{"storage/store/witness_save.go", "if w.saved[file] >= changes {", "if w.saved[file] >= changes || true {"},
		}},
		{"a new leader ignores the tails", wrongAnswer + `|` + lastMoment, []edit{
			{"metadata/raftgroup/election.go", "if !g.sealed(need) {", "if false {"},
		}},
		{"a store trusts a stamp without its entry", `vouches for bytes that it never got`, []edit{
			{"base/timeline/once.go", "return Stretch{}, false", "return s, true"},
		}},
		{"a tail is not saved", wrongAnswer + `|` + lastMoment, []edit{
			{"storage/store/witness_save.go", "case answer.TailsUnsaved && w.saveInRing(ctx, changes) == nil:", "case answer.TailsUnsaved:"},
		}},
		{"a ring is read only up to its first record", wrongAnswer + `|` + lastMoment, []edit{
			{"storage/store/witness_ring.go", "lap != 0 && number != lap", "lap != 0"},
		}},
		{"any tail passes for one that the log has", wrongAnswer + `|` + lastMoment, []edit{
			{"metadata/raftgroup/tail.go", "t.LastIndex <= witnessed", "witnessed > 0"},
		}},
		{"a shard takes its new cell's panel in one step", wrongAnswer + `|` + acrossCells, []edit{
			{"metadata/witness/panel.go", "Members: members, Former: current.Members}", "Members: members}"},
		}},
		{"the old cell's panel does not count during a move", wrongAnswer + `|` + acrossCells, []edit{
			{"metadata/witness/quorum.go", "{p.GetMembers(), p.GetFormer()}", "{p.GetMembers()}"},
		}},
		{"a shard leaves the old panel before that has heard of it", wrongAnswer + `|` + acrossCells, []edit{
			{"metadata/meta/panels.go", "s.trialPolls.Add(witness.QuorumOf(joint),", "s.trialPolls.Add(witness.Quorum{joint.Members},"},
			{"metadata/meta/panels.go", " && s.witnessAll(ctx, group) && ", " && "},
		}},
		{"no pause grows", `a storm`, []edit{
			{"base/task/wait.go", "b.last = min(max(2*b.last, b.First), b.Longest)", "b.last = b.First"},
		}},
		{"a store spins while it is out of touch", `a storm`, []edit{
			{"maintenance/reclaim/orphans.go", "if !s.Meta.InTouch() {", "for !s.Meta.InTouch() && task.Sleep(ctx, s.Runtime, time.Millisecond) {"},
		}},
		{"every store sweeps without end", `a storm`, []edit{
			{"maintenance/reclaim/orphans.go", "if errors.Is(err, errMoreOrphans) {", "for task.Sleep(ctx, s.Runtime, 30*time.Millisecond) { _, _ = s.round(ctx)"},
		}},
		{"stripes left short", `lack a fragment`, []edit{
			{"maintenance/repair/restripe.go", "s.shortLeft = mostShortRestripes", ""},
		}},
	}
}

// plantedOutageBugs each undo a fix that only TestOutages reaches.
func plantedOutageBugs() []plantedBug {
	return []plantedBug{
		{"a request outlives its receipt", wrongAnswer, []edit{
			{"metadata/catalog/late.go", "if deadline == 0 ||", "if true ||"},
			{"metadata/catalog/late.go", "case command.GetAwaitedAt() == 0:", "case true:"},
		}},
		{"an abandoned request is never superseded", `abandoned request has undone`, []edit{
			{"metadata/catalog/late.go", "case command.GetAwaitedAt() == 0:", "case true:"},
		}},
		{"no store probes its disk", `overlooks the dead disk`, []edit{
			{"storage/store/server.go", "s.engine.Probe(ctx, s.rt)", "s.rt.Wait(ctx, nil, task.Forever)"},
		}},
		{"a long body's copies are not looked at again", `acknowledged without its copies`, []edit{
			{"gateway/files/restore.go", "if len(lacking) == 0 {", "if len(lacking) >= 0 {"},
		}},
	}
}

// plantedUpgradeBugs each skip the gate of the cluster's version.
func plantedUpgradeBugs() []plantedBug {
	return []plantedBug{
		{"a gateway has a refusal noted before the upgrade has finished", `has passed the gate`, []edit{
			{"gateway/files/refusals.go", "Allows(protocol.RefusedRepeats)", "Allows(protocol.Oldest)"},
		}},
		{"a shard stores a new field that nobody has sent", `has passed the gate: it is in a replica's records`, []edit{
			{"metadata/catalog/repeats.go", "a.GetBeganAt() == 0 || !l.summary.Allows(protocol.RefusedRepeats)", "!l.summary.Allows(protocol.Oldest)"},
		}},
		{"a shard adopts its leader's version, not the cluster's", `gave up on a sound disk: .*too old`, []edit{
			{"maintenance/upgrade/upgrade.go", "version := client.Roster().ClusterVersion", "var version uint32\nfor _, n := range client.Roster().Nodes { version = max(version, n.NewestVersion) }"},
		}},
		{"an upgrade finishes with an old node", `has risen|too old|was refused: .* speaks`, []edit{
			{"metadata/roster/version.go", "case n.NewestVersion < version:", "case false:"},
		}},
		{"a new leader raises the version by itself", `has risen|too old|was refused: .* speaks`, []edit{
			{"metadata/meta/failuredetector.go", "LeastVersion: s.speaks.Oldest", "LeastVersion: s.speaks.Newest"},
		}},
	}
}

// TestPlantedBugs proves that the simulation can fail. Without the flag it only
// checks that each bug still fits the code, as building them all takes minutes.
func TestPlantedBugs(t *testing.T) {
	for i, bug := range slices.Concat(plantedBugs(), plantedOutageBugs(), plantedUpgradeBugs()) {
		t.Run(bug.name, func(t *testing.T) {
			overlay := bug.overlay(t)
			if !*plant {
				return
			}
			binary := filepath.Join(t.TempDir(), "planted.test")
			if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary).CombinedOutput(); err != nil {
				t.Fatalf("the bug does not build: %v\n%s", err, output)
			}
			test := "TestSeeds$"
			if strings.Contains(bug.caughtAs, wrongFolders) {
				test = "TestWrongMetadata$"
			} else if strings.Contains(bug.caughtAs, lastMoment) {
				test = "TestLastMoment$"
			} else if strings.Contains(bug.caughtAs, acrossCells) {
				test = "TestCells$"
			} else if strings.Contains(bug.caughtAs, onTheGrid) {
				test = "TestOnTheGrid$"
			} else if strings.Contains(bug.caughtAs, withAMount) {
				test = "TestWrongFolders$"
			} else if strings.Contains(bug.caughtAs, withAPrimer) {
				test = "TestPriming$"
			} else if bug.caughtAs == staleStamp {
				test = "TestSuspendedLeaders$"
			} else if bug.caughtAs == brokenRetention {
				test = "TestRetention$"
			} else if strings.Contains(bug.caughtAs, wrongTrash) {
				test = "TestTrash$"
			} else if i >= len(plantedBugs())+len(plantedOutageBugs()) {
				test = "TestUpgrading$"
			} else if i >= len(plantedBugs()) {
				test = "TestOutages$"
			}
			// The exit code says no more than the output.
			output, _ := exec.CommandContext(t.Context(), binary,
				"-test.run="+test, "-seeds=3000", "-failures=3000", "-until="+bug.caughtAs).CombinedOutput()
			caught := regexp.MustCompile(`.*(` + bug.caughtAs + `).*`).Find(output)
			if caught == nil {
				t.Fatalf("not caught as %q:\n%s", bug.caughtAs, output)
			}
			t.Logf("%s: %.200s", regexp.MustCompile(`\d+ seeds, \d+ failed`).Find(output), caught)
		})
	}
}

// overlay writes the edited files, and returns the path of what -overlay takes.
func (bug plantedBug) overlay(t *testing.T) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, e := range bug.edits {
		original, err := filepath.Abs(filepath.Join("..", "..", "internal", e.file))
		check(t, err)
		from, edited := original, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		if replaced[original] != "" {
			from = edited
		}
		source, err := os.ReadFile(from)
		check(t, err)
		if count := strings.Count(string(source), e.old); count != 1 {
			t.Fatalf("%q stands %d times in %s: plant the bug anew", e.old, count, e.file)
		}
		check(t, os.WriteFile(edited, []byte(strings.Replace(string(source), e.old, e.replacement, 1)), 0o600))
		replaced[original] = edited
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	check(t, err)
	path := filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
