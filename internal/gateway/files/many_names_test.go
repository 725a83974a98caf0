package files_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Their names come to more than one log entry's budget.
func TestABatchKeepsItsOrderInFilesWithManyNames(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const count, names = 40, 30
		ctx, name := context.Background(), func(i int) string { return fmt.Sprint("default/", i) }
		task.Each(c.Runtime, count, count, func(i int) {
			c.Must(c.Append(name(i), []byte("0")))
			for link := range names {
				long := fmt.Sprint(name(i), "-", link, strings.Repeat("x", 1000))
				_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: name(i), Destination: long})
				c.Must(err)
			}
		})
		var appends []files.Append
		for _, data := range []string{"1", "2", "3"} {
			for i := range count {
				appends = append(appends, files.Append{Name: name(i), Data: []byte(data)})
			}
		}
		results, err := c.Files.AppendBatch(ctx, strings.NewReader(""), 0, func([]byte) ([]files.Append, error) { return appends, nil })
		c.Must(err)
		for i := range count {
			content := string(c.Read(name(i)))
			c.Check(content == "0123" && results[i].Err == nil, "file %d has %q: %v", i, content, results[i].Err)
		}
	})
}
