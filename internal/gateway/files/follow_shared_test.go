package files_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// listener is a follower's client. Each write takes it some time.
type listener struct {
	cluster *rig.Cluster
	slow    time.Duration
	from    int
	heard   []byte
	writes  int
	ended   *task.Future[files.FollowEnd]
}

func (l *listener) Write(data []byte) (int, error) {
	l.heard, l.writes = append(l.heard, data...), l.writes+1
	if l.slow > 0 {
		l.cluster.Sleep(l.slow)
	}
	return len(data), nil
}

func listen(ctx context.Context, c *rig.Cluster, from int, slow time.Duration) *listener {
	l := &listener{cluster: c, slow: slow, from: from}
	l.ended = task.Start(c.Runtime, func() (files.FollowEnd, error) {
		return c.Files.Follow(ctx, "default/log", int64(from), func(*catalog.Info) error { return nil }, l)
	})
	return l
}

func (l *listener) has(content []byte) bool {
	return bytes.Equal(l.heard, content[min(l.from, len(content)):])
}

// The followers come at different times and places. The first, which would lead, is slow, and the second leaves.
func TestFollowersShareOneReadAndEachGetsItsOwnBytes(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		var content []byte
		add := func(count int) {
			for range count {
				line := fmt.Appendf(nil, "line at %d\n", len(content))
				c.Must(c.Append("default/log", line))
				content = append(content, line...)
				c.Sleep(5 * time.Millisecond)
			}
		}
		add(1)
		brief, cancel := c.Runtime.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		slow, leaving := listen(ctx, c, 0, 3*time.Second), listen(brief, c, 0, 0)
		var quick []*listener
		for i := range 2000 {
			if quick = append(quick, listen(ctx, c, 2*i, 0)); i%40 == 0 {
				add(1)
			}
		}
		add(50)
		reads, writes, began := 0, quick[0].writes, c.Runtime.Elapsed()
		c.Overhear = func(from string, request, _ rpc.Message) {
			if _, isRead := request.(*store.ReadRequest); isRead && from == "gateway-1" {
				reads++
			}
		}
		const appends = 400
		add(appends)
		writes, took := len(quick)*(quick[0].writes-writes), c.Runtime.Elapsed()-began
		c.Sleep(time.Second)
		for i, l := range quick {
			c.Check(l.has(content), "a second after the last append, follower %d has %d bytes of %d", i, len(l.heard), len(content)-l.from)
		}
		c.Check(reads <= appends, "%d appends took %d reads", appends, reads)
		c.Check(float64(writes) <= 62500*took.Seconds(), "in %v the followers took %d writes", took, writes)
		c.Check(bytes.HasPrefix(content, leaving.heard), "the follower that left has had other bytes")

		c.Sleep(10 * time.Second)
		mustChange(c, files.Request{Verb: catalog.Verb_VERB_DELETE})
		for _, l := range append(quick, slow) {
			end, err := l.ended.Result()
			c.Check(err == nil && end == files.Deleted && l.has(content), "a follower ended with %q, %v and %d bytes", end, err, len(l.heard))
		}
		c.Check(c.Files.Reserved() == 0, "%d bytes of memory are still held", c.Files.Reserved())
	})
}

// The second append is too long to share.
func TestFollowersGetLongAppendsWholeBeforeAnOverwriteEndsThem(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		content := []byte("head")
		c.Must(c.Append("default/log", content))
		var all []*listener
		for i := range 3 {
			all = append(all, listen(context.Background(), c, 0, time.Duration(i)*10*time.Millisecond))
		}
		for _, length := range []int{2 << 20, 17 << 20, 3 << 20} {
			c.Sleep(3 * time.Second)
			added := bytes.Repeat([]byte{byte(length >> 20)}, length)
			c.Must(c.Append("default/log", added))
			content = append(content, added...)
		}
		c.Sleep(100 * time.Millisecond)
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/log", int64(len(content)-1), []byte("x")))
		for _, l := range all {
			end, err := l.ended.Result()
			c.Check(err == nil && end == files.Changed && l.has(content), "a follower ended with %q, %v and %d bytes", end, err, len(l.heard))
		}
	})
}

// The follower whose key is revoked has come first, and so leads the feed.
func TestFollowersOfOneFileKeepTheirOwnRights(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Buckets.Create(ctx, buckets.Call{Bucket: "other"}))
		c.Must(c.Append("default/log", []byte("1")))
		listenWithKey := func(scope ...string) (*listener, *keyring.Key) {
			_, key, err := c.Keys.Create(ctx, "", "test", keyring.Scope{Right: keyring.Read, Buckets: scope})
			c.Must(err)
			defer c.Sleep(time.Second)
			return listen(keyring.With(ctx, key), c, 0, 0), key
		}
		revoked, key := listenWithKey("default")
		confined, _ := listenWithKey("default")
		free, _ := listenWithKey()
		c.Must(c.Append("default/log", []byte("2")))
		c.Sleep(time.Second)
		c.Must(c.Keys.Revoke(ctx, "", key.ID()))
		c.Sleep(time.Second)
		c.Must(c.Append("default/log", []byte("3")))
		c.Sleep(time.Second)
		mustChange(c, files.Request{Verb: catalog.Verb_VERB_RENAME, Destination: "other/log"})
		c.Sleep(time.Second)
		c.Must(c.Append("other/log", []byte("4")))
		c.Sleep(time.Second)
		_, err := revoked.ended.Result()
		c.Check(err != nil && string(revoked.heard) == "12", "the revoked key got %q and %v", revoked.heard, err)
		end, err := confined.ended.Result()
		c.Check(end == files.Deleted && string(confined.heard) == "123", "the key for one bucket got %q, %q and %v", confined.heard, end, err)
		c.Check(string(free.heard) == "1234", "the key for all buckets got %q", free.heard)
	})
}
