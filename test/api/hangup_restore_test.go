package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestARestoreKeepsItsPlaceAmongWritesThatAreNotAwaited(t *testing.T) {
	b := newRuledBucket(t)
	b.set(`{"trash_seconds": 3600}`).Want(t, 200)
	wire := func(method, path, body string) []byte {
		request, err := http.NewRequest(method, b.admin.URL+path, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+b.admin.Token)
		return testcluster.Wire(t, request)
	}
	for i := range 10 {
		name := fmt.Sprint(b.name, "/", i)
		path := "/v1/files/" + name
		b.admin.Do(t, "PUT", path, []byte("old ")).Want(t, 200)
		b.admin.Do(t, "PUT", path, []byte("wrong ")).Want(t, 200)
		var trash struct{ Files []client.Trashed }
		b.admin.Do(t, "GET", fmt.Sprint("/v1/trash/", b.name, "?prefix=", i), nil).Decode(t, &trash)

		testcluster.SendAndClose(t, strings.TrimPrefix(b.admin.URL, "http://"), slices.Concat(
			wire("DELETE", path, ""),
			wire("POST", "/v1/trash/"+b.name+"/"+trash.Files[0].ID+[]string{"?restore", "?restore=" + name}[i%2], ""),
			wire("POST", path+"?append", "new"),
		))
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if got := b.admin.Do(t, "GET", path, nil).Body; string(got) != "old new" {
				return fmt.Errorf("%s has %q", name, got)
			}
			return nil
		})
	}
}
