package files_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The expired files are too many for the sweep, so their names are still bound. The
// renamed ones lie in other shards than their names.
func TestPagesOfAListingHoldExactlyTheLiveNames(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 5}, func(c *rig.Cluster) {
		ctx, live := context.Background(), map[string]bool{}
		expiry := &entry.Expiry{At: c.Runtime.Now().Add(time.Minute).UnixNano()}
		task.Each(c.Runtime, 12_000, 256, func(i int) {
			folder := i % 40
			key := fmt.Sprintf("%02d%s%05d", folder, []string{"/", "-", "/x/"}[folder%3], i)
			request := &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/" + key, Body: strings.NewReader("x"), Length: 1}
			if folder%4 == 0 || i < 11_000 && c.Runtime.Random()%100 > 0 {
				request.Expiry = expiry
			}
			_, err := c.Files.Change(ctx, request)
			if c.Must(err); i%7 == 0 {
				key += "-renamed"
				_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: request.Name, Destination: "default/" + key})
				c.Must(err)
			}
			if request.Expiry == nil {
				live[key] = true
			}
		})
		c.Sleep(time.Unix(0, expiry.At).Sub(c.Runtime.Now()) + time.Millisecond)
		for _, l := range []files.Listing{
			{Limit: 3, Delimiter: "/"}, {Limit: 1000, Delimiter: "/"}, {Limit: 1, Delimiter: "/", Prefix: "02/"},
			{Limit: 50}, {Limit: files.MaxListed}, {Limit: 1, Prefix: "04"}, {Limit: 7, Prefix: "1", Delimiter: "-"},
		} {
			l.Bucket = "default"
			got, want := listAll(c, l), groupKeys(slices.Sorted(maps.Keys(live)), l)
			c.Check(slices.Equal(got, want), "%+v listed\n%v, want\n%v", l, got, want)
		}
	})
}

func listAll(c *rig.Cluster, l files.Listing) (keys []string) {
	for {
		page, more, err := c.Files.Browse(context.Background(), l)
		c.Must(err)
		c.Check(len(page) == l.Limit || !more && len(page) < l.Limit, "%+v gave a page of %d", l, len(page))
		for _, listed := range page {
			keys, l.After = append(keys, listed.Key), listed.Key
		}
		if !more {
			return keys
		}
	}
}

func groupKeys(sorted []string, l files.Listing) (keys []string) {
	for _, key := range sorted {
		if rest, inside := strings.CutPrefix(key, l.Prefix); inside {
			if i := strings.Index(rest, l.Delimiter); l.Delimiter != "" && i >= 0 {
				key = l.Prefix + rest[:i+len(l.Delimiter)]
			}
			keys = append(keys, key)
		}
	}
	return slices.Compact(keys)
}

func TestAPageOfAListingLooksUpAboutAsManyFilesAsItHolds(t *testing.T) {
	const shards, folders, filesInEach, limit = 32, 250, 64, 200
	rig.Play(t, rig.Shape{Shards: shards}, func(c *rig.Cluster) {
		task.Each(c.Runtime, folders*filesInEach, 256, func(i int) {
			c.Must(c.Append(fmt.Sprintf("default/%03d/%d", i%folders, i), []byte{1}))
		})
		for _, delimiter := range []string{"", "/"} {
			described := 0
			c.Overhear = func(_ string, _, response rpc.Message) {
				if r, ok := response.(*meta.Response); ok {
					for _, answer := range r.Answers {
						described += len(answer.Listed) + len(answer.LiveGroups)
					}
				}
			}
			page, _, err := c.Files.Browse(context.Background(), files.Listing{Bucket: "default", Delimiter: delimiter, Limit: limit})
			c.Must(err)
			c.Check(len(page) == limit && described <= 4*limit, "with the delimiter %q, the shards looked up %d files for a page of %d", delimiter, described, len(page))
		}
	})
}

// Each query of this listing is answered in time, but it needs one after another.
func TestAListingOfManySlowStepsEnds(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, listing := context.Background(), files.Listing{Bucket: "default", Limit: files.MaxListed}
		task.Each(c.Runtime, 4*catalog.MaxListPage, 256, func(i int) { c.Must(c.Append(fmt.Sprint("default/", i), []byte{1})) })
		c.BeforeListing = func(rt task.Runtime) { task.Sleep(ctx, rt, 20*time.Second) }
		began := c.Runtime.Elapsed()
		page, _, err := c.Files.Browse(ctx, listing)
		took := c.Runtime.Elapsed() - began
		c.Check(err != nil && took >= time.Minute && took < 61*time.Second, "it took %v, listed %d, and ended with: %v", took, len(page), err)
	})
}
