package client_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAFollowerBeginsAtATimeAndResumesFromThere(t *testing.T) {
	ctx, cluster := t.Context(), sharedCluster(t)
	c := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, c)
	file, later := c.File(bucket, "log"), strings.Repeat("later\n", 5000)
	must(file.Append(ctx, []byte("the earliest\n")))
	since := time.Now().Add(2 * time.Second).Truncate(time.Second)
	time.Sleep(time.Until(since.Add(time.Second)))
	must(file.Append(ctx, []byte(later)))

	broken := connect(t, cluster, client.Options{Transport: cutAfter(20_000)}).File(bucket, "log")
	followers := map[string]*client.Follower{
		"the earliest\n" + later + "live\n": must(broken.FollowSince(ctx, since.Add(-time.Hour))),
		later + "live\n":                    must(broken.FollowSince(ctx, since)),
		"live\n":                            must(broken.FollowSince(ctx, since.Add(time.Hour))),
	}
	must(file.Append(ctx, []byte("live\n")))
	for want, follower := range followers {
		t.Cleanup(func() { _ = follower.Close() })
		got := make([]byte, len(want))
		if _, err := io.ReadFull(follower, got); err != nil || string(got) != want {
			t.Fatalf("followed %.40q and %v, want %d bytes from %.40q on", got, err, len(want), want)
		}
	}
	if err := file.Delete(ctx); err != nil {
		t.Fatal(err)
	}
	for _, follower := range followers {
		if rest, err := io.ReadAll(follower); len(rest) > 0 || !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a follow ended with %.40q and %v", rest, err)
		}
	}
}
