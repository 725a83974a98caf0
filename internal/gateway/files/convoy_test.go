package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// queueAppends begins each append once the one before it lets it in or has ended, as the HTTP server does.
func queueAppends(c *rig.Cluster, name string, lines []string, adjust func(int, *files.Request)) []files.Appended {
	results, ended := make([]files.Appended, len(lines)), 0
	for i, line := range lines {
		next := task.NewSignal()
		request := &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Body: strings.NewReader(line), Length: int64(len(line)), Arrived: true, LetNextIn: next.Notify}
		adjust(i, request)
		c.Runtime.Go(func() {
			results[i].Info, results[i].Err = c.Files.Change(c.Departed(), request)
			ended++
			next.Notify()
		})
		c.Runtime.Wait(context.Background(), next, task.Forever)
	}
	c.Until("the end of the appends", 10*time.Minute, func() bool { return ended == len(lines) })
	return results
}

func numberedLines(count int) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprintln(i))
	}
	return lines
}

func wantAppended(c *rig.Cluster, name string, lines []string, results []files.Appended) {
	offset := 0
	for i, result := range results {
		c.Must(result.Err)
		c.Check(result.Info.Offset == int64(offset), "append %d landed at %d, want %d", i, result.Info.Offset, offset)
		offset += len(lines[i])
	}
	c.Check(bytes.Equal(c.Read(name), []byte(strings.Join(lines, ""))), "%s does not hold what was appended", name)
}

// Most of the links lead to another shard.
func TestQueuedAppendsOfAnySizeKeepTheirOrder(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		lines := numberedLines(1500)
		lines[10], lines[20], lines[21], lines[30] = "", strings.Repeat("m", 900<<10), strings.Repeat("n", 900<<10), strings.Repeat("l", 2<<20)
		for i := range 3 {
			file, link := fmt.Sprint("default/file", i), fmt.Sprint("default/link", i)
			c.Must(c.Append(file, nil))
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_LINK, Name: file, Destination: link})
			c.Must(err)
			wantAppended(c, file, lines, queueAppends(c, link, lines, func(int, *files.Request) {}))
		}
	})
}

func TestQueuedAppendsShareTheirCommits(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		lines, commits := numberedLines(300), map[int64]bool{}
		results := queueAppends(c, "default/log", lines, func(int, *files.Request) {})
		wantAppended(c, "default/log", lines, results)
		for _, result := range results {
			commits[result.Info.ChangedAt()] = true
		}
		c.Check(len(commits) <= 3, "%d appends took %d commits", len(lines), len(commits))
	})
}

func TestEachQueuedAppendIsJudgedByItsOwnKeyAndConditions(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		lines := []string{"a", "b", "refused", "b", "c", "refused"}
		results := queueAppends(c, "default/log", lines, func(i int, r *files.Request) {
			if r.IdempotencyKey = lines[i]; lines[i] == "refused" {
				r.Conditions = &catalog.Conditions{Size: new(int64(100))}
			}
		})
		for i, result := range results {
			c.Check((lines[i] == "refused") == errors.Is(result.Err, files.ErrConditionFailed), "append %d ended with %v", i, result.Err)
		}
		content := c.Read("default/log")
		c.Check(string(content) == "abc", "the log holds %q", content)
	})
}

func TestQueuedAppendsOutlastAPausedShardInOrder(t *testing.T) {
	for _, pause := range []time.Duration{3 * time.Second, 50 * time.Second} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			c.Must(c.Append("default/log", nil))
			lines := numberedLines(1000)
			results := queueAppends(c, "default/log", lines, func(i int, _ *files.Request) {
				for name, process := range c.Processes {
					if i == 100 && strings.HasPrefix(name, "meta") {
						process.Pause()
						c.Runtime.AfterFunc(pause, process.Resume)
					}
				}
			})
			rest, missing := string(c.Read("default/log")), 0
			for i, line := range lines {
				var found bool
				if rest, found = strings.CutPrefix(rest, line); !found {
					missing++
					c.Check(results[i].Err != nil, "append %d is missing or out of place", i)
				}
			}
			c.Check(rest == "" && missing <= int(pause/(10*time.Second)), "%d appends are missing, and %d bytes out of place", missing, len(rest))
		})
	}
}
