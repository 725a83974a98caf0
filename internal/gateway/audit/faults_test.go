package audit_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestAnAdminsRequestFromBeforeTheTrailIsRefused(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		d := newDoor(c.Gateway)
		err := d.serve(audit.Admin, "held", func(ctx context.Context) error {
			c.Must(d.setAudit("on", "default"))
			return c.Buckets.Put(ctx, buckets.Call{Bucket: "late"}, nil)
		})
		c.Check(errors.Is(err, meta.ErrUnavailable) && c.Buckets.Find(background, "late") != nil, "it got: %v", err)
	})
}

func TestARenameThatBeganBeforeTheTrailHasALine(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		d, other, held := newDoor(c.Gateway), newDoor(c.OtherGateway("gateway-2")), false
		c.Must(c.Append("default/a", []byte("line")))
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if !held && rig.Proposes(message, func(command *catalog.Command) bool { return command.GetDecide() != nil }) {
				held = true
				c.Must(within(c, other, func() error { return other.setAudit("on", "default") }))
			}
			return nil
		}
		c.Must(d.change("rename", files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/a", Destination: "default/b"}, ""))
		c.Check(held && len(linesOf(c, "default", "rename")) > 0, "the rename has no line")
	})
}

func TestAGatewayThatWasCutOffRecordsAllTheSame(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		d, away := newDoor(c.Gateway), newDoor(c.OtherGateway("gateway-2"))
		c.Must(c.Append("default/a", []byte("line")))
		c.Isolate("gateway-2")
		c.Must(d.putBucket("new", "trail"))
		c.Must(d.setAudit("on", "trail"))
		c.Must(within(c, away, func() error {
			away.trail.Count(audit.Line{Operation: "refused"}, http.StatusForbidden, "")
			return away.serve(audit.Repair, "repair", func(context.Context) error { return nil })
		}))
		c.Sleep(5 * time.Second)
		c.Heal()
		c.Must(within(c, away, func() error {
			return away.change("delete", files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/a"}, "")
		}))
		c.Check(len(linesOf(c, "trail", "delete")) > 0, "the delete has no line")
		c.Until("the other lines", time.Minute, func() bool { return len(linesOf(c, "trail", "refused"))*len(linesOf(c, "trail", "repair")) == 1 })
	})
}

func TestAStoppedShardHoldsUpNoChangeInAnother(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Shards: 3}, func(c *rig.Cluster) {
		d := newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		stopped := entry.ShardOfName(trailFiles(c, "default")[0], 3)
		name := c.NameIn(stopped%3 + 1)
		c.Must(c.Append(name, []byte("line")))
		for _, n := range c.Meta.Roster().Nodes {
			if c.Meta.Roster().Groups[stopped].Involves(n.Id) {
				c.Isolate(n.Name)
			}
		}
		c.Must(d.change("delete", files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}, ""))
		c.Heal()
		c.Until("health", time.Minute, c.Healthy)
		c.Check(len(linesOf(c, "default", "delete")) >= 2, "the delete lacks a line")
	})
}

func TestALongFloodTakesFewLinesAndHidesNoOtherKey(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const seconds, perSecond = 300, 200
		d := newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		for i := range seconds * perSecond {
			d.trail.Count(audit.Line{Key: "loud", Operation: "flood", Name: fmt.Sprint(i)}, http.StatusForbidden, "")
			if i%perSecond == 0 {
				c.Sleep(time.Second)
			}
		}
		d.trail.Count(audit.Line{Key: "quiet", Operation: "single", Name: "its name"}, http.StatusForbidden, "")
		c.Sleep(61 * time.Second)
		lines, counted := linesOf(c, "default", "flood"), 0
		for _, line := range lines {
			counted += line.Count
		}
		c.Check(counted == seconds*perSecond && len(lines) < 70*seconds/60, "%d lines count %d refusals", len(lines), counted)
		c.Check(linesOf(c, "default", "single")[0].Name == "its name", "the other key's refusal has lost its name")
	})
}

func TestALineOutlivesTheTrailsFileThatItIsAbout(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		doors := []door{newDoor(c.Gateway), newDoor(c.OtherGateway("gateway-2"))}
		c.Must(doors[0].setAudit("on", "default"))
		c.Must(within(c, doors[1], func() error { return doors[1].putBucket("other", "other") }))
		for i, name := range slices.Backward(trailFiles(c, "default")) { // Each gateway ends the other's.
			d := doors[(i+1)%2]
			c.Check(entry.IsAuditFile(name), "a restore would not know %s", name)
			c.Must(within(c, d, func() error {
				return d.change("doom", files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}, "")
			}))
		}
		c.Sleep(2 * time.Minute)
		c.Check(len(linesOf(c, "default", "on")) == 0 && len(linesOf(c, "default", "doom")) == 4, "the trail has %v", readTrail(c, "default"))
	})
}

func TestSumsEndWithTheTrail(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const polls = 100
		d := newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		for range polls {
			d.trail.Count(audit.Line{Operation: "status"}, http.StatusOK, "")
			c.Sleep(time.Second)
		}
		c.Must(d.setAudit("off", ""))
		c.Sleep(time.Second)
		lines, counted := linesOf(c, "default", "status"), 0
		for _, line := range lines {
			counted += line.Count
		}
		c.Check(counted == polls && len(lines) < 10, "%d lines count %d reads", len(lines), counted)
	})
}

func TestADeleteThatHasWaitedForItsLineUndoesNoLaterWrite(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		d := newDoor(c.Gateway)
		c.Must(d.setAudit("on", "default"))
		c.Must(c.Append("default/a", []byte("old")))
		stalled := true
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			for _, stores := message.(*store.AppendRequest); stores && stalled; {
				c.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		c.Runtime.Go(func() {
			c.Sleep(1500 * time.Millisecond)
			c.Must(d.change("tier", files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: "default/a"}, "")) // It needs no store, and no line.
			stalled = false
		})
		ctx, request, _ := d.trail.Begin(c.BehindAProxy(), audit.Change, audit.Line{Operation: "delete"})
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/a"})
		request.Finish(ctx, http.StatusServiceUnavailable, "")
		c.Check(errors.Is(err, meta.ErrSuperseded) && string(c.Read("default/a")) == "old", "the delete got %v", err)
	})
}
