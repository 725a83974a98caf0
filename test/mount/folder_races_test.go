//go:build tools

package mount_test

import (
	"errors"
	"net/url"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// mountInterrupted has something happen just before its first rename to a key with a suffix.
func mountInterrupted(t *testing.T, suffix string, interrupt func()) host {
	t.Helper()
	cluster, once := shared.Get(t), sync.OnceFunc(interrupt)
	return mountBehind(t, cluster, refusing(t, cluster, 0, "", func(query url.Values) bool {
		if strings.HasSuffix(query.Get("rename"), suffix) {
			once()
		}
		return false
	}))
}

func TestOnlyOneFolderIsRenamedToAName(t *testing.T) {
	t.Parallel()
	b := mount(t, shared.Get(t))
	a := mountInterrupted(t, "/final/1", func() {
		if err := syscall.Rename(b.path("b"), b.path("final")); !errors.Is(err, syscall.ENOTEMPTY) {
			t.Error("the second rename gives", err)
		}
	})
	a.want("mkdir a b; touch a/1 b/2; mv a final; echo */*", "b/2 final/1\n")
}

func TestALogThatIsMadeAnewDuringItsFoldersRenameStaysBehind(t *testing.T) {
	t.Parallel()
	b := mount(t, shared.Get(t))
	a := mountInterrupted(t, "/old/z", func() {
		if err := b.command("until test -e old/log; do sleep 0.1; done; echo new >>logs/log").Run(); err != nil {
			t.Error(err)
		}
	})
	a.want("mkdir logs; echo old >logs/log; : >logs/z; mv logs old; grep -r . | sort", "logs/log:new\nold/log:old\n")
}

func TestAFoldersRenameThatMeetsANewFileFailsAndNestsNothing(t *testing.T) {
	t.Parallel()
	b := mount(t, shared.Get(t))
	a := mountInterrupted(t, "/old/log", func() {
		if err := os.WriteFile(b.path("old/log"), []byte("new\n"), 0o600); err != nil {
			t.Error(err)
		}
	})
	a.want("mkdir logs; echo old >logs/log; mv logs old 2>/dev/null || grep -r . | sort", "logs/log:old\nold/log:new\n")
}
