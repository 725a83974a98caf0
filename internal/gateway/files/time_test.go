package files_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func appendOnce(c *rig.Cluster, name, key string, expiry *entry.Expiry) (*catalog.Info, error) {
	return c.Files.Change(context.Background(), &files.Request{
		Name: name, IdempotencyKey: key, Expiry: expiry, Body: strings.NewReader("abc"), Length: 3,
	})
}

func lasting(ttl time.Duration) *entry.Expiry { return &entry.Expiry{Ttl: int64(ttl)} }

// splitClocks cuts the power of five meta nodes for a while. Four come back, two of
// them with clocks that are a day slow. Only meta-5 could say which pair is right.
func splitClocks(c *rig.Cluster, outage time.Duration) {
	for i := 1; i <= 5; i++ {
		c.CutPower(fmt.Sprint("meta-", i))
	}
	c.Sleep(outage)
	for i := 1; i <= 4; i++ {
		c.Start(fmt.Sprint("meta-", i))
	}
	c.Processes["meta-1"].SetSkew(-24 * time.Hour)
	c.Processes["meta-2"].SetSkew(-24 * time.Hour)
	c.Sleep(10 * time.Second)
}

var fiveReplicas = rig.Shape{Metas: 5, Replicas: 5}

func TestNoTTLIsDatedBack(t *testing.T) {
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		splitClocks(c, 20*time.Minute)
		_, err := appendOnce(c, "default/brief", "k", lasting(10*time.Minute))
		c.Start("meta-5")
		c.Sleep(10 * time.Second)
		if err != nil {
			_, err = appendOnce(c, "default/brief", "k", lasting(10*time.Minute))
		}
		c.Must(err)
		c.Sleep(9 * time.Minute)
		c.Stat("default/brief")
	})
}

func TestNoReceiptIsDatedBack(t *testing.T) {
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		splitClocks(c, 20*time.Minute)
		_, _ = appendOnce(c, "default/log", "k", nil)
		c.Start("meta-5")
		c.Sleep(10 * time.Second)
		info, err := appendOnce(c, "default/log", "k", nil)
		c.Check(err == nil && info.Size == 3, "the repeat got %v: %v", info, err)
	})
}

func TestWithoutTheTimeAShardServesWhatDoesNotRestOnIt(t *testing.T) {
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		ctx := context.Background()
		for i, expiry := range []*entry.Expiry{nil, lasting(time.Hour), lasting(time.Minute)} {
			_, err := appendOnce(c, fmt.Sprint("default/", i), "", expiry)
			c.Must(err)
		}
		splitClocks(c, 2*time.Minute)
		c.Check(string(c.Read("default/0"))+string(c.Read("default/1")) == "abcabc", "other bytes were read")
		_, err := c.Files.Stat(ctx, "default/2")
		c.Check(errors.Is(err, meta.ErrTimeUnknown), "a file that may have expired: %v", err)
		_, _, err = c.Files.Browse(ctx, files.Listing{Bucket: "default", Limit: 10})
		c.Check(errors.Is(err, meta.ErrTimeUnknown), "a listing with that file: %v", err)
		c.Check(errors.Is(c.Append("default/0", []byte("x")), meta.ErrTimeUnknown), "an append was not refused")
		problems := fmt.Sprint(c.Inspector.Status(ctx).Problems)
		c.Check(strings.Contains(problems, "cannot tell the time"), "the status says %s", problems)

		c.Processes["meta-1"].SetSkew(0)
		c.Sleep(time.Second)
		c.Must(c.Append("default/0", []byte("x")))
		_, err = c.Files.Stat(ctx, "default/2")
		c.Check(errors.Is(err, files.ErrNotFound), "a file that has expired: %v", err)
	})
}

// Receipts go a period at a time, so each of these is issued at another point of one.
// Meanwhile their name moves on, leaders change and restart, and one clock leaps ahead.
func TestAReceiptLastsThroughItsWindow(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2}, func(c *rig.Cluster) {
		const keys, apart = 10, 20 * time.Second
		ctx, name, began := context.Background(), c.NameIn(1), c.Runtime.Elapsed()
		sleepUntil := func(at time.Duration) { c.Sleep(began + at - c.Runtime.Elapsed()) }
		var first [keys]*catalog.Info
		for i := range first {
			sleepUntil(time.Duration(i) * apart)
			born := c.NameIn(uint32(i%2 + 1)) // Half of the receipts lie in another shard than the name.
			c.Must(c.Append(born, []byte("x")))
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: born, Destination: name})
			c.Must(err)
			first[i], err = appendOnce(c, name, fmt.Sprint(i), nil)
			c.Must(err)
			_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
			c.Must(err)
		}
		for _, node := range []string{"meta-1", "meta-2", "meta-3"} {
			c.CutPower(node)
			c.Sleep(apart)
			c.Start(node)
			c.Sleep(apart)
		}
		c.Processes["meta-2"].SetSkew(time.Hour)
		for i := range first {
			sleepUntil(time.Duration(i)*apart + catalog.IdempotencyWindow + time.Second)
			again, err := appendOnce(c, name, fmt.Sprint(i), nil)
			c.Check(err == nil && again.EqualVT(first[i]), "key %d first got %v, and then %v: %v", i, first[i], again, err)
		}
		c.Sleep(10 * time.Minute)
		anew, err := appendOnce(c, name, "0", nil)
		c.Check(err == nil && anew.File != first[0].File, "long after its window the key got %v: %v", anew, err)
	})
}

func TestAReceiptThatWasGivenOutWithoutTheTimeLasts(t *testing.T) {
	rig.Play(t, fiveReplicas, func(c *rig.Cluster) {
		keyed := buckets.Call{Bucket: "logs", IdempotencyKey: "k"}
		splitClocks(c, 20*time.Minute)
		c.Must(c.Buckets.Create(t.Context(), keyed))
		c.Start("meta-5")
		for range 2 {
			c.Sleep(catalog.IdempotencyWindow / 2)
			c.Must(c.Buckets.Create(t.Context(), keyed))
		}
	})
}
