package files_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// One shard of four is down. Some clients go on writing to it, and one client of the same key writes to a sound shard.
func TestWritesToAStoppedShardDoNotHoldUpTheOtherShards(t *testing.T) {
	knownbug.Open(t, "stopped-shard-blocks-other-writes")
	for _, load := range []struct {
		name                    string
		clients, appends, bytes int
	}{
		{"control, 5 batches", 5, 1024, 4},
		{"24 batches", 24, 1024, 4},
		{"200 appends of 1 MiB", 200, 1, 1 << 20},
		{"7500 appends of 1 KiB", 7500, 1, 1 << 10},
	} {
		t.Run(load.name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 4, Shards: 4}, func(c *rig.Cluster) {
				ctx, stopped, sound, going := asNewKey(c), c.NameIn(2), c.NameIn(3), true
				c.Must(c.Append(stopped, []byte("x")))
				c.CutPower("meta-3") // It has the only replica of shard 2.
				c.Sleep(30 * time.Second)
				data := make([]byte, load.bytes)
				add := func(name string, data []byte) error {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Body: bytes.NewReader(data), Length: int64(len(data))})
					return err
				}
				batch := func([]byte) (appends []files.Append, _ error) {
					for range load.appends {
						appends = append(appends, files.Append{Name: stopped, Data: data})
					}
					return appends, nil
				}
				task.All(c.Runtime, func() {
					task.Each(c.Runtime, load.clients, load.clients, func(int) {
						for ; going; c.Sleep(time.Second) {
							if load.appends == 1 {
								_ = add(stopped, data)
							} else {
								_, _ = c.Files.AppendBatch(ctx, strings.NewReader("x"), 1, batch)
							}
						}
					})
				}, func() {
					var hindered []string
					for range 5 {
						c.Sleep(time.Second)
						began := c.Runtime.Elapsed()
						err := add(sound, []byte("a line"))
						if took := c.Runtime.Elapsed() - began; err != nil || took > time.Second {
							hindered = append(hindered, fmt.Sprint(err, " after ", took.Round(100*time.Millisecond)))
						}
					}
					if going = false; hindered != nil {
						t.Errorf("%d of 5 appends to a sound shard were refused or slow: %q", len(hindered), hindered)
					}
				})
			})
		})
	}
}
