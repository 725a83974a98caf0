package files_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestWritesBeyondTheMemoryAreTurnedAwayAndChangeNothing(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const room, offered = 16, 200
		record := make([]byte, 32<<10)
		c.Files.LimitMemory(int64(room * len(record)))
		c.Processes["store-1"].Pause()
		c.Runtime.Go(func() {
			c.Sleep(4 * time.Second)
			c.Processes["store-1"].Resume()
		})
		taken := 0
		task.Each(c.Runtime, offered, offered, func(int) {
			if err := c.Append("default/log", record); !errors.Is(err, files.ErrOverloaded) {
				c.Must(err)
				taken++
			}
		})
		c.Check(taken == room, "%d writes were held in memory that has room for %d", taken, room)
		size := c.Stat("default/log").Size
		c.Check(size == int64(taken*len(record)), "%d writes made %d bytes", taken, size)
		c.Must(c.Append("default/log", make([]byte, room*len(record)))) // All memory was given back.
	})
}

func TestAFollowerOutwaitsAShortageOfMemory(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, content := context.Background(), make([]byte, 1000)
		c.Files.LimitMemory(int64(len(content)))
		c.Must(c.Append("default/other", content))
		c.Must(c.Append("default/log", []byte("a")))
		var followed bytes.Buffer
		following := task.Start(c.Runtime, func() (files.FollowEnd, error) {
			return c.Files.Follow(ctx, "default/log", 0, func(*catalog.Info) error { return nil }, &followed)
		})
		c.Until("the first byte", time.Minute, func() bool { return followed.Len() == 1 })

		slow, err := c.Files.Open(ctx, "default/other", files.Whole)
		c.Must(err)
		c.Must(c.Append("default/log", []byte("b")))
		c.Sleep(10 * time.Second)
		slow.Close()

		c.Until("the second byte", time.Minute, func() bool { return followed.String() == "ab" })
		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/log"})
		c.Must(err)
		end, err := following.Result()
		c.Check(err == nil && end == files.Deleted, "following ended with %q, %v", end, err)
	})
}
