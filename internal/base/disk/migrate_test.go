package disk_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

func markOf(version int) string {
	return fmt.Sprintf(`{"version":%d,"kind":"slabs","cluster":"c","node":"n"}`+"\n", version)
}

// conversion replaces the file "data-(to-1)" with "data-(to)", and adds to its content.
func conversion(to int) disk.Migration {
	return disk.Migration{To: to, Kind: "slabs", Run: func(dir disk.Dir) error {
		old := fmt.Sprint("data-", to-1)
		content, err := disk.ReadFile(dir, old)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil {
			err = disk.Replace(dir, fmt.Sprint("data-", to), fmt.Append(content, " ", to))
		}
		if err != nil {
			return err
		}
		return dir.Remove(old)
	}}
}

var conversions = []disk.Migration{
	conversion(12), conversion(11), conversion(13),
	{To: 10, Kind: "slabs", Run: func(disk.Dir) error { return errors.New("the directory is past this format") }},
	{To: 11, Kind: "log", Run: func(disk.Dir) error { return errors.New("the directory is of another kind") }},
}

// contents returns "name: content" for each file but the drafts.
func contents(t *testing.T, dir disk.Dir) (files []string) {
	names, err := dir.List()
	for _, name := range names {
		content, readErr := disk.ReadFile(dir, name)
		if err = errors.Join(err, readErr); !strings.HasSuffix(name, ".new") {
			files = append(files, name+": "+string(content))
		}
	}
	if err != nil {
		t.Error(err)
	}
	return files
}

var unmigrated = []string{"FORMAT: " + markOf(10), "data-10: 10"}

func withOldDisk(t *testing.T, seed uint64, story func(*sim.World, *sim.Process, *sim.Disk)) {
	world := sim.NewWorld(seed)
	err := world.Run(func(director *sim.Process) {
		device := world.NewDisk()
		dir := device.Mount(director)
		if err := errors.Join(disk.Replace(dir, "FORMAT", []byte(markOf(10))), disk.Replace(dir, "data-10", []byte("10"))); err != nil {
			t.Error(err)
		}
		story(world, director, device)
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func TestAMigrationSurvivesKillsAndPowerCutsAtAnyMoment(t *testing.T) {
	states := map[string]bool{}
	for seed := range uint64(1000) {
		withOldDisk(t, seed, func(world *sim.World, director *sim.Process, device *sim.Disk) {
			dir := device.Mount(director)
			// A later release may find the work of an earlier one half done.
			for _, target := range []int{11, 11, 13, 13} {
				node := world.NewProcess("node")
				node.Go(func() { _ = disk.MigrateTo(device.Mount(node), target, conversions) }) // The last run must succeed.
				task.Sleep(t.Context(), director, world.Between(0, 16*time.Millisecond))
				node.Kill()
				if world.Between(0, time.Second) < time.Second/2 {
					device.Crash()
				}
				files := contents(t, dir)
				if files[0] == unmigrated[0] && !slices.Equal(files, unmigrated) {
					t.Errorf("seed %d: the old program would open %q", seed, files)
				}
				states[fmt.Sprint(files)] = true
			}
			err := disk.MigrateTo(dir, 13, conversions)
			if got, want := contents(t, dir), []string{"FORMAT: " + markOf(13), "data-13: 10 11 12 13"}; err != nil || !slices.Equal(got, want) {
				t.Errorf("seed %d: the directory holds %q, not %q: %v", seed, got, want, err)
			}
		})
	}
	if len(states) < 12 {
		t.Errorf("the kills left only these states: %v", states)
	}
}

func TestARaisedDirectoryIsMigratedByTheNextClaimAndNeverLowered(t *testing.T) {
	withOldDisk(t, 1, func(_ *sim.World, director *sim.Process, device *sim.Disk) {
		dir := device.Mount(director)
		err := disk.ClaimWhole(dir, 10, "slabs", "c", "n", conversions...)
		if got := contents(t, dir); err != nil || !slices.Equal(got, unmigrated) {
			t.Errorf("held to its format, the directory holds %q: %v", got, err)
		}
		err = errors.Join(disk.Raise(dir, 11), disk.Raise(dir, 10), disk.ClaimWhole(dir, 10, "slabs", "c", "n", conversions...))
		if got, want := contents(t, dir), []string{"FORMAT: " + markOf(11), "data-11: 10 11"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("the directory holds %q, not %q: %v", got, want, err)
		}
	})
}

func TestAMigrationThatFindsTheDiskFullGoesOnAtTheNextStart(t *testing.T) {
	withOldDisk(t, 1, func(_ *sim.World, director *sim.Process, device *sim.Disk) {
		dir := device.Mount(director)
		device.Full = true
		err := disk.ClaimWhole(dir, 11, "slabs", "c", "n", conversions...)
		if got := contents(t, dir); !errors.Is(err, syscall.ENOSPC) || !slices.Equal(got, unmigrated) {
			t.Errorf("a full disk gave %v, and holds %q", err, got)
		}
		device.Full = false
		err = disk.ClaimWhole(dir, 11, "slabs", "c", "n", conversions...)
		device.Crash()
		if got, want := contents(t, dir), []string{"FORMAT: " + markOf(11), "data-11: 10 11"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("the directory holds %q, not %q: %v", got, want, err)
		}
		device.Full = true
		if err := disk.ClaimWhole(dir, 11, "slabs", "c", "n", conversions...); err != nil {
			t.Errorf("a directory that has been migrated does not open on a full disk: %v", err)
		}
	})
}

func TestAFullDirectoryOpensIfNothingInItIsToBeConverted(t *testing.T) {
	for _, raisedTo := range []int{12, 13} {
		withOldDisk(t, 1, func(_ *sim.World, director *sim.Process, device *sim.Disk) {
			dir := device.Mount(director)
			if err := errors.Join(disk.ClaimWhole(dir, 12, "slabs", "c", "n"), disk.Raise(dir, raisedTo)); err != nil {
				t.Error(err)
			}
			device.Full = true
			if err := disk.ClaimWhole(dir, 13, "slabs", "c", "n", conversion(12)); err != nil {
				t.Errorf("marked with format %d, it does not open: %v", raisedTo, err)
			}
			if err := disk.ClaimWhole(dir, 13, "slabs", "c", "n", conversion(13)); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("marked with format %d, it gives %v though a conversion is due", raisedTo, err)
			}
		})
	}
}
