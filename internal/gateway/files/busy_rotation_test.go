package files_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// A rename takes seconds with the slower commits, but no step of it counts as a stall.
func TestNoRotationOfABusyLogIsRefusedWhileCommitsTakeUnderASecond(t *testing.T) {
	for delay, turns := range map[time.Duration]int{0: 80, 200 * time.Millisecond: 10, 900 * time.Millisecond: 10} {
		t.Run(delay.String(), func(t *testing.T) {
			playBusyLog(t, 0, func(c *rig.Cluster) {
				for range 3 {
					defer appendMeanwhile(c, busyLog)()
				}
				c.CommitDelay = delay
				for turn := range turns {
					c.Must(c.Append(busyLog, []byte("line")))
					c.Must(changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: busyLog, Destination: fmt.Sprint(busyLog, ".", turn)}))
				}
				c.CommitDelay = 0
			})
		})
	}
}
