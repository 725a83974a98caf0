package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestARestoreTakesOneFileOrFolderUnlessItIsGivenAStar(t *testing.T) {
	t.Parallel()
	cluster, place := testcluster.Start(t, small), t.TempDir()
	keys := []string{"app", "app.1", "app/a", "cam1/a", "cam10/a", "star*", "stars", "young/a"}
	putAll := func(content string) {
		for _, key := range keys {
			cluster.File(t, key).Put([]byte(content))
		}
	}
	putAll("old")
	backUp(t, cluster, place)
	for typed, taken := range map[string][]string{
		"default/app": {"app"}, "default/app/": {"app/a"}, "default/app*": keys[:3], "default/cam1": {"cam1/a"}, "default/cam1*": keys[3:5], "default": keys,
		"default/star*": {"star*"},
	} {
		putAll("newer")
		wantExit(t, cluster, 0, "restore", place, "--overwrite", "--prefix", typed)
		for _, key := range keys {
			if got := wantExit(t, cluster, 0, "cat", "default/"+key); (got == "old") != slices.Contains(taken, key) {
				t.Errorf("after --prefix %s, %s is %q", typed, key, got)
			}
		}
	}
	putAll("newer")
	for _, younger := range []string{"young", "young*"} { // The backup lacks the file that is to be mended.
		cluster.File(t, younger).Put([]byte("spoilt"))
		wantExit(t, cluster, 3, "restore", place, "--overwrite", "--prefix", "default/"+younger)
		cluster.File(t, "young/a").WantContent([]byte("newer"))
	}
	wantExit(t, cluster, 3, "restore", place, "--prefix", "default/ca")
	wantExit(t, cluster, 2, "restore", place, "--prefix", "def*")
	wantExit(t, cluster, 2, "restore", place, "--prefix", "default/app", "--prefix", "default/cam1/")
}

func TestARestoreThatLeavesOutAnExpiredFileFails(t *testing.T) {
	t.Parallel()
	cluster, place, folder := testcluster.Start(t, small), t.TempDir(), t.TempDir()
	cluster.File(t, "audit/kept").Put([]byte("kept"))
	file := connect(t, cluster).File("default", "audit/brief")
	// The backup must find the file alive, which on a busy machine takes a longer life.
	for seconds, alive := 2, false; !alive; seconds *= 2 {
		cluster.File(t, "audit/brief").Put([]byte("brief"), fmt.Sprint("Quarry-TTL: ", seconds))
		backUp(t, cluster, place)
		_, err := file.Stat(t.Context())
		alive = err == nil
	}
	testcluster.Eventually(t, 2*testcluster.Timeout, func() error {
		if _, err := file.Stat(t.Context()); !errors.Is(err, client.ErrNotFound) {
			return errors.Join(errors.New("it has not expired"), err)
		}
		return nil
	})
	for _, choice := range [][]string{nil, {"--prefix", "default/audit/"}} {
		if said := wantExit(t, cluster, 9, append([]string{"restore", place}, choice...)...); !strings.Contains(said, `expired "default/audit/brief"`) {
			t.Error(said)
		}
	}
	wantExit(t, cluster.Beside(t, small), 0, "restore", place)
	wantExit(t, cluster, 0, "restore", place, "--prefix", "default/audit/kept")
	wantExit(t, cluster, 0, "restore", place, "--to", folder)
	wrote(t)(os.Stat(filepath.Join(folder, "default/audit/brief")))
}
