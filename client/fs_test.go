package client_test

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAKeyWithAPrefixOpensItsOwnDirectory(t *testing.T) {
	cluster := sharedCluster(t)
	admin := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, admin)
	must(admin.File(bucket, "logs/web/f").Put(t.Context(), strings.NewReader("line")))
	cluster.Token = must(admin.CreateKey(t.Context(), "web", client.Scope{Right: client.RightRead, Buckets: []string{bucket}, Prefix: "logs/web/"})).Token
	tree := connect(t, cluster, client.Options{}).FS(t.Context(), bucket)
	if entries, err := fs.ReadDir(tree, "logs/web"); len(entries) != 1 {
		t.Errorf("its directory has %v: %v", entries, err)
	}
	if _, err := tree.Stat("logs/other"); !errors.Is(err, fs.ErrPermission) {
		t.Error("another directory gives", err)
	}
}
