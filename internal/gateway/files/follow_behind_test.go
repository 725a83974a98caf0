package files_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// busyClient is still taking its first bytes while something happens.
type busyClient struct {
	taken     bytes.Buffer
	meanwhile func()
}

func (b *busyClient) Write(data []byte) (int, error) {
	if b.taken.Len() == 0 {
		b.meanwhile()
	}
	return b.taken.Write(data)
}

func followWhile(c *rig.Cluster, meanwhile func()) (string, files.FollowEnd, error) {
	client := &busyClient{meanwhile: meanwhile}
	end, err := c.Files.Follow(context.Background(), "default/log", 0, func(*catalog.Info) error { return nil }, client)
	return client.taken.String(), end, err
}

func mustChange(c *rig.Cluster, request files.Request) {
	request.Name = "default/log"
	_, err := c.Files.Change(context.Background(), &request)
	c.Must(err)
}

func TestAFollowerThatIsBehindGetsEachAppendOrNoOrdinaryEnd(t *testing.T) {
	knownbug.Open(t, "follow-drops-last-appends")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("one ")))
		got, end, err := followWhile(c, func() {
			c.Must(c.Append("default/log", []byte("two")))
			c.Sleep(time.Second)
			mustChange(c, files.Request{Verb: catalog.Verb_VERB_DELETE})
		})
		if err == nil && end == files.Deleted && got != "one two" {
			t.Errorf("the file held \"one two\" when it was deleted; the follower got %q and then %q", got, end)
		}
	})
}

func TestAFollowerThatIsBehindGetsTheTrueReason(t *testing.T) {
	knownbug.Open(t, "follow-drops-last-appends")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		brief := &entry.Expiry{Ttl: int64(5 * time.Second)}
		mustChange(c, files.Request{Verb: catalog.Verb_VERB_PUT, Expiry: brief, Body: strings.NewReader("one"), Length: 3})
		if _, end, _ := followWhile(c, func() {
			mustChange(c, files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Expiry: entry.Permanent()})
			c.Sleep(10 * time.Second)
			mustChange(c, files.Request{Verb: catalog.Verb_VERB_DELETE})
		}); end == files.Expired {
			t.Errorf("a permanent file was deleted, and the follower was told %q", end)
		}
		c.Must(c.Append("default/log", []byte("one")))
		if _, end, _ := followWhile(c, func() {
			mustChange(c, files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Expiry: brief})
			c.Sleep(10 * time.Second)
		}); end == files.Deleted {
			t.Errorf("a file expired, and the follower was told %q", end)
		}
	})
}
