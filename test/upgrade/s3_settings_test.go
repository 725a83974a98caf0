package upgrade

import (
	"net/http"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestS3sSettingsOutlastTheRestoreOfABackupThatCannotHaveThem(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.ReleaseOfVersion10(t)})
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/default", []byte(`{"cors_origins": ["*"]}`)).Want(t, http.StatusOK)
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	wantOutput(t, cluster, 0, "", "backup", before)

	cluster.RestartWith(t, testcluster.Binary(t))
	cluster.WaitHealthy(t)
	for _, setting := range []string{`{"public_access_block": {"ignore_public_acls": true}}`, `{"cors_origins": ["*"], "cors_rules": [{"origins": ["*"], "methods": ["GET"]}]}`} {
		cluster.Admin(0).Do(t, "PUT", "/v1/buckets/default", []byte(setting)).Want(t, http.StatusOK)
	}
	wantOutput(t, cluster, 0, "", "backup", after)
	wantOutput(t, cluster, 0, "", "restore", before, "--overwrite")
	wantOutput(t, cluster, 0, "blocked", "bucket", "settings", "default")
	wantOutput(t, cluster, 0, "", "bucket", "settings", "default", "--block-public-access=false")
	wantOutput(t, cluster, 0, "", "restore", after, "--overwrite")
	wantOutput(t, cluster, 1, "blocks public access", "bucket", "settings", "default", "--public-prefix", "www/")
}
