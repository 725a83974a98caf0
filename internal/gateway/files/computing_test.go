package files_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/test/rig"
)

// slowHash takes a millisecond for each KiB, and counts how many work at once.
type slowHash struct {
	*rig.Cluster
	working, most int
}

func (h *slowHash) Write(data []byte) (int, error) {
	h.working++
	h.most = max(h.most, h.working)
	h.Sleep(time.Duration(len(data)>>10) * time.Millisecond)
	h.working--
	return len(data), nil
}

func TestOneKeysComputingLeavesACoreToAnother(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		keyed := func() context.Context {
			_, key, err := c.Keys.Create(context.Background(), "", "test", keyring.Scope{Right: keyring.Read})
			c.Must(err)
			return keyring.With(context.Background(), key)
		}
		loud, quiet, hash, data, turnedAway := keyed(), keyed(), &slowHash{Cluster: c}, make([]byte, 64<<10), 0
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, 500, 500, func(int) {
				if _, err := c.Files.Computing(loud, hash).Write(data); errors.Is(err, files.ErrOverloaded) {
					turnedAway++
				}
			})
		}, func() {
			c.Sleep(time.Second)
			began := c.Runtime.Elapsed()
			_, err := c.Files.Computing(quiet, hash).Write(data)
			c.Check(err == nil && c.Runtime.Elapsed()-began < time.Second/4, "the other key got %v after %v", err, c.Runtime.Elapsed()-began)
		})
		c.Check(hash.most <= 3 && turnedAway > 0, "%d have worked at once, and %d were turned away", hash.most, turnedAway)

		left, leave := context.WithCancel(loud)
		leave()
		_, err := c.Files.Computing(left, io.Discard).Write(data)
		c.Check(errors.Is(err, context.Canceled), "without a client it got %v", err)
	})
}
