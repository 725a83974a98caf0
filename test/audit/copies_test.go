package audit

import (
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestARestoreErasesNoLine(t *testing.T) {
	s, backup := newSite(t, 1), t.TempDir()
	s.quarry(0, "audit", "--to", "trail")
	s.Gateway(0).Do(t, "PUT", "/v1/files/logs/a", []byte(original)).Want(t, 200)
	s.quarry(0, "backup", backup)
	s.Gateway(0).Do(t, "DELETE", "/v1/files/logs/a", nil).Want(t, 204)
	s.quarry(0, "restore", backup)
	s.quarry(0, "restore", backup, "--overwrite")
	s.wantChange("delete logs/a", 204)

	s.quarry(0, "audit", "--off")
	s.quarry(0, "restore", backup, "--overwrite")
	s.wantChange("delete logs/a", 204)
	s.quarry(0, "audit", "--verify", "trail")
}

func TestACopyOfAClusterKeepsItsOwnTrail(t *testing.T) {
	s := newSite(t, 1)
	source := site{testcluster.Start(t, testcluster.Options{Shards: 1}), t}
	source.quarry(0, "bucket", "create", "logs")
	source.quarry(0, "bucket", "create", "trail")
	source.Gateway(0).Do(t, "PUT", "/v1/files/logs/a", []byte(original)).Want(t, 200)
	s.quarry(0, "audit", "--to", "trail")
	s.Gateway(0).Do(t, "PUT", "/v1/files/logs/b", []byte(original)).Want(t, 200)
	s.Gateway(0).Do(t, "DELETE", "/v1/files/logs/b", nil).Want(t, 204)
	s.quarry(0, "sync", "--from", filepath.Join(source.Dir, "cluster.json"), "--overwrite", "--delete")
	s.wantChange("delete logs/b", 204)
}
