package api_test

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// Once a file has moved to a bucket, that bucket's key may use it under all of its names there.
func TestAllNamesInAFilesNewBucketAreItsOwn(t *testing.T) {
	knownbug.Open(t, "link-stays-a-guest-in-its-own-bucket")
	file, _ := begin(t)
	admin, all := shared.Get(t).Admin(0), file.Gateway
	admin.Do(t, "PUT", "/v1/buckets/moved-to", nil).Want(t, 200)
	var key struct{ Token string }
	admin.Do(t, "POST", "/v1/keys", []byte(`{"name": "moved-to", "right": "write", "buckets": ["moved-to"]}`)).Decode(t, &key)
	limited := testcluster.Endpoint{URL: all.URL, Token: key.Token}

	file.Put(tenBytes)
	file.Post("?link=moved-to/linked")
	file.Post("?rename=moved-to/renamed") // Its last name in its own bucket, so the file moves.

	limited.Do(t, "POST", "/v1/files/moved-to/renamed?append", []byte("x")).Want(t, 200)
	limited.Do(t, "GET", "/v1/files/moved-to/linked", nil).Want(t, 200)
	if answer := limited.Do(t, "POST", "/v1/files/moved-to/linked?append", []byte("x")); answer.Status != 200 {
		t.Errorf("the file belongs to this bucket and has no name elsewhere, but: %v", answer)
	}
}
