package meta_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// All these appends would fit one batch.
func TestAHundredAppendsASecondOutwaitAPauseOfAllDisks(t *testing.T) {
	const pause, appends = 5 * time.Second, 500
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		c.Must(c.Append("default/first", []byte{1}))
		forEachNode(allMetas, func(name string) { slowDown(c, name, pause) })
		c.Runtime.AfterFunc(time.Second, func() { forEachNode(allMetas, func(name string) { slowDown(c, name, time.Millisecond) }) })
		refused := 0
		task.Each(c.Runtime, appends, appends, func(i int) {
			c.Sleep(time.Duration(i) * pause / appends)
			if err := c.Append(fmt.Sprint("default/", i), []byte{1}); errors.Is(err, files.ErrOverloaded) {
				refused++
			} else {
				c.Must(err)
			}
		})
		if refused > 0 {
			t.Errorf("%d of %d appends were refused as an overload", refused, appends)
		}
	})
}
