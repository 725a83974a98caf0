package meta_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The stores keep only the writes that were in flight, so they cannot supply the first of the two.
func TestFoldersThatLackTwoAppendsWaitForTheNewest(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("a")))
		backup := backUp(c, allMetas)
		c.Must(c.Append("default/log", []byte("b")))
		c.Must(c.Append("default/log", []byte("c")))
		newest := restart(c, allMetas, backup)
		c.Until("the status to say why", 20*time.Second, says(c, "an old copy"))
		_, err := c.Files.Stat(context.Background(), "default/log")
		c.Check(errors.Is(err, meta.ErrUnavailable), "a look at the old folders ended with %v", err)
		restart(c, allMetas, newest)
		c.Until("health", time.Minute, c.Healthy)
		c.Check(string(c.Read("default/log")) == "abc", "the file is damaged")
	})
}
