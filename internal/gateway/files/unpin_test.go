package files_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// stallingClient takes its first window only once stall has returned.
type stallingClient struct {
	bytes.Buffer
	stall func()
}

func (s *stallingClient) Write(data []byte) (int, error) {
	if s.Len() == 0 {
		s.stall()
	}
	return s.Buffer.Write(data)
}

// The model is the file's bytes when the read began. Its staging slabs must go while the client stalls, whatever becomes of the file.
func TestASlowReadLetsGoOfItsStagingSlabs(t *testing.T) {
	t.Parallel()
	const name = "default/log"
	for seed, story := range []struct {
		lines, longestLine int
		meanwhile          catalog.Verb
	}{
		{30, 100, catalog.Verb_VERB_APPEND}, {30, 60 << 10, catalog.Verb_VERB_DELETE}, {30, 60 << 10, catalog.Verb_VERB_OVERWRITE},
		{400, 60 << 10, catalog.Verb_VERB_APPEND},
	} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			source := rand.NewChaCha8([32]byte{byte(seed)})
			random, noise := rand.New(source), func(length int) []byte {
				data := make([]byte, length)
				_, _ = source.Read(data) // It cannot fail.
				return data
			}
			want := noise(9 << 20)
			c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, want))
			for range story.lines {
				line := noise(1 + random.IntN(story.longestLine))
				want = append(want, line...)
				c.Must(c.Append(name, line))
			}
			extents := c.Extents(name)
			last, part := extents[len(extents)-1].Chunk, files.Range{From: random.Int64N(1000), To: int64(len(want)) - 1}
			isStored := func() bool {
				return slices.ContainsFunc([]string{"store-1", "store-2", "store-3"}, func(store string) bool {
					return slices.ContainsFunc(c.Copies(store), func(file string) bool { return strings.Contains(file, fmt.Sprintf("%016x", last.Slab)) })
				})
			}
			c.Check(last.Staged && isStored(), "the log does not end in a staging slab")
			reader, err := c.Files.Open(context.Background(), name, part)
			c.Must(err)
			defer reader.Close()
			client := &stallingClient{stall: func() {
				if story.meanwhile == catalog.Verb_VERB_DELETE {
					_, err = c.Files.Change(context.Background(), &files.Request{Verb: story.meanwhile, Name: name})
				} else {
					err = c.Write(story.meanwhile, name, 0, []byte("later"))
				}
				c.Must(err)
				c.Until("the staging slab to go", 10*time.Minute, func() bool { return !isStored() })
			}}
			_, err = reader.WriteTo(client)
			c.Check(err == nil && bytes.Equal(client.Bytes(), want[part.From:part.To]), "%+v: the read got other bytes, and %v", story, err)
		})
	}
}

// An overwrite and an append leave staged bytes too far apart to be copied, so the read goes on with a new layout.
func TestASlowReadKeepsItsBytesWithANewLayout(t *testing.T) {
	t.Parallel()
	const name, patched = "default/log", 24 << 20
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		want := make([]byte, 40<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(want) // It cannot fail.
		c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, want))
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, patched, []byte("patch")))
		c.Must(c.Append(name, []byte("line\n")))
		copy(want[patched:], "patch")
		want = append(want, "line\n"...)
		reader, err := c.Files.Open(context.Background(), name, files.Range{To: int64(len(want))})
		c.Must(err)
		defer reader.Close()
		client := &stallingClient{stall: func() { c.Sleep(2 * time.Minute) }}
		_, err = reader.WriteTo(client)
		c.Check(err == nil && bytes.Equal(client.Bytes(), want), "the read got other bytes, and %v", err)
	})
}
