package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// modelLog is a file. Of its lines, owed were there when it last had a name under the followed prefix.
type modelLog struct {
	id, lines, owed, followed int
	// keys are all that it has had, and warned says that the follower has reported one of them.
	keys   []string
	warned bool
}

// modelArchive has the folders team/logs/, which is followed, team/old/, which the follower may read, and secret/.
type modelArchive struct {
	t      *testing.T
	c      *client.Client
	bucket string
	random *rand.Rand
	byKey  map[string]*modelLog
	logs   []*modelLog
	// hidden has the files that were out of the follower's reach at some time.
	hidden map[*modelLog]bool
}

const followedFolder, readableFolder = "team/logs/", "team/"

func (a *modelArchive) has(log *modelLog, prefix string) bool {
	return slices.ContainsFunc(log.keys, func(key string) bool { return a.byKey[key] == log && strings.HasPrefix(key, prefix) })
}

func (a *modelArchive) name(key string, log *modelLog) {
	a.byKey[key], log.keys = log, append(log.keys, key)
}

func (a *modelArchive) appendTo(key string) {
	if a.byKey[key] == nil {
		a.logs = append(a.logs, &modelLog{id: len(a.logs)})
		a.name(key, a.logs[len(a.logs)-1])
	}
	log := a.byKey[key]
	must(a.c.File(a.bucket, key).Append(a.t.Context(), fmt.Appendln(nil, log.id, log.lines)))
	log.lines++
}

func (a *modelArchive) step() {
	ctx, keys := a.t.Context(), slices.Sorted(maps.Keys(a.byKey))
	to := fmt.Sprint([]string{followedFolder, followedFolder, followedFolder, "team/old/", "secret/"}[a.random.IntN(5)], a.random.IntN(8))
	from := append(keys, to)[a.random.IntN(max(len(keys), 1))]
	source, destination := a.c.File(a.bucket, from), a.c.File(a.bucket, to)
	switch kind := a.random.IntN(12); {
	case kind < 3 || from == to:
		a.appendTo(to)
	case kind < 7:
		a.appendTo(from)
	case kind == 7:
		must(0, source.Delete(ctx))
		delete(a.byKey, from)
	case kind == 8 && a.byKey[to] == nil:
		must(source.Link(ctx, destination))
		a.name(to, a.byKey[from])
	default:
		must(source.Rename(ctx, destination))
		a.name(to, a.byKey[from])
		delete(a.byKey, from)
	}
	for _, log := range a.logs {
		if a.has(log, followedFolder) {
			log.owed = log.lines
		}
		a.hidden[log] = a.hidden[log] || log.owed > 0 && !a.has(log, readableFolder)
	}
}

// lacking returns a file whose lines have neither come nor been excused.
func (a *modelArchive) lacking() *modelLog {
	for _, log := range a.logs {
		if log.followed < log.owed && (!log.warned || !a.hidden[log] || a.has(log, followedFolder)) {
			return log
		}
	}
	return nil
}

func (a *modelArchive) catchUp(next func() (client.Line, error, bool)) {
	for a.lacking() != nil {
		line, err, _ := next()
		a.take(line, err)
	}
}

func (a *modelArchive) take(line client.Line, err error) {
	trouble, ofFile := errors.AsType[*client.FileError](err)
	switch {
	case ofFile && errors.Is(err, io.ErrUnexpectedEOF) && strings.HasPrefix(trouble.Key, followedFolder):
		for _, log := range a.logs {
			log.warned = log.warned || slices.Contains(log.keys, trouble.Key)
		}
	case err != nil:
		a.t.Fatalf("%v, with %+v to come", err, a.lacking())
	default:
		var id, number int
		must(fmt.Sscan(line.Text, &id, &number))
		if log := a.logs[id]; number != log.followed || log.owed == 0 || !strings.HasPrefix(line.Key, followedFolder) {
			a.t.Fatalf("followed %+v of %+v", line, log)
		}
		a.logs[id].followed++
	}
}

func TestAFollowedPrefixAgreesWithAModel(t *testing.T) {
	cluster := sharedCluster(t)
	c := connect(t, cluster, client.Options{})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			a := &modelArchive{t: t, c: c, bucket: freshBucket(t, c), random: rand.New(rand.NewPCG(seed, 0)), byKey: map[string]*modelLog{}, hidden: map[*modelLog]bool{}}
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			var paused sync.RWMutex
			limited := cluster
			limited.Token = readingKey(t, a.bucket, readableFolder)
			follower := connect(t, limited, client.Options{Transport: faultyNetwork{func(*http.Response) error {
				paused.RLock()
				defer paused.RUnlock()
				return nil
			}}})
			next, stop := iter.Pull2(follower.FollowPrefix(ctx, a.bucket, followedFolder, func(client.File, client.Info) (int64, error) { return 0, nil }))
			defer stop()
			a.appendTo(followedFolder + "first")
			a.logs[0].owed = 1
			for round := range 6 {
				a.catchUp(next)
				if round%2 == 0 {
					paused.Lock()
				}
				for range 40 {
					a.step()
				}
				if round%2 == 0 {
					paused.Unlock()
				}
			}
			a.catchUp(next)
		})
	}
}

func readingKey(t *testing.T, bucket, prefix string) string {
	var key struct{ Token string }
	scope := fmt.Appendf(nil, `{"name": "follower", "right": "read", "buckets": [%q], "prefix": %q}`, bucket, prefix)
	shared.Get(t).Admin(0).Do(t, "POST", "/v1/keys", scope).Want(t, http.StatusOK).Decode(t, &key)
	return key.Token
}

// The old files' lines never come here, and there are more new files than streams.
func TestOldFilesHoldUpNoNewOnes(t *testing.T) {
	const files = 300
	c := connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	fill := func(age string) {
		testcluster.Concurrently(t, 16, files, func(i int) error {
			_, err := c.File(bucket, fmt.Sprint(age, i)).Append(t.Context(), []byte(age+"\n"))
			return err
		})
	}
	fill("old")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	var begun sync.Once
	next, stop := iter.Pull2(c.FollowPrefix(ctx, bucket, "", func(client.File, client.Info) (int64, error) {
		begun.Do(func() { fill("new") })
		<-ctx.Done()
		return 0, ctx.Err()
	}))
	defer stop()
	defer cancel()
	for range files {
		wantLine(t, next, "new")
	}
}
