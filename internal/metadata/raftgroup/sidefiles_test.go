package raftgroup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/test/rig"
)

// shard is a real shard, whose commands bring their own time.
type shard struct{ *catalog.Shard }

func (s shard) Apply(w kv.Writer, index uint64, _ time.Time, command []byte) any {
	var batch catalog.Batch
	if err := batch.UnmarshalVT(command[8:]); err != nil {
		panic(err)
	}
	return s.Shard.Apply(w, index, sim.Epoch().Add(time.Duration(binary.BigEndian.Uint64(command))), &batch).Unpack()
}

func (shard) Applied() {}

// notes is the model of a shard's receipts: a key that is remembered again gets the note that it got first.
type notes struct {
	*cluster
	now   time.Duration
	given []note
	// step, if set, is told of each change that a checkpoint makes to a disk or a store, before it is made.
	step func(n *node, what string)
}

type note struct {
	text string
	at   time.Duration
}

func withShards(c *cluster) *notes {
	m := &notes{cluster: c}
	c.segmentBytes = 32 << 10
	c.adapt = func(n *node, config *raftgroup.Config) {
		step := func(what string) {
			if m.step != nil {
				m.step(n, what)
			}
		}
		config.Dir, config.Store = steppingDir{config.Dir, step}, steppingStore{config.Store, step}
		config.NewMachine = func(group uint32, state kv.Reader) raftgroup.Machine {
			if group == theGroup {
				n.machines++
			}
			return shard{catalog.NewShard(catalog.Settings{Shard: 1, Shards: 1, Granularity: time.Minute}, state)}
		}
	}
	for _, n := range c.nodes {
		c.crash(n)
		c.start(n)
	}
	return m
}

// commit repeats its commands until they are answered, and meanwhile starts the nodes that have crashed.
func (m *notes) commit(commands ...*catalog.Command) (results []*catalog.Result) {
	encoded, err := (&catalog.Batch{Commands: commands}).MarshalVT()
	m.must(err)
	m.until("an answer", func() bool {
		for _, n := range m.nodes {
			if !n.process.Alive() {
				m.start(n)
			} else if host := n.host; n.leads() {
				m.on(n, func(ctx context.Context) {
					result, _ := host.Propose(ctx, theGroup, append(binary.BigEndian.AppendUint64(nil, uint64(m.now)), encoded...))
					results, _ = result.([]*catalog.Result)
				})
			}
		}
		return results != nil
	})
	return results
}

// remember offers a new note under each of the keys from one on, and holds the answers against the model.
func (m *notes) remember(from, to int) {
	m.serial++
	offered := fmt.Sprint("note ", m.serial)
	var commands []*catalog.Command
	for key := from; key < to; key++ {
		remember := &catalog.Remember{Key: fmt.Appendf(nil, "%016d", key), Note: offered}
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_Remember{Remember: remember}})
	}
	for i, result := range m.commit(commands...) {
		if from+i == len(m.given) {
			m.given = append(m.given, note{offered, m.now})
		}
		m.check(result.GetInfo().GetTag() == m.given[from+i].text, "key %d got %v, and not %q", from+i, result, m.given[from+i].text)
	}
}

func (m *notes) add(count int) { m.remember(len(m.given), len(m.given)+count) }

func (m *notes) repeatAll() {
	m.remember(slices.IndexFunc(m.given, func(n note) bool { return m.now-n.at <= catalog.IdempotencyWindow }), len(m.given))
}

// pass lets time pass, with so many new keys after each step.
func (m *notes) pass(step time.Duration, counts ...int) {
	for _, count := range counts {
		m.now += step
		m.commit(catalog.SweepCommand())
		m.add(count)
	}
}

func (m *notes) adoptSideFiles() {
	m.commit(&catalog.Command{Kind: &catalog.Command_AdoptVersion{AdoptVersion: protocol.SideFiles}})
}

func (n *node) sideFiles() []string {
	return slices.DeleteFunc(n.disk.Names(), func(name string) bool { return !strings.HasPrefix(name, sidefile.NamePrefix) })
}

type steppingDir struct {
	disk.Dir
	step func(what string)
}

func kindOf(name string) string {
	if !strings.HasPrefix(name, sidefile.NamePrefix) {
		return "log"
	}
	return name[len("side-7-"):strings.LastIndex(name, "-")]
}

func (d steppingDir) Create(name string) (disk.File, error) {
	d.step("create " + kindOf(name))
	file, err := d.Dir.Create(name)
	if err != nil || kindOf(name) == "log" {
		return file, err
	}
	return steppingFile{file, func(what string) { d.step(what + kindOf(name)) }}, nil
}

func (d steppingDir) Remove(name string) error {
	d.step("remove " + kindOf(name))
	return d.Dir.Remove(name)
}

func (d steppingDir) Rename(from, to string) error {
	d.step("rename " + kindOf(from))
	return d.Dir.Rename(from, to)
}

func (d steppingDir) Sync() error {
	d.step("sync the folder")
	return d.Dir.Sync()
}

type steppingFile struct {
	disk.File
	step func(what string)
}

func (f steppingFile) WriteAt(from []byte, offset int64) (int, error) {
	f.step("write ")
	return f.File.WriteAt(from, offset)
}

func (f steppingFile) Sync() error {
	f.step("sync ")
	return f.File.Sync()
}

type steppingStore struct {
	kv.Store
	step func(what string)
}

func (s steppingStore) NewBatch() kv.Batch { return steppingBatch{s.Store.NewBatch(), s.step} }

func (s steppingStore) Flush() {
	s.step("flush the store")
	s.Store.Flush()
}

type steppingBatch struct {
	kv.Batch
	step func(what string)
}

