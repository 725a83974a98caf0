package raftgroup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/test/rig"
)

// bulky is a machine for which each command makes a large save due.
type bulky struct {
	raftgroup.Machine
	due  bool
	save sidefile.Save
}

func (b *bulky) Apply(w kv.Writer, _ uint64, _ time.Time, command []byte) any {
	w.Set([]byte("last"), command)
	b.due = true
	return nil
}

func (b *bulky) OpenParts(*sidefile.Folder) ([]sidefile.Part, error) { return []sidefile.Part{b}, nil }
func (*bulky) Over(stored kv.Snapshot) kv.Snapshot                   { return stored }
func (*bulky) Export() sidefile.Export                               { return nil }

func (b *bulky) Commit() sidefile.Backlog {
	if !b.due {
		return sidefile.Backlog{}
	}
	return sidefile.Backlog{Rewritten: 1 << 20, Due: true}
}

func (b *bulky) Freeze() sidefile.Save {
	if !b.due {
		return func(folder *sidefile.Folder) ([]*sidefile.File, error) { return folder.Files("bulk"), nil }
	}
	b.due = false
	return b.save
}

// withBulk starts the only node again, with such a machine in each of the groups. The result gives each a command.
func withBulk(c *cluster, groups []uint32, wrap func(disk.Dir) disk.Dir, save sidefile.Save) (proposeToEach func()) {
	n := c.nodes[0]
	c.adapt = func(_ *node, config *raftgroup.Config) {
		config.SideDir, config.Founding = wrap(config.Dir), map[uint32][]uint64{}
		for _, group := range groups {
			config.Founding[group] = []uint64{n.id}
		}
		config.NewMachine = func(uint32, kv.Reader) raftgroup.Machine { return &bulky{Machine: &list{}, save: save} }
	}
	c.crash(n)
	c.start(n)
	return func() {
		for _, group := range groups {
			c.until("an answer", func() (answered bool) {
				c.on(n, func(ctx context.Context) {
					_, err := n.host.Propose(ctx, group, []byte("command"))
					answered = err == nil
				})
				return answered
			})
		}
	}
}

func TestLargeDrainsThatAreDueTogetherTakeTurns(t *testing.T) {
	play(t, 1, func(c *cluster) {
		groups, running, most, saved := []uint32{20, 21, 22, 23, 24, 25}, 0, 0, 0
		proposeToEach := withBulk(c, groups, func(dir disk.Dir) disk.Dir { return dir }, func(*sidefile.Folder) ([]*sidefile.File, error) {
			running++
			most = max(most, running)
			task.Sleep(context.Background(), c.nodes[0].process, time.Second)
			running, saved = running-1, saved+1
			return nil, nil
		})
		proposeToEach()
		c.until("all saves", func() bool { return saved == len(groups) })
		c.check(most == 2, "%d drains ran at once", most)
	})
}

// cutDir tells of each cut of a file.
type cutDir struct {
	disk.Dir
	cut func()
}

func (d cutDir) Create(name string) (disk.File, error) {
	file, err := d.Dir.Create(name)
	return cutFile{file, d.cut}, err
}

type cutFile struct {
	disk.File
	cut func()
}

func (f cutFile) Truncate(length int64) error {
	err := f.File.Truncate(length)
	f.cut()
	return err
}

func TestALargeSideFileIsFreedInStepsOnceNoCrashCanWantIt(t *testing.T) {
	rig.SkipUnderRaceDetector(t)
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		if _, err := playSeed(1, 1, func(c *cluster) {
			const step = 50 * time.Millisecond
			var cutAt []time.Duration
			n, saved := c.nodes[0], 0
			cut := func() {
				cutAt = append(cutAt, c.world.Elapsed())
				task.Sleep(context.Background(), n.process, step)
			}
			propose := withBulk(c, []uint32{20}, func(dir disk.Dir) disk.Dir { return cutDir{dir, cut} }, func(folder *sidefile.Folder) ([]*sidefile.File, error) {
				if saved++; saved > 1 {
					return nil, nil
				}
				file, err := folder.Create("bulk")
				c.must(err)
				return []*sidefile.File{file}, file.Append(slices.Repeat([]byte{1}, 5*disk.FreeStepBytes/2))
			})
			propose()
			c.until("the file", func() bool { return len(n.sideFiles()) == 1 })
			propose()
			if c.until("a step", func() bool { return len(cutAt) > 0 }); crashes {
				n.disk = n.disk.Clone() // It keeps the cut, and the store loses what it may.
				c.crash(n)
				c.start(n)
			}
			c.until("the file to go", func() bool { return len(n.sideFiles()) == 0 })
			c.check(crashes || len(cutAt) == 2 && cutAt[1]-cutAt[0] > step, "the file was cut at %v", cutAt)
		}); err != nil {
			t.Errorf("with a crash %v: %v", crashes, err)
		}
	}
}
