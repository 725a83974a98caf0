package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestFollowingAPrefixLeavesOutUTF16(t *testing.T) {
	cluster, c := withOwnGateways(t)
	cluster.File(t, "logs/windows").Put([]byte("\xff\xfea\x00\n\x00b\x00\n\x00"))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for _, offset := range []int64{0, 6} {
		for line, err := range c.FollowPrefix(ctx, client.DefaultBucket, "logs/", func(client.File, client.Info) (int64, error) { return offset, nil }) {
			if _, isOfFile := errors.AsType[*client.FileError](err); !isOfFile || !strings.Contains(err.Error(), "UTF-16") {
				t.Errorf("from offset %d came %+v and %v", offset, line, err)
			}
			break
		}
	}
}

func TestAPlainLogIsFollowedWithoutItsFirstBytes(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{Transport: faultyNetwork{func(response *http.Response) error {
		if strings.HasPrefix(response.Request.Header.Get("Range"), "bytes=0-") {
			t.Error("it asks for the first bytes, which may be out of reach")
		}
		return nil
	}}})
	bucket := freshBucket(t, c)
	must(c.File(bucket, "log").Append(t.Context(), []byte("old\n")))
	wantLine(t, followBucket(t, c, bucket), "new")
}
