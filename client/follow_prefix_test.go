package client_test

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestAFollowedPrefixBeginsWithAWholeLineBeyondTheEnd(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	bucket := freshBucket(t, c)
	must(c.File(bucket, "a").Append(ctx, []byte("old\n")))
	next, stop := iter.Pull2(c.FollowPrefix(ctx, bucket, "", func(file client.File, version client.Info) (int64, error) {
		must(file.Append(ctx, []byte("early\ntwo halves\n")))
		return version.Size + int64(len("early\ntwo")), nil
	}))
	defer stop()
	if line, err, _ := next(); line.Text != "two halves" {
		t.Errorf("followed %q, and %v", line.Text, err)
	}
}

func TestAFollowedPrefixBeginsWithAWholeLine(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	bucket, long := freshBucket(t, c), strings.Repeat("x", 100_000)
	for name, test := range map[string]struct {
		before, unfinished string
		startsWith         error
	}{
		"behind a line":     {before: "one\n"},
		"in a line":         {before: "one\n", unfinished: "not "},
		"in the first line": {unfinished: "not "},
		"in a long line":    {before: "one\n", unfinished: long},
		"behind lost bytes": {before: "one\n", unfinished: "not ", startsWith: &client.Error{Code: client.ErrDataLost}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			must(c.File(bucket, name).Append(ctx, []byte(test.before+test.unfinished)))
			next, stop := iter.Pull2(c.FollowPrefix(ctx, bucket, name, func(file client.File, version client.Info) (int64, error) {
				must(file.Append(ctx, []byte("allowed\n")))
				return version.Size, test.startsWith
			}))
			defer stop()
			if test.startsWith != nil {
				if _, err, _ := next(); !errors.Is(err, client.ErrDataLost) {
					t.Fatalf("it began with %v", err)
				}
			}
			if line, err, _ := next(); line.Text != test.unfinished+"allowed" || line.Offset != int64(len(test.before)) {
				t.Errorf("followed %.20q at %d, and %v", line.Text, line.Offset, err)
			}
		})
	}
}
