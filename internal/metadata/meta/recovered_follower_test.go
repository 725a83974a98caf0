package meta_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// follower is what a follow has delivered so far, and how it has ended.
type follower struct {
	bytes.Buffer
	end files.FollowEnd
	err error
}

func follow(c *rig.Cluster, name string) *follower {
	f := &follower{}
	c.Runtime.Go(func() {
		f.end, f.err = c.Files.Follow(context.Background(), name, 0, func(*catalog.Info) error { return nil }, f)
	})
	c.Until("the first bytes", time.Minute, func() bool { return f.Len() > 0 })
	return f
}

func TestNoFollowerJoinsTwoHistoriesAcrossARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name = "default/log"
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Append(name, []byte("old ")))
		c.Sleep(witnessWindow)
		backup := backUp(c, allMetas)
		c.Must(c.Append(name, []byte("lost ")))
		lost, across := c.Stat(name), follow(c, name)
		c.Sleep(witnessWindow)
		restart(c, allMetas, backup)
		recoverOnce(c)
		c.Until("health", time.Minute, c.Healthy)
		recovered, after := c.Stat(name), follow(c, name)
		c.Must(c.Append(name, []byte("written afterwards ")))
		c.Sleep(10 * time.Second)
		c.Check(across.String() == "old lost " && (across.end == files.Changed || across.err != nil), "the follower has %q, and ended with %q, %v", across, across.end, across.err)
		c.Check(recovered.RewriteVersion != lost.RewriteVersion, "a client would resume, as the rewrite version is still %d", lost.RewriteVersion)

		// Neither an append nor a restart counts as another rewrite, and new files have had none.
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("health", time.Minute, c.Healthy)
		c.Must(c.Append(name, []byte("last")))
		c.Must(c.Append("default/new", []byte("new")))
		c.Check(c.Stat(name).RewriteVersion == recovered.RewriteVersion && c.Stat("default/new").RewriteVersion == 0, "the rewrite versions have moved")
		c.Sleep(10 * time.Second)
		c.Must(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil))
		c.Sleep(10 * time.Second)
		c.Check(after.end == files.Deleted && strings.HasSuffix(after.String(), "last"), "a later follower has %q, and ended with %q, %v", after, after.end, after.err)
	})
}
