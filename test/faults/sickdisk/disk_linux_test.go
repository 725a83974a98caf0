package sickdisk

import (
	"os/exec"
	"testing"
)

func TestOnlyTheFolderOfTheDisksProcessesIsSick(t *testing.T) {
	folder, elsewhere := t.TempDir(), t.TempDir()
	disk, err := New(folder)
	if err != nil {
		t.Skip(err)
	}
	works := func(argv ...string) (ok bool) {
		disk.Do(func() { ok = exec.Command(argv[0], argv[1:]...).Run() == nil })
		return ok
	}
	if !works("cp", "/dev/null", folder+"/old") {
		t.Fatal("a sound disk takes no file")
	}
	for name, test := range map[string]struct {
		illness       Illness
		reads, writes bool
	}{"dead": {Dead, false, false}, "read-only": {ReadOnly, true, false}, "slow": {Slow(1), true, true}} {
		disk.Infect(test.illness)
		if reads, writes := works("cat", folder+"/old"), works("cp", "/dev/null", folder+"/"+name); reads != test.reads || writes != test.writes {
			t.Errorf("on a %s disk, reading works: %v, and writing: %v", name, reads, writes)
		}
		if !works("cp", "/dev/null", elsewhere+"/"+name) || exec.Command("cat", folder+"/old").Run() != nil {
			t.Errorf("a %s disk harms another folder, or another process", name)
		}
	}
	if disk.Cure(); !works("cp", folder+"/old", folder+"/new") {
		t.Error("the disk was not cured")
	}
}
