package audit_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func keyed(c *rig.Cluster) context.Context {
	_, key, err := c.Keys.Create(background, "", "test", keyring.Scope{Right: keyring.Write})
	c.Must(err)
	return keyring.With(background, key)
}

// The model: the line of each item's outcome is that item's, whatever its name and the order of the outcomes.
func TestEachItemOfABatchHasItsOwnOutcome(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const items = 60
		d, random := newDoor(c.Gateway), rand.New(rand.NewPCG(1, 0))
		c.Must(d.setAudit("on", "default"))
		ctx, request, err := d.trail.Begin(background, audit.Change, audit.Line{Operation: "batch"})
		c.Must(err)
		announced := map[int]bool{}
		for item := range items {
			if random.IntN(2) == 0 {
				announced[item] = true
				c.Must(request.Announce(ctx, c.Meta.Roster().RuleSet.Audit, files.Announcement{Item: item, Name: "default/same", Destination: fmt.Sprint(item)}))
			}
		}
		for _, item := range random.Perm(items) {
			c.Check(request.Settle(item, http.StatusOK, fmt.Sprint(item)) == announced[item], "item %d has another's line, or none", item)
		}
		c.Sleep(time.Second)
		lines := linesOf(c, "default", "batch")
		c.Check(len(lines) == 2*len(announced), "%d changes have %d lines", len(announced), len(lines))
		for _, line := range lines[len(announced):] {
			c.Check(line.Code == line.Destination, "item %s has the outcome of item %s", line.Destination, line.Code)
		}
	})
}

func TestOneKeyCannotFillTheQueue(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const flood = 400
		loud, quiet, d := keyed(c), keyed(c), newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		trail, stalled := c.Meta.Roster().RuleSet.Audit, true
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			for _, stores := message.(*store.AppendRequest); stores && stalled; {
				c.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		change := func(ctx context.Context, operation, name string) error {
			ctx, request, _ := d.trail.Begin(ctx, audit.Change, audit.Line{Operation: operation})
			defer request.Finish(ctx, http.StatusOK, "")
			return request.Announce(ctx, trail, files.Announcement{Name: name})
		}
		turnedAway := 0
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, flood, flood, func(int) {
				if errors.Is(change(loud, "flood", strings.Repeat("n", 40<<10)), files.ErrOverloaded) {
					turnedAway++
				}
			})
		}, func() {
			c.Sleep(time.Second)
			d.trail.Count(audit.Line{Key: "quiet", Operation: "refused"}, http.StatusForbidden, "")
			c.Must(change(quiet, "delete", "default/a"))
		}, func() {
			c.Sleep(6 * time.Second)
			stalled = false
		})
		c.Sleep(time.Minute)
		requests := map[string]int{}
		for _, line := range readTrail(c, "default") {
			if line.Operation == "flood" {
				requests[line.Request] |= map[int]int{audit.Begun: 1, http.StatusOK: 2}[line.Status]
			}
		}
		c.Check(turnedAway > 0 && len(requests) == flood-turnedAway, "%d were turned away, and %d have lines", turnedAway, len(requests))
		for request, both := range requests {
			c.Check(both == 3, "%s lacks a line", request)
		}
		c.Check(len(linesOf(c, "default", "refused")) > 0, "the other key's refusal has no line")
	})
}

// The model: each refusal is counted under its key, address and bucket, and a line that lacks names says so.
func TestSumsKeepTheirAddressAndBucket(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		d, random, wanted := newDoor(c.Gateway), rand.New(rand.NewPCG(1, 0)), map[string]int{}
		c.Must(d.putBucket("other", "other"))
		c.Must(d.setAudit("on", "default"))
		place := func(l audit.Line) string { return fmt.Sprint(l.Key, " ", l.Address, " ", entry.BucketOf(l.Name)) }
		for i := range 2000 {
			line := audit.Line{Operation: "refused", Key: []string{"", "job"}[random.IntN(2)], Address: fmt.Sprint("10.0.0.", random.IntN(3))}
			line.Name = fmt.Sprint([]string{"default/", "other/"}[random.IntN(2)], i)
			d.trail.Count(line, http.StatusForbidden, "")
			wanted[place(line)]++
		}
		d.trail.Count(audit.Line{Operation: "single", Address: "10.0.0.9", Name: "other/its name"}, http.StatusUnauthorized, "")
		c.Sleep(5 * time.Second)
		for _, line := range linesOf(c, "default", "refused") {
			wanted[place(line)] -= line.Count
			c.Check(line.NamesCut != strings.Contains(line.Name, "/"), "the line %+v", line)
		}
		for place, left := range wanted {
			c.Check(left == 0, "the trail lacks %d refusals of %q", left, place)
		}
		c.Check(linesOf(c, "default", "single")[0].Name == "other/its name", "a new address has lost its name")
	})
}

func TestAFullClusterTakesDeletes(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
		for i := range 3 {
			c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 32 << 20
		}
		noise := make([]byte, 512<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // That cannot fail.
		d := newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		count := 0
		for ; c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", count), 0, noise) == nil; count++ {
		}
		c.Sleep(10 * time.Second)
		c.Check(errors.Is(c.Append("default/0", []byte("line")), chunks.ErrNoSpace), "the cluster is not full")
		err := d.change("rename", files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/0", Destination: "default/renamed"}, "")
		c.Check(errors.Is(err, meta.ErrUnavailable), "a rename got %v", err)
		for i := range count {
			c.Must(d.change("delete", files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)}, ""))
		}
		c.Until("the outcomes", time.Minute, func() bool { return len(linesOf(c, "default", "delete")) >= 2*count })
		c.Until("room", time.Hour, func() bool { return c.Append("default/new", []byte("line")) == nil })
	})
}
