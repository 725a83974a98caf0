package lifecycle_test

import (
	"bytes"
	"testing"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestDeletingAFileHandsItToNoOtherBucket(t *testing.T) {
	knownbug.Open(t, "planted-link-leaks-deleted-file")
	cluster := start(t, testcluster.Options{Gateways: 1})
	admin := cluster.Admin(0)
	newKey := func(description string) (id string, as testcluster.Endpoint) {
		var key struct{ ID, Token string }
		admin.Do(t, "POST", "/v1/keys", []byte(description)).Want(t, 200).Decode(t, &key)
		return key.ID, testcluster.Endpoint{URL: admin.URL, Token: key.Token}
	}
	admin.Do(t, "PUT", "/v1/buckets/audit", nil).Want(t, 200)
	admin.Do(t, "PUT", "/v1/buckets/public", nil).Want(t, 200)
	_, owner := newKey(`{"name": "owner", "right": "write", "buckets": ["audit"]}`)
	_, outsider := newKey(`{"name": "outsider", "right": "read", "buckets": ["public"]}`)
	formerID, former := newKey(`{"name": "contractor", "right": "write", "buckets": ["audit", "public"]}`)

	owner.Do(t, "POST", "/v1/files/audit/log?append", []byte("harmless\n")).Want(t, 200)
	former.Do(t, "POST", "/v1/files/audit/log?link=public/x", nil).Want(t, 200)
	admin.Do(t, "DELETE", "/v1/keys/"+formerID, nil).Want(t, 204)

	owner.Do(t, "POST", "/v1/files/audit/log?append", []byte("secret\n")).Want(t, 200)
	t.Log("before the deletion:", outsider.Do(t, "GET", "/v1/files/public/x", nil).Status)
	owner.Do(t, "DELETE", "/v1/files/audit/log", nil).Want(t, 204)
	if got := outsider.Do(t, "GET", "/v1/files/public/x", nil); bytes.Contains(got.Body, []byte("secret")) {
		t.Errorf("a key for another bucket reads what was written after the linker's key was revoked: %v", got)
	}
}
