package meta_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// wantKeptOrStopped is all that is promised of a write which the metadata's backup lacks. It reports whether the groups have stopped.
func wantKeptOrStopped(c *rig.Cluster, name string) (stopped bool) {
	c.Until("the file, or the status to say why not", 20*time.Second, func() bool {
		if stopped = says(c, "an old copy")(); stopped {
			return true
		}
		ctx, cancel := c.Runtime.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, err := c.Files.Stat(ctx, name)
		c.Check(!errors.Is(err, files.ErrNotFound), "a file that was acknowledged is not found")
		return err == nil
	})
	return stopped
}

// The machines go back as soon as the last answer is out, and the stores lose power too.
func TestNoWriteOfTheLastMomentIsLostWithWholeMachines(t *testing.T) {
	t.Parallel()
	for writes := 1; writes <= 3; writes++ {
		for _, away := range allStores {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				putAndStatEmpty(c, c.NameIn(1))
				backup, name := quietBackup(c), ""
				for i := range writes {
					name = fmt.Sprint("default/saved-", i)
					c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
				}
				forEachNode(allStores, c.CutPower)
				right := restartMachines(c, allMetas, backup)
				for _, store := range allStores {
					if store != away {
						c.Start(store)
					}
				}
				if wantKeptOrStopped(c, name) {
					restartMachines(c, allMetas, right)
				}
				for i := range writes {
					c.Stat(fmt.Sprint("default/saved-", i))
				}
			})
		}
	}
}