func (b steppingBatch) Commit() {
	b.step("commit to the store")
	b.Batch.Commit()
	b.step("go on after a commit")
}

func TestReceiptsOutlastACrashAtEveryStepOfACheckpoint(t *testing.T) {
	crashAtEveryStep(t, []string{
		"create receipts", "write receipts", "sync receipts", "remove receipts", "create receipts-index", "write receipts-index", "sync receipts-index",
		"remove receipts-index", "sync the folder", "commit to the store", "go on after a commit", "flush the store", "rename log",
	}, func(m *notes) {
		m.add(100)
		m.adoptSideFiles()
		m.pass(time.Second, 700, 1)
		m.pass(3*time.Minute, 30, 700, 1)
		m.repeatAll()
		m.pass(3*time.Minute, 1, 200, 700)
		m.sleep(15 * time.Second)
		m.repeatAll()
		m.step = nil
		m.crash(m.nodes[0])
		m.repeatAll()
	})
}

// The only replica has nobody to catch up from. It crashes at one step after another, and once more soon after the start. Either
// its store has just flushed itself and the disk loses what was not synced, or the disk keeps all and the store loses what it may.
func crashAtEveryStep(t *testing.T, wantedSteps []string, play func(*notes)) {
	rig.SkipUnderRaceDetector(t)
	t.Parallel()
	crashedAt := map[string]bool{}
	for run, crashed := 2, true; crashed; run++ {
		at, cutsPower := run/2, run%2 == 0
		crashed = false
		if _, err := playSeed(uint64(at/8), 1, func(c *cluster) {
			m, steps, again := withShards(c), 0, at+1+c.world.Rand().IntN(20)
			m.step = func(n *node, what string) {
				if steps++; steps != at && steps != again {
					return
				}
				crashed, crashedAt[what] = true, true
				if n.process.Pause(); cutsPower {
					n.store.Flush()
				} else {
					n.disk = n.disk.Clone()
				}
				c.world.After(0, func() { c.crash(n) })
				task.Sleep(context.Background(), n.process, time.Hour)
			}
			play(m)
		}); err != nil {
			t.Fatalf("a crash at step %d: %v", at, err)
		}
	}
	for _, what := range wantedSteps {
		if !crashedAt[what] {
			t.Errorf("no crash came before the step %q", what)
		}
	}
}

// The third replica gets its snapshot from one whose receipts lie partly in the store, as they have come with a snapshot too.
func TestReceiptsTravelWithSnapshots(t *testing.T) {
	play(t, 3, func(c *cluster) {
		m := withShards(c)
		m.add(100)
		m.adoptSideFiles()
		m.pass(time.Minute, 4000, 100) // That fills a layer.
		for _, n := range c.nodes {
			c.crash(n)
			c.wipe(n)
			c.start(n)
			for began := c.world.Elapsed(); n.machines == 0 && c.world.Elapsed() < began+timeout; c.sleep(50 * time.Millisecond) {
				m.pass(time.Second, 20)
			}
			if leader := c.settle(c.nodes...); leader != n {
				c.transfer(leader, n)
			}
			m.pass(time.Minute, 300)
			m.repeatAll()
		}
		for _, n := range c.nodes {
			c.crash(n)
		}
		m.repeatAll()
	})
}

func TestOldSideFilesGoFromAnIdleNode(t *testing.T) {
	play(t, 1, func(c *cluster) {
		m := withShards(c)
		m.adoptSideFiles()
		m.pass(3*time.Minute, 5, 5)
		c.until("a saved layer", func() bool { return len(c.nodes[0].sideFiles()) == 3 })
		m.now += time.Hour
		m.commit(catalog.SweepCommand())
		c.until("the files to go", func() bool { return len(c.nodes[0].sideFiles()) == 0 })
	})
}

func TestAReplicaWithADamagedSideFileDoesNotStart(t *testing.T) {
	play(t, 1, func(c *cluster) {
		m, n := withShards(c), c.nodes[0]
		m.adoptSideFiles()
		m.pass(3*time.Minute, 5, 5, 5)
		c.until("saved layers", func() bool { return len(n.sideFiles()) == 5 })
		c.sleep(time.Second)
		n.store.Flush()
		c.crash(n)
		restore, names := c.backUp(n), n.sideFiles()
		for _, name := range names {
			content, err := disk.ReadFile(n.disk.Mount(c.director), name)
			c.must(err)
			other := names[slices.IndexFunc(names, func(other string) bool { return other != name && kindOf(other) == kindOf(name) })]
			foreign, err := disk.ReadFile(n.disk.Mount(c.director), other)
			c.must(err)
			for damage, content := range [][]byte{nil, content[:len(content)-1], foreign, make([]byte, len(content))} {
				if dir := n.disk.Mount(c.director); content == nil {
					c.must(dir.Remove(name))
				} else {
					c.must(disk.Replace(dir, name, content))
				}
				before := n.sideFiles()
				err := c.open(n, nil)
				c.check(errors.Is(err, sidefile.ErrDamaged) && slices.Equal(before, n.sideFiles()), "with damage %d to %s, the start gave %v", damage, name, err)
				c.crash(n)
				restore()
			}
		}
		m.repeatAll()
	})
}

func TestAHostHaltsIfASideFileCannotBeSaved(t *testing.T) {
	play(t, 1, func(c *cluster) {
		m, n := withShards(c), c.nodes[0]
		m.adoptSideFiles()
		m.step = func(n *node, what string) {
			if what == "sync receipts" {
				n.disk.SyncFailures = 1
			}
		}
		m.add(5)
		c.until("the host to halt", func() bool { return n.ended })
		c.check(n.err != nil, "it has ended without an error")
		m.step, n.disk.SyncFailures = nil, 0
		n.store.Flush()
		c.crash(n)
		m.repeatAll()
	})
}
