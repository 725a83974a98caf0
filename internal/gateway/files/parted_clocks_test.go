package files_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

var threeReplicas = rig.Shape{Metas: 3, Replicas: 3}

// withoutThirdClock stops meta-3, once every node has heard it.
func withoutThirdClock(c *rig.Cluster) {
	c.Sleep(10 * time.Second)
	c.CutPower("meta-3")
	c.Sleep(10 * time.Second)
}

// suspendBesideAPause leaves two nodes that both take the other's clock, which is right, for the one that has leapt.
func suspendBesideAPause(c *rig.Cluster, suspended, paused string, length time.Duration) {
	resume := c.Processes[suspended].Suspend()
	c.Processes[paused].Pause()
	c.Sleep(length)
	resume()
	c.Processes[paused].Resume()
	c.Sleep(10 * time.Second)
}

// Each file is looked at just before its time and just after, while the third node is down or once it is back.
func TestNoFileExpiresEarlyOrIsServedLateWhileTwoClocksPart(t *testing.T) {
	faults := map[string]func(c *rig.Cluster, faulty, other string){
		"suspended": func(c *rig.Cluster, faulty, other string) { suspendBesideAPause(c, faulty, other, 4*time.Second) },
	}
	for _, step := range []time.Duration{40 * time.Millisecond, -40 * time.Millisecond} {
		faults[fmt.Sprint("drifts by ", step)] = func(c *rig.Cluster, faulty, _ string) {
			for range 100 {
				c.Processes[faulty].Leap(step)
				c.Sleep(400 * time.Millisecond)
			}
		}
	}
	for kind, fault := range faults {
		for _, nodes := range [][2]string{{"meta-1", "meta-2"}, {"meta-2", "meta-1"}} {
			t.Run(nodes[0]+" "+kind, func(t *testing.T) {
				t.Parallel()
				rig.Play(t, threeReplicas, func(c *rig.Cluster) {
					write := func(name string, ttl time.Duration) (check func()) {
						_, err := appendOnce(c, name, "", lasting(ttl))
						c.Must(err)
						expiry := c.Runtime.Elapsed() + ttl
						return func() {
							c.Sleep(expiry - time.Second - c.Runtime.Elapsed())
							_, err := c.Files.Stat(context.Background(), name)
							c.Check(err == nil || errors.Is(err, meta.ErrTimeUnknown), "%s, before its time: %v", name, err)
							c.Sleep(expiry + time.Second/2 - c.Runtime.Elapsed())
							_, err = c.Files.Stat(context.Background(), name)
							c.Check(err != nil, "%s is served after its time", name)
							c.Sleep(5 * time.Second)
							_, err = c.Files.Stat(context.Background(), name)
							c.Check(errors.Is(err, files.ErrNotFound), "%s, when all clocks have passed its time: %v", name, err)
						}
					}
					withoutThirdClock(c)
					checkOld := write("default/old", 50*time.Second)
					fault(c, nodes[0], nodes[1])
					checkNew := write("default/new", time.Minute)
					c.Stat("default/new")
					checkOld()
					c.Start("meta-3")
					checkNew()
				})
			})
		}
	}
}

func TestTwoClocksFarApartRefuseOnlyWhatDependsOnThem(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeReplicas, func(c *rig.Cluster) {
		ctx := context.Background()
		for _, name := range []string{"default/brief", "default/deleted"} {
			_, err := appendOnce(c, name, "", lasting(10*time.Minute))
			c.Must(err)
		}
		withoutThirdClock(c)
		suspendBesideAPause(c, "meta-1", "meta-2", 20*time.Minute)
		first, err := appendOnce(c, "default/log", "k", nil)
		c.Must(err)
		_, err = appendOnce(c, "default/lasting", "", lasting(time.Hour))
		c.Must(err)
		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/deleted"})
		c.Must(err)

		refused := func(what string, err error) { c.Check(errors.Is(err, meta.ErrTimeUnknown), "%s: %v", what, err) }
		_, err = appendOnce(c, "default/brief", "", nil)
		refused("an append to a file that may have expired", err)
		_, err = appendOnce(c, "default/new", "", lasting(time.Minute))
		refused("a file that could not be read", err)
		for _, names := range [][2]string{{"default/brief", "default/log"}, {"default/log", "default/brief"}} {
			_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: names[0], Destination: names[1]})
			refused("a rename of "+names[0], err)
		}
		c.Check(len(c.Inspector.Status(ctx).Problems) > 1, "the status tells only of the node that is down")

		c.Start("meta-3")
		c.Sleep(20 * time.Second)
		again, err := appendOnce(c, "default/log", "k", nil)
		c.Check(err == nil && again.EqualVT(first), "a repeat got %v: %v", again, err)
		_, err = c.Files.Stat(ctx, "default/brief")
		c.Check(errors.Is(err, files.ErrNotFound), "a file that has expired: %v", err)
	})
}
