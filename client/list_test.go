package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
)

// countedListings is a transport that counts the pages that are answered.
type countedListings struct{ pages atomic.Int32 }

func (c *countedListings) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if r.URL.Query().Has("list") && err == nil && answer.StatusCode == http.StatusOK { // A refused request is repeated.
		c.pages.Add(1)
	}
	return answer, err
}

func TestListingFoldersTakesPagesOfFoldersAndNotOfTheirFiles(t *testing.T) {
	counted := &countedListings{}
	c := connect(t, sharedCluster(t), client.Options{Transport: counted})
	bucket := freshBucket(t, c)
	var appends []client.Append
	var want, got []client.Entry
	for i := range 600 {
		name := fmt.Sprintf("top/%03d", i)
		for _, rest := range []string{".log", "/a", "/b/c", "/d", "/e"} {
			appends = append(appends, client.Append{File: c.File(bucket, name+rest), Data: []byte("x")})
		}
		want = append(want, client.Entry{Key: name + ".log", Size: 1}, client.Entry{Key: name + "/", Folder: true})
	}
	for _, result := range c.AppendAll(t.Context(), appends) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	for entry, err := range c.ListFolder(t.Context(), bucket, "top/") {
		got = append(got, client.Entry{Key: must(entry, err).Key, Size: entry.Size, Folder: entry.Folder})
	}
	if !slices.Equal(got, want) || counted.pages.Load() != 2 {
		t.Errorf("%d pages had %d entries, which begin with %v", counted.pages.Load(), len(got), got[:min(len(got), 4)])
	}
}
