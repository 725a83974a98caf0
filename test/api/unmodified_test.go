package api_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

func TestIfUnmodifiedSinceIsNeverIgnored(t *testing.T) {
	knownbug.Open(t, "if-unmodified-since-is-ignored")
	file, _ := begin(t)
	since := "If-Unmodified-Since: " + file.Put([]byte("AAAAAAAA")).Header.Get("Last-Modified")
	time.Sleep(2 * time.Second)
	file.Put([]byte("BBBBBBBB"))
	file.Do("POST", "?append", []byte("x"), since).Want(t, 501) // The control.

	if got := file.Do("GET", "", nil, "Range: bytes=4-", since); got.Status/100 == 2 {
		t.Errorf("a download of the first version is resumed with the second: %d %q", got.Status, got.Body)
	}
	batch := file.Gateway.Do(t, "POST", "/v1/appends", []byte("default/"+file.Key+" 1\n\nx"), since)
	if got := file.Do("GET", "", nil); batch.Status == 200 || string(got.Body) != "BBBBBBBB" {
		t.Errorf("a batch got %d, and the file holds %q", batch.Status, got.Body)
	}
}
