package backup_test

import (
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
	"fernhill.example/quarry/test/testcluster"
)

func TestARestoreGoesOnWhenTheAnswerToARefusedLinkIsLost(t *testing.T) {
	_, bucket := begin(t)
	cluster, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	must(t, err)
	c, err := client.New(cluster, client.Options{Transport: new(testcluster.LosingRefusals)})
	must(t, err)
	a, b := bucket+"/a", bucket+"/b"
	for _, result := range []restore.Result{restore.Restored, restore.Present} {
		wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{a: result, b: result}, oldFile([]byte("content"), a, b))
	}
}
