package simulation

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const datedName = "default/dated"

// datedFile is the model of a file that has one writer, who knows from the answers when each of its bytes was first written.
type datedFile struct {
	content []byte
	// growth has the file's size after each write that made it longer, and that write's second.
	growth []growthStep
}

type growthStep struct{ size, second int64 }

// readByTime is, in some seeds, a client that changes a file in every way, and reads periods of it in between.
func (l *load) readByTime() {
	if !l.world.Chance(0.25) {
		return
	}
	l.leftovers = append(l.leftovers, datedName)
	for count := 0; l.world.Elapsed() < l.end; count++ {
		if l.world.Chance(0.5) {
			l.sleepIntoBurst()
		}
		o := l.drawDatedChange(count)
		if o.kind == kindRepack {
			l.director.Go(func() { l.attempt(o) })
			continue
		}
		o.request.IdempotencyKey = strconv.Itoa(count)
		a := l.retry(o)
		if a.err != nil {
			l.world.Fail(fmt.Errorf("a change of the dated file was refused: %w", a.err))
			return
		}
		if l.dated.apply(o, a.info); l.world.Chance(0.4) {
			_ = l.checkSomePeriod() // A fault may keep it from being read.
		}
	}
}

func (l *load) drawDatedChange(count int) *operation {
	within := func(size int) int64 { return int64(l.world.Between(0, time.Duration(size))) }
	size, line := len(l.dated.content), []byte(strconv.Itoa(count)+"\n")
	o := &operation{kind: kindChange, request: files.Request{Name: datedName}, data: bytes.Repeat(line, oneOf(l.world, 1, 1, 1, 30, 300))}
	switch r := &o.request; {
	case size == 0 || l.world.Chance(0.65):
	case l.world.Chance(0.4):
		r.Verb, r.Offset = catalog.Verb_VERB_OVERWRITE, within(size)
	case l.world.Chance(0.2):
		r.Verb, r.Offset, o.data = catalog.Verb_VERB_TRUNCATE, int64(size)-within(size/4+1), nil
	case l.world.Chance(0.2):
		r.Verb, r.Tier, o.data = catalog.Verb_VERB_SET_TIER, oneOf(l.world, entry.Tier_TIER_COLD, entry.Tier_TIER_HOT), nil
	default:
		o.kind = kindRepack
	}
	return o
}

func (f *datedFile) apply(o *operation, made *catalog.Info) {
	before := int64(len(f.content))
	if made.Size > before {
		f.growth = append(f.growth, growthStep{made.Size, made.ModifiedAt / int64(time.Second)})
	}
	for i := range f.growth {
		f.growth[i].size = min(f.growth[i].size, made.Size)
	}
	f.content = append(f.content, make([]byte, max(made.Size-before, 0))...)[:made.Size]
	copy(f.content[max(o.request.Offset, made.Offset):], o.data)
}

// sizeBefore counts the bytes that were first written before a second.
func (f *datedFile) sizeBefore(second int64) int64 {
	if steps := sort.Search(len(f.growth), func(i int) bool { return f.growth[i].second >= second }); steps > 0 {
		return f.growth[steps-1].size
	}
	return 0
}

// checkSomePeriod ends the run if a read by time is wrong, and returns an error if it fails.
func (l *load) checkSomePeriod() error {
	f := &l.dated
	if len(f.growth) == 0 {
		return nil
	}
	since := oneOf(l.world, f.growth...).second + oneOf[int64](l.world, -1, 0, 0, 1)
	until := since + oneOf[int64](l.world, 1, 2, 10, 1000)
	var got bytes.Buffer
	read, err := ask(l.anyGateway(), 5*time.Second, func(ctx context.Context, g *node.Gateway) (files.Range, error) {
		reader, err := g.Files.Open(ctx, datedName, files.Period{Since: since * int64(time.Second), Until: until * int64(time.Second)})
		if err != nil {
			return files.Range{}, err
		}
		defer reader.Close()
		_, err = reader.WriteTo(&got)
		return reader.Range, err
	})
	if err != nil {
		return err
	}
	if want := (files.Range{From: f.sizeBefore(since), To: f.sizeBefore(until)}); read != want || !bytes.Equal(got.Bytes(), f.content[want.From:want.To]) {
		l.world.Fail(fmt.Errorf("a read by time of the seconds from %d up to %d got the bytes %v, and not just those of %v", since, until, read, want))
	}
	l.record.exercised["request: read by time"]++
	return nil
}

// timesKept reads some more periods, once all repacks and repairs are over.
func (l *load) timesKept() (err error) {
	for i := 0; i < 8 && err == nil; i++ {
		err = l.checkSomePeriod()
	}
	return err
}
