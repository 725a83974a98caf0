package files_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Each has had a connection of its own, so they may land in any order.
func TestAppendsWhoseClientsHaveLeftOutlastAPausedShard(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name, appends = "default/log", 1000
		c.Must(c.Append(name, nil))
		var sent []string
		ended := 0
		for i := range appends {
			for processName, process := range c.Processes {
				if i == 100 && strings.HasPrefix(processName, "meta") {
					process.Pause()
					c.Runtime.AfterFunc(3*time.Second, process.Resume)
				}
			}
			line := fmt.Sprintln(i)
			sent = append(sent, line)
			c.Runtime.Go(func() {
				_, err := c.Files.Change(c.Departed(), &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Body: strings.NewReader(line), Length: int64(len(line)), Arrived: true})
				c.Must(err)
				ended++
			})
			c.Sleep(time.Millisecond)
		}
		c.Until("the end of the appends", time.Minute, func() bool { return ended == appends })
		slices.Sort(sent)
		stored := slices.Sorted(strings.Lines(string(c.Read(name))))
		c.Check(slices.Equal(stored, sent), "the log has %d lines of %d", len(stored), appends)
	})
}
