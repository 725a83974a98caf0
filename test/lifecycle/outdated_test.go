package lifecycle_test

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/testcluster"
)

// copyMetas copies the folders of meta nodes that are dead or paused.
func copyMetas(t *testing.T, cluster *testcluster.Cluster) (folders []string) {
	for _, node := range cluster.Role("meta") {
		folders = append(folders, node.CopyDir(t))
	}
	return folders
}

func restoreMetas(t *testing.T, cluster *testcluster.Cluster, folders []string) {
	for i, node := range cluster.Role("meta") {
		node.Restore(t, folders[i])
	}
}

// wantStandstill starts a stopped cluster whose metadata is wrong, and sees that it says so and does no harm.
func wantStandstill(t *testing.T, cluster *testcluster.Cluster, saying string, atLeast time.Duration) {
	t.Helper()
	before, began := measureDisk(cluster), time.Now()
	for _, node := range cluster.Nodes {
		node.Restart(t)
	}
	status := cluster.WaitStatus(t, "outdated metadata", func(s testcluster.Status) bool { return s.OutdatedGroups == 5 })
	if status.Healthy || !strings.Contains(status.Problems[0].What, saying) {
		t.Errorf("the status says %+v", status.Problems)
	}
	for done := false; !done; done = time.Since(began) > atLeast {
		cluster.File(t, "refused").Do("POST", "?append", []byte("x")).Want(t, 503)
		cluster.File(t, "later/0").Do("GET", "", nil).Want(t, 503)
	}
	// A spare is the file of a copy that was deleted earlier, and a store drops it by itself. So it does with an
	// idle ring that holds no tail. Neither may appear, or change its size.
	after := measureDisk(cluster)
	maps.DeleteFunc(before, func(path string, _ int64) bool {
		_, kept := after[path]
		name := filepath.Base(path)
		return !kept && (filepath.Ext(name) == ".spare" || name == store.RingFile+"0" || name == store.RingFile+"1")
	})
	if !maps.Equal(before, after) {
		t.Errorf("the stores had %v, and have %v", before, after)
	}
}

func quarryRecover(t *testing.T, cluster *testcluster.Cluster, flags ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), append([]string{"--cluster", cluster.Dir, "recover"}, flags...)...).CombinedOutput()
	return string(output), err
}

func TestOldMetadataTouchesNothingAndTheRightFoldersBringAllBack(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	earlier := writeSample(t, cluster, "earlier")
	// The old metadata takes this file for expired.
	reprieved := cluster.File(t, "reprieved")
	reprieved.Put([]byte("kept"), "Quarry-TTL: 45")
	cluster.Stop(t, syscall.SIGTERM)
	old := copyMetas(t, cluster)

	cluster.Up(t)
	cluster.File(t, "reprieved").Post("?expiry", "Quarry-TTL: none")
	later := writeSample(t, cluster, "later")
	cluster.Stop(t, syscall.SIGTERM)
	newest := copyMetas(t, cluster)

	restoreMetas(t, cluster, old)
	wantStandstill(t, cluster, "an old copy", time.Minute)

	cluster.KillAll(t)
	restoreMetas(t, cluster, newest)
	cluster.Up(t)
	earlier.want(t, cluster)
	later.want(t, cluster)
	cluster.File(t, "reprieved").WantContent([]byte("kept"))
	wantSound(t, cluster)
}

func TestMetaNodesThatAreFoundedAgainTouchNothing(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	files := writeSample(t, cluster, "later")
	cluster.Stop(t, syscall.SIGTERM)
	right := copyMetas(t, cluster)
	for _, node := range cluster.Role("meta") {
		node.Wipe(t)
		if err := os.WriteFile(filepath.Join(cluster.Dir, "identity", node.Name, "founding"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	wantStandstill(t, cluster, "empty, new or of another founding", 0)
	if output, err := quarryRecover(t, cluster, "--accept-loss"); err == nil || !strings.Contains(output, "would delete all of it") {
		t.Errorf("quarry recover: %v: %s", err, output)
	}

	cluster.KillAll(t)
	restoreMetas(t, cluster, right)
	cluster.Up(t)
	files.want(t, cluster)
	wantSound(t, cluster)
}

func TestRecoverGoesOnFromOldMetadata(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	earlier := writeSample(t, cluster, "earlier")
	cluster.Stop(t, syscall.SIGTERM)
	old := copyMetas(t, cluster)
	cluster.Up(t)
	writeSample(t, cluster, "later")
	cluster.Stop(t, syscall.SIGTERM)

	restoreMetas(t, cluster, old)
	wantStandstill(t, cluster, "an old copy", 0)
	if output, err := quarryRecover(t, cluster); err == nil || !strings.Contains(output, "say --accept-loss") {
		t.Fatalf("quarry recover went on without --accept-loss: %s", output)
	}
	if output, err := quarryRecover(t, cluster, "--accept-loss", "--deny-removal", "store-2,store-3", "--confirm-removal", "store-1"); err == nil ||
		!strings.Contains(output, `speaks of the removal of "store-1"`) {
		t.Fatalf("quarry recover took the confirmation of a removal that nobody has named: %s", output)
	}
	if output, err := quarryRecover(t, cluster, "--accept-loss"); err != nil {
		t.Fatalf("quarry recover: %v: %s", err, output)
	}
	afterwards := writeSample(t, cluster, "afterwards")
	cluster.File(t, "later/0").WantMissing()
	wantSound(t, cluster)
	earlier.want(t, cluster)
	afterwards.want(t, cluster)
}

// A gateway on an old roster may take no admin token: it lacks the present one, and has heard that its own has ended.
func TestRecoverGetsInWithTheAuthoritysToken(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	cluster.Stop(t, syscall.SIGTERM)
	old := copyMetas(t, cluster)
	cluster.Up(t)
	writeSample(t, cluster, "later")
	cluster.Stop(t, syscall.SIGTERM)
	restoreMetas(t, cluster, old)
	for _, node := range cluster.Nodes {
		node.Restart(t)
	}
	cluster.WaitStatus(t, "outdated metadata", func(s testcluster.Status) bool { return s.OutdatedGroups == 5 })

	folder := t.TempDir()
	recoverWith := func(file string) (string, error) {
		content, err := os.ReadFile(filepath.Join(cluster.Dir, file))
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, file), bytes.ReplaceAll(content, []byte(`"admin_token": "`), []byte(`"admin_token": "X`)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "--cluster", folder, "recover", "--accept-loss").CombinedOutput()
		return string(output), err
	}
	if output, err := recoverWith("cluster.json"); err == nil || !strings.Contains(output, "authority_token") {
		t.Errorf("with a token that is refused: %v: %s", err, output)
	}
	if output, err := recoverWith("authority.json"); err != nil {
		t.Errorf("beside authority.json: %v: %s", err, output)
	}
}
