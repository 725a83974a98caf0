//go:build tools

package mount_test

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

func TestAnotherClientsChangeOfNamesMovesItsFoldersTime(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, stored := mount(t, cluster), mount(t, cluster), cluster.File(t, t.Name()+"/d/f")
	a.shell("mkdir d")
	for _, step := range []struct {
		name, recent string
		change       func()
	}{
		{"put", "d\n", func() { stored.Put(nil) }},
		{"append", "", func() { stored.Append([]byte("line\n")) }},
		{"rename", "d\n", func() { stored.Post("?rename=" + stored.Beside(".1").Argument()) }},
		{"delete", "d\n", func() { stored.Beside(".1").Delete() }},
		{"inner", "d\n", func() { stored.Beside("/inner").Put(nil) }},
	} {
		a.shell("touch -d '40 days ago' d")
		step.change()
		for _, h := range []host{a, b} {
			h.want(": "+step.name+"; find d -maxdepth 0 -mtime -1", step.recent)
		}
	}
	a.want("touch -d '40 days ago' .; find . -maxdepth 0 -mtime -1; : >"+b.path("g")+"; find . -maxdepth 0 -mtime -1", ".\n")
}

func TestAFolderIsNoOlderThanANameThatCameBeforeItWasLookedAt(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	h.shell("mkdir flat deep; sleep 2") // A file's time has only seconds.
	for _, name := range []string{"flat/f", "deep/inner/f", "unmarked/f"} {
		cluster.File(t, t.Name()+"/"+name).Put(nil)
		h.shell("f=" + name + "; test ! ${f%%/*} -ot $f")
	}
}

func TestADeletionBeforeTheFirstLookMovesItsFoldersTime(t *testing.T) {
	knownbug.Open(t, "folder-time-misses-other-clients")
	cluster := shared.Get(t)
	h := mount(t, cluster)
	h.shell("mkdir d; : >d/f; sleep 3; : >mark")
	cluster.File(t, t.Name()+"/d/f").Delete()
	h.shell("test ! d -ot mark")
}
