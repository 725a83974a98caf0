package search_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// reader runs a search in answers of so many lines, each of which begins at the last one's cursor.
type reader struct {
	cursor string
	lines  []string
	// meanwhile, if set, runs at each line and between two answers.
	meanwhile func()
}

func (*reader) Begin() error { return nil }

func (r *reader) Match(record []byte) error {
	if r.lines = append(r.lines, string(record)); r.meanwhile != nil {
		r.meanwhile()
	}
	return nil
}

func (r *reader) Passed(c search.Cursor) error {
	r.cursor = c.String()
	return nil
}

func (r *reader) answer(c *rig.Cluster, prefix string, limit int64) (done bool, err error) {
	after, err := search.ParseCursor(r.cursor)
	c.Must(err)
	outcome, err := search.NewService(c.Runtime, c.Files, 0).Search(context.Background(), search.Query{
		Bucket: "default", Prefix: prefix, Period: files.Always, After: after, Limit: limit, LimitPerFile: math.MaxInt64,
		Encode: func(record []byte, m search.Match) []byte { return append(record, m.Line...) },
	}, r)
	return outcome.Done, err
}

// finish goes on behind files that have gone.
func (r *reader) finish(c *rig.Cluster, prefix string, limit int64) error {
	for {
		done, err := r.answer(c, prefix, limit)
		if gone, ok := errors.AsType[*search.FileError](err); ok && errors.Is(err, search.ErrChanged) {
			r.cursor = gone.Skip().String()
		} else if done || err != nil {
			return err
		}
	}
}

func change(c *rig.Cluster, verb catalog.Verb, key, destination string) {
	request := &files.Request{Verb: verb, Name: "default/" + key}
	if destination != "" {
		request.Destination = "default/" + destination
	}
	_, err := c.Files.Change(context.Background(), request)
	c.Must(err)
}

// archive is the model: which file each key leads to, and which files have always had a key with the prefix.
type archive struct {
	*rig.Cluster
	random *rand.Rand
	prefix string
	fileOf map[string]int
	stayed map[int]bool
	// mayRepeat has the files that have had two names, or have replaced another.
	mayRepeat map[int]bool
	made      int
}

func (a *archive) anyKey() string {
	return fmt.Sprintf("%s%c/%d", []string{a.prefix, a.prefix, a.prefix, a.prefix, "out-" + a.prefix}[a.random.IntN(5)], 'a'+a.random.IntN(6), a.random.IntN(20))
}

func (a *archive) create(key string) {
	if _, taken := a.fileOf[key]; !taken {
		a.made++
		a.Must(a.Append("default/"+key, fmt.Appendf(nil, "%d first\n%[1]d second\n", a.made)))
		a.fileOf[key] = a.made
	}
}

func (a *archive) step() {
	keys := slices.Sorted(maps.Keys(a.fileOf))
	from, to := keys[a.random.IntN(len(keys))], a.anyKey()
	_, taken := a.fileOf[to]
	switch kind := a.random.IntN(10); {
	case kind == 0 && len(keys) > 1:
		change(a.Cluster, catalog.Verb_VERB_DELETE, from, "")
		delete(a.fileOf, from)
	case kind == 1 && !taken:
		change(a.Cluster, catalog.Verb_VERB_LINK, from, to)
		a.fileOf[to], a.mayRepeat[a.fileOf[from]] = a.fileOf[from], true
	case from != to:
		change(a.Cluster, catalog.Verb_VERB_RENAME, from, to)
		a.fileOf[to], a.mayRepeat[a.fileOf[from]] = a.fileOf[from], a.mayRepeat[a.fileOf[from]] || taken
		if delete(a.fileOf, from); kind < 5 {
			a.create(from)
		}
	}
	present := a.present()
	maps.DeleteFunc(a.stayed, func(file int, _ bool) bool { return !present[file] })
}

func (a *archive) present() map[int]bool {
	present := map[int]bool{}
	for key, file := range a.fileOf {
		if strings.HasPrefix(key, a.prefix) {
			present[file] = true
		}
	}
	return present
}

