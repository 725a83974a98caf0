package s3

import (
	"net/http"
	"testing"
	"time"
)

func TestAWholeCopyOntoItselfInPartsKeepsLastModified(t *testing.T) {
	b := newBucket(t)
	b.put("prepared", []byte("content"))
	b.put("renamed", []byte("old"))
	b.put("plain", []byte("content"))
	for _, key := range []string{"plain", "renamed"} {
		if key == "renamed" {
			b.native("POST", "prepared?rename="+*b.name+"/renamed", nil).Want(t, http.StatusOK)
		}
		before, shown := must(b.head(key))(t), b.native("HEAD", key, nil)
		time.Sleep(1100 * time.Millisecond) // Times are in whole seconds.
		b.copyInParts(key, *b.name+"/"+key, "bytes=0-6")
		equal(t, "the time of "+key, must(b.head(key))(t).LastModified.Unix(), before.LastModified.Unix())
		b.native("HEAD", key, nil).WantSame(t, shown, "Last-Modified")
	}
}
