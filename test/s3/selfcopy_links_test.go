package s3

import (
	"net/http"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

func TestACopyOntoItselfInPartsKeepsTheLinksTogether(t *testing.T) {
	knownbug.Open(t, "self-copy-in-parts-detaches-links")
	b := newBucket(t)
	b.put("log", []byte("one"))
	b.native("POST", "log?link="+*b.name+"/link", nil).Want(t, http.StatusOK)
	b.copyInParts("log", *b.name+"/log", "bytes=0-2")
	b.native("POST", "log?append", []byte("two")).Want(t, http.StatusOK)
	b.want("link", []byte("onetwo"))
}
