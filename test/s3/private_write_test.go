package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestAWriteWithAPrivateACLIsRefusedWhereAnyoneCouldReadIt(t *testing.T) {
	b := newBucket(t)
	b.put("source", nil)
	b.put("open/shown", nil)
	b.native("POST", "open/shown?link="+*b.name+"/linked", nil).Want(t, http.StatusOK)
	b.setNatively(`{"public_prefixes": ["open/"]}`).Want(t, http.StatusOK)
	for _, acl := range []string{"X-Amz-Acl: private", "X-Amz-Acl: bucket-owner-read", "X-Amz-Grant-Read: id=quarry", "X-Amz-Acl: bucket-owner-full-control"} {
		for key, public := range map[string]bool{"open/new": true, "linked": true, "closed": false} {
			for _, request := range [][]string{{"PUT", ""}, {"PUT", "", "X-Amz-Copy-Source: " + *b.name + "/source"}, {"POST", "?uploads"}} {
				answer := b.sendByHand(request[0], key+request[1], "", append(request[2:], acl)...)
				equal(t, fmt.Sprint("whether this is refused: ", key, request, answer), strings.Contains(answer, "NotImplemented"), public && !strings.HasSuffix(acl, "control"))
			}
		}
	}
	b.native("POST", "source?rename="+*b.name+"/open/moved", nil, "X-Amz-Acl: private").Want(t, http.StatusBadRequest)
	b.native("PUT", "open/native", nil, "X-Amz-Acl: private").Want(t, http.StatusBadRequest)
}
