//go:build tools

package mount_test

import (
	"os/exec"
	"testing"
)

func TestAFolderIsNoOlderThanAnyChangeOfItsNames(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, stored := mount(t, cluster), mount(t, cluster), cluster.File(t, t.Name()+"/d/f")
	a.shell("mkdir d")
	for _, change := range []func(){
		func() { stored.Put(nil) },
		func() { stored.Post("?rename=" + stored.Beside(".1").Argument()) },
		func() { stored.Beside(".1").Delete() },
		func() { stored.Beside("/inner").Put(nil) },
		func() { a.shell(": >d/g; ln d/g d/h; mv d/h d/i; rm d/i; mkdir d/j; rmdir d/j") },
	} {
		a.shell("touch -d '40 days ago' . d; : >mark; touch mark")
		change()
		for _, h := range []host{a, b} {
			h.want("test ! d -ot mark; find . d -maxdepth 0 -mtime -1", ".\nd\n")
		}
	}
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
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	h.shell("mkdir d; : >d/f; sleep 3; : >mark")
	cluster.File(t, t.Name()+"/d/f").Delete()
	h.shell("test ! d -ot mark")
}

func TestTarTakesNoFolderForChanged(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	fill(t, cluster, "d/unmarked", 20)
	mount(t, cluster).want("mkdir d/marked; seq 9 >d/marked/f; ls -lR >/dev/null; tar -c d | tar -t | wc -l", "24\n")
}

// Its cache of untracked files goes by the folders' times.
func TestGitSeesAnotherHostsNewFile(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.want(`git init -q --template=; git config core.untrackedCache true; mkdir d; echo one >d/f; git add d
		git -c user.name=n -c user.email=n@example.com -c maintenance.auto=false commit -qm first; git status -s; git status -s`, "")
	b.shell("echo two >d/g")
	a.want("git status -s", "?? d/g\n")
}
