package sim_test

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/sim"
)

func must[T any](value T, err error) T {
	succeed(err)
	return value
}

func succeed(err error) {
	if err != nil {
		panic(err)
	}
}

func read(dir disk.Dir, name string) []byte {
	return must(io.ReadAll(io.NewSectionReader(must(dir.Open(name)), 0, 1<<20)))
}

// syncedFile leaves 700 durable bytes in a file named "a".
func syncedFile(dir disk.Dir) (disk.File, []byte) {
	file, content := must(dir.Create("a")), bytes.Repeat([]byte{1}, 700)
	must(file.WriteAt(content, 0))
	succeed(errors.Join(file.Sync(), dir.Sync()))
	return file, content
}

func TestCrashKeepsWhatWasSyncedAndAnyOfTheRest(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(50) {
		run(t, seed, func(world *sim.World, director *sim.Process) {
			d := world.NewDisk()
			dir := d.Mount(director)
			file, synced := syncedFile(dir)
			must(file.WriteAt(bytes.Repeat([]byte{2}, 3000), 700))
			succeed(must(dir.Create("b")).Sync())
			d.Crash()
			got := read(dir, "a")
			if !bytes.HasPrefix(got, synced) {
				t.Errorf("seed %d lost synced bytes", seed)
			}
			kept := bytes.Count(got, []byte{2})
			seen[map[int]string{0: "dropped", 3000: "kept"}[kept]] = true
			seen[map[int]string{1: "name dropped", 2: "name kept"}[len(d.Names())]] = true
		})
	}
	if len(seen) != 5 {
		t.Errorf("want files dropped, kept and torn, and names dropped and kept; got %v", seen)
	}
}

func TestFailedSyncLosesChangesForGood(t *testing.T) {
	run(t, 1, func(world *sim.World, director *sim.Process) {
		d := world.NewDisk()
		dir := d.Mount(director)
		file, synced := syncedFile(dir)
		must(file.WriteAt([]byte("lost"), 700))
		d.SyncFailures = 1
		if file.Sync() == nil {
			t.Error("the sync did not fail")
		}
		d.SyncFailures = 0
		succeed(file.Sync())
		d.Crash()
		if !bytes.Equal(read(dir, "a"), synced) {
			t.Error("a second sync saved what the first had lost")
		}
	})
}

func TestCloneIsUntouchedByRotPunchAndFullness(t *testing.T) {
	run(t, 1, func(world *sim.World, director *sim.Process) {
		d := world.NewDisk()
		dir := d.Mount(director)
		file, synced := syncedFile(dir)
		backup := d.Clone().Mount(director)
		if !d.Rot("a") || bytes.Equal(read(dir, "a"), synced) {
			t.Error("nothing rotted")
		}
		d.CapacityBytes = 1024
		if n, err := file.WriteAt(synced, 700); n != 324 || !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("wrote %d bytes to a full disk: %v", n, err)
		}
		succeed(file.Punch(0, 600))
		if !bytes.HasPrefix(read(dir, "a"), make([]byte, 600)) || d.UsedBytes() != 512 {
			t.Errorf("%d bytes are used after a punch", d.UsedBytes())
		}
		if !bytes.Equal(read(backup, "a"), synced) {
			t.Error("the clone changed")
		}
	})
}
