package upgrade

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Version 9 stored such a gap just as it stored zeros that were written.
func TestAWriteIntoAGapThatVersion9HasFilledKeepsItsBytesAndTheGapsTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Program: testcluster.ReleaseOfVersion9(t)})
	file, before := cluster.File(t, "log"), time.Now().Add(-2*time.Second).UTC().Format(time.RFC3339)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		began := time.Now().Add(-100 * time.Millisecond)
		file.Put([]byte("one\n"))
		if file.Must("PATCH", "?offset=100000", []byte("trailer\n")); time.Now().Unix() != began.Unix() {
			return errors.New("the two writes did not fall into one second")
		}
		return nil
	})
	file.Post("?repack")
	cluster.RestartWith(t, testcluster.Binary(t))
	file.Post("?truncate=90000")
	file.Must("PATCH", "?offset=4", []byte("later\n"))
	want := append([]byte("one\nlater\n"), make([]byte, 90000-10)...)
	file.WantContent(want)
	if got := file.Must("GET", "?since="+before, nil).Body; !bytes.Equal(got, want) {
		t.Errorf("a read from the time of the first writes gives %d bytes", len(got))
	}
}
