package repack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestAHeaderThatNeverRestsStarvesNoOtherPiece(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const file = "default/indexed"
		c.Must(c.Repacker.Pause(context.Background()))
		c.Scatter(file, 6000)
		// The header is rewritten during every repack that has looked at the file.
		hot := true
		rewrite := func() { c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, file, 0, []byte{2})) }
		c.Overhear = func(from string, _, response rpc.Message) {
			if r, ok := response.(*meta.Response); ok && hot && from == "repacker-1" && len(r.Answers) > 0 && r.Answers[0].Entry != nil {
				c.Runtime.Go(rewrite)
				c.Processes[from].Wait(context.Background(), nil, 100*time.Millisecond)
			}
		}
		c.Runtime.Go(func() {
			for ; hot; c.Sleep(200 * time.Millisecond) {
				rewrite()
			}
		})
		c.Sleep(2 * time.Second)
		c.Must(c.Repacker.Resume(context.Background()))
		c.Sleep(5 * time.Minute)
		c.Check(c.Stat(file).Extents <= 32, "%d pieces are left", c.Stat(file).Extents)

		hot = false
		c.Until("an empty backlog", 90*time.Second, func() bool { return c.Inspector.Status(context.Background()).Repack.BacklogFiles == 0 })
	})
}

func TestABacklogOfLongLayoutsIsReadInBoundedAnswers(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const files = 48
		c.Must(c.Repacker.Pause(context.Background()))
		for i := range files {
			c.Scatter(fmt.Sprint("default/", i), catalog.MaxPage*3/4) // So many make it due at once.
		}
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if r, ok := request.(*meta.AskRequest); ok {
				var extents int32
				for _, query := range r.Queries {
					extents += query.GetFileQuery().GetLimit()
				}
				c.Check(extents <= 16*catalog.MaxPage, "one answer may have %d extents", extents)
			}
		}
		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("an empty backlog", 15*time.Second, func() bool { return c.Inspector.Status(context.Background()).Repack.BacklogFiles == 0 })
	})
}

func TestAFileWhoseExpiryIsAlwaysNearIsRepacked(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const file = "default/leased"
		c.Scatter(file, 100)
		for range 18 {
			expiry := &entry.Expiry{At: c.Runtime.Now().Add(20 * time.Second).UnixNano()}
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: file, Expiry: expiry})
			c.Must(err)
			c.Sleep(5 * time.Second)
		}
		c.Check(c.Stat(file).Extents == 1, "%d pieces are left", c.Stat(file).Extents)
	})
}
