package lifecycle_test

import (
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestStoresAreAddedAndAPanelIsNamedAfterMostOfTheOldOneIsLost(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 3})
	files := writeSample(t, cluster, "files")
	lost := cluster.Role("store")[:2]
	for _, store := range lost {
		store.Kill(t)
	}
	if answer, err := cluster.Gateway(0).Try(t.Context(), "GET", testcluster.FilePath("files/0"), nil); answer.Status != 503 {
		t.Fatalf("without its panel, the cluster answers %d: %v", answer.Status, err)
	}
	for range lost {
		cluster.ChangeNodes(t, "add", "store")
	}
	if recovery := testcluster.Invoke(t, "--cluster", cluster.Dir, "recover", "--accept-loss"); !recovery.Succeeds() {
		t.Fatal("the recovery failed")
	}
	files.want(t, cluster)
	writeSample(t, cluster, "later").want(t, cluster)
}
