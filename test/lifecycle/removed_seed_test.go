package lifecycle_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/testcluster"
)

// The operator does all that the documents offer: removes the gateway, rotates every key, and makes new ones.
// The thief then needs only a key's id, which is no secret: it stands in every presigned URL.
func TestARemovedGatewaysIdentityOpensNoKey(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 2})
	cluster.File(t, "private").Put([]byte("private"))
	stolen, err := config.Load(config.IdentityDir(cluster.Dir, "gateway-2"))
	if err != nil {
		t.Fatal(err)
	}
	cluster.ChangeNodes(t, "remove", "gateway-2")
	if output, err := exec.CommandContext(t.Context(), testcluster.Binary(t), "--cluster", cluster.Dir, "key", "rotate", "token", "admin_token", "s3").CombinedOutput(); err != nil {
		t.Fatalf("quarry key rotate: %v: %s", err, output)
	}
	var now testcluster.Cluster
	if description, err := os.ReadFile(filepath.Join(cluster.Dir, "cluster.json")); err != nil || json.Unmarshal(description, &now) != nil {
		t.Fatal(err)
	}
	var made struct{ ID string }
	now.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "new", "right": "admin"}`)).Want(t, 200).Decode(t, &made)
	time.Sleep(2 * time.Second)
	cluster.Admin(0).Do(t, "GET", "/v1/keys", nil).Want(t, 401) // The control: the old admin token has ended.

	for what, id := range map[string]string{"the rotated S3 key": now.S3.AccessKey, "a key made after the removal": made.ID} {
		mac := hmac.New(sha256.New, []byte(stolen.KeySeed))
		mac.Write([]byte("quarry key " + id))
		thief := testcluster.Endpoint{URL: now.Gateways[0], Token: id + "." + base32.StdEncoding.EncodeToString(mac.Sum(nil))[:40]}
		if got := thief.Do(t, "GET", testcluster.FilePath("private"), nil); got.Status != 401 {
			t.Errorf("with the id of %s: %v", what, got)
		}
	}
}