func TestASearchMissesNoFileThatStaysUnderItsPrefix(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		for seed := range uint64(45) {
			a := &archive{Cluster: c, random: rand.New(rand.NewPCG(seed, 0)), prefix: fmt.Sprint(seed, "/"), fileOf: map[string]int{}, mayRepeat: map[int]bool{}}
			for range 25 {
				a.create(a.anyKey())
			}
			a.stayed = a.present()
			ended, steps := false, 0
			changing := task.Start(c.Runtime, func() (bool, error) {
				for ; !ended && steps < 40; steps++ {
					a.step()
				}
				return true, nil
			})
			pause := time.Duration(a.random.IntN(3)) * 5 * time.Millisecond
			r := &reader{meanwhile: func() { c.Sleep(pause) }}
			err := r.finish(c, a.prefix, []int64{1, 3, math.MaxInt64}[seed%3])
			ended = true
			_, _ = changing.Result()
			c.Check(err == nil && steps > 0, "seed %d: after %d changes the search ends with %v", seed, steps, err)
			for _, file := range slices.Sorted(maps.Keys(a.stayed)) {
				for _, line := range []string{fmt.Sprint(file, " first"), fmt.Sprint(file, " second")} {
					found := len(slices.DeleteFunc(slices.Clone(r.lines), func(other string) bool { return other != line }))
					c.Check(found == 1 || found > 1 && a.mayRepeat[file], "seed %d: %q is found %d times", seed, line, found)
				}
			}
		}
	})
}

func TestASearchFindsFilesThatMoveBehindItFromLaterPages(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		const count, moving = 3100, 300
		key := func(i int) string { return fmt.Sprintf("m/%04d", i) }
		task.Each(c.Runtime, count, 64, func(i int) { c.Must(c.Append("default/"+key(i), []byte(key(i)+"\n"))) })
		resumed, whole := &reader{}, &reader{}
		_, err := resumed.answer(c, "", 1)
		c.Must(err)
		whole.meanwhile = func() {
			whole.meanwhile = nil
			task.Each(c.Runtime, moving, 16, func(i int) { change(c, catalog.Verb_VERB_RENAME, key(count-1-i), fmt.Sprint("a/", i)) })
		}
		c.Must(whole.finish(c, "", math.MaxInt64))
		slices.Sort(whole.lines)
		c.Check(len(whole.lines) == count && len(slices.Compact(whole.lines)) == count, "%d lines", len(whole.lines))

		// No cursor has room for all of them.
		err = resumed.finish(c, "", 10)
		c.Check(errors.Is(err, search.ErrIncomplete), "after %d lines the search ends with %v", len(resumed.lines), err)
	})
}

func TestACursorGoesOnInARenamedFileAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("one\ntwo\n")))
		r := &reader{}
		_, err := r.answer(c, "", 1)
		c.Must(err)
		change(c, catalog.Verb_VERB_RENAME, "log", "log.1")
		c.Must(c.Append("default/log", []byte("of a later file\n")))
		c.Must(r.finish(c, "", 10))
		c.Check(slices.Equal(r.lines, []string{"one", "two"}), "found %q", r.lines)
	})
}

// As logrotate's compress does, and a move through S3.
func TestASearchFindsTheCopyOfAListedLogThatWasDeleted(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		const before = 300 // More than are opened ahead.
		for _, prefix := range []string{"gone/", "replaced/"} {
			task.Each(c.Runtime, before, 64, func(i int) { c.Must(c.Append(fmt.Sprint("default/", prefix, i), []byte("other\n"))) })
			c.Must(c.Append("default/"+prefix+"log", []byte("copied\n")))
			c.Must(c.Append("default/"+prefix+"z", []byte("last\n")))
			r, want := &reader{}, []string{"copied", "last"}
			r.meanwhile = func() {
				r.meanwhile = nil
				c.Must(c.Append("default/"+prefix+"log.1", []byte("copied\n")))
				if change(c, catalog.Verb_VERB_DELETE, prefix+"log", ""); prefix == "replaced/" {
					c.Must(c.Append("default/"+prefix+"log", []byte("new\n")))
					want = []string{"new", "copied", "last"}
				}
			}
			c.Must(r.finish(c, prefix, math.MaxInt64))
			c.Check(slices.Equal(r.lines[before:], want), "under %s it ends with %q", prefix, r.lines[before:])
		}
	})
}
