package upgrade

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestAWriteIntoAGapThatTheLastReleaseHasFilledGetsItsOwnTime(t *testing.T) {
	knownbug.Open(t, "old-filled-gap-keeps-its-time")
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Program: testcluster.LastRelease(t)})
	file := cluster.File(t, "log")
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		began := time.Now().Add(-100 * time.Millisecond)
		file.Put([]byte("one\n"))
		if file.Must("PATCH", "?offset=100000", []byte("trailer\n")); time.Now().Unix() != began.Unix() {
			return errors.New("the two writes did not fall into one second")
		}
		return nil
	})
	file.Post("?repack")
	for _, node := range cluster.Nodes {
		node.Install(t, testcluster.Binary(t))
		cluster.WaitHealthy(t)
	}
	cluster.Admin(0).Do(t, "POST", "/v1/upgrade?finish", nil).Want(t, http.StatusOK)
	file.Post("?truncate=90000")
	since := time.Now().Add(-time.Second).UTC().Format(time.RFC3339)
	file.Must("PATCH", "?offset=4", []byte("later\n"))
	if got := file.Must("GET", "?since="+since, nil).Body; !strings.Contains(string(got), "later\n") {
		t.Errorf("a read by time gives %d bytes, without the new line", len(got))
	}
}
