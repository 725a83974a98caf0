package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

func TestClaimRefusesWhatIsNotItsOwn(t *testing.T) {
	for format, want := range map[string]error{
		`{"version":10,"kind":"store","cluster":"c","node":"n"}`: nil,
		`{"version":11,"kind":"store","cluster":"c","node":"n"}`: nil,
		`{"version":11,"kind":"store","cluster":"c","node":"x"}`: disk.ErrForeign,
		`{"kind":"store","cluster":"c","node":"n"}`:              disk.ErrForeign,
		`{"version":10,"kind":"meta","cluster":"c","node":"n"}`:  disk.ErrForeign,
		`{"version":10,"kind":"store","cluster":"x","node":"n"}`: disk.ErrForeign,
		`{"version":10,"kind":"store","cluster":"c","node":"x"}`: disk.ErrForeign,
		`{"version":5,"kind":"store","cluster":"c","node":"n"}`:  disk.ErrOlderFormat,
		`{"some":"thing"}`: disk.ErrForeign,
		`{"version":9,"kind":"store","cluster":"c","node":"n"}`: disk.ErrOlderFormat,
		`{"version":99,"novelty":true}`:                         disk.ErrNewerFormat,
	} {
		path := t.TempDir()
		dir, err := disk.Open(path)
		if err := errors.Join(err, os.WriteFile(filepath.Join(path, "FORMAT"), []byte(format), 0o600)); err != nil {
			t.Fatal(err)
		}
		if err := disk.Claim(dir, disk.FormatVersion, "store", "c", "n"); !errors.Is(err, want) {
			t.Errorf("%s gave %v, not %v", format, err, want)
		}
		if after, err := disk.ReadFile(dir, "FORMAT"); want != nil && string(after) != format {
			t.Errorf("%s was refused, and is now %s: %v", format, after, err)
		}
	}
}

func TestClaimSurvivesACrashAtAnyMoment(t *testing.T) {
	for seed := range uint64(200) {
		world := sim.NewWorld(seed)
		err := world.Run(func(director *sim.Process) {
			device, node := world.NewDisk(), world.NewProcess("node")
			device.ShortestSync, device.LongestSync = time.Millisecond, time.Millisecond
			claimed := false
			node.Go(func() { claimed = disk.Claim(device.Mount(node), disk.FormatVersion, "store", "c", "n") == nil })
			task.Sleep(t.Context(), director, world.Between(0, 3*time.Millisecond))
			node.Kill()
			device.Crash()
			if claimed && disk.Claim(device.Mount(director), disk.FormatVersion, "store", "c", "other") == nil {
				t.Errorf("seed %d: a finished claim was forgotten", seed)
			}
			if err := disk.Claim(device.Mount(director), disk.FormatVersion, "store", "c", "n"); err != nil {
				t.Errorf("seed %d: the owner is locked out: %v", seed, err)
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
