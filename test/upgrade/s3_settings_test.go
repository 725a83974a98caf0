package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

func TestS3sSettingsWaitForTheFinishAndOutlastARestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: testcluster.LastRelease(t)})
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)
	cluster.WaitHealthy(t)
	putLifecycle := func(filter *types.LifecycleRuleFilter) error {
		rule := types.LifecycleRule{Status: types.ExpirationStatusEnabled, Filter: filter, Expiration: &types.LifecycleExpiration{Days: new(int32(1))}}
		_, err := s3Of(cluster).PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: new("default"), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		})
		return err
	}
	if err := putLifecycle(&types.LifecycleRuleFilter{Prefix: new("tmp/")}); err != nil {
		t.Errorf("a lifecycle that needs no document got %v", err)
	}
	if err := putLifecycle(&types.LifecycleRuleFilter{}); !strings.Contains(fmt.Sprint(err), "quarry upgrade finish") {
		t.Errorf("a lifecycle that needs one got %v", err)
	}
	settings := []string{`{"public_access_block": {"ignore_public_acls": true}}`, `{"cors_origins": ["*"], "cors_rules": [{"origins": ["*"], "methods": ["GET"]}]}`}
	putAll := func(status int) {
		for _, setting := range settings {
			cluster.Admin(0).Do(t, "PUT", "/v1/buckets/default", []byte(setting)).Want(t, status)
		}
	}
	putAll(http.StatusConflict)
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/default", []byte(`{"cors_origins": ["*"], "cors_rules": []}`)).Want(t, http.StatusOK)
	wantOutput(t, cluster, 0, "", "bucket", "settings", "default", "--block-public-access=false")
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	wantOutput(t, cluster, 0, "", "backup", before)

	wantOutput(t, cluster, 0, "", "upgrade", "finish")
	putAll(http.StatusOK)
	wantOutput(t, cluster, 0, "", "backup", after)
	wantOutput(t, cluster, 0, "", "restore", before, "--overwrite")
	wantOutput(t, cluster, 0, "blocked", "bucket", "settings", "default")
	wantOutput(t, cluster, 0, "", "bucket", "settings", "default", "--block-public-access=false")
	wantOutput(t, cluster, 0, "", "restore", after, "--overwrite")
	wantOutput(t, cluster, 1, "blocks public access", "bucket", "settings", "default", "--public-prefix", "www/")
}
