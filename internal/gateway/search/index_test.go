package search_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var firstSeed, seeds = flag.Uint64("seed", 1, "the first seed"), flag.Uint64("seeds", 2, "how many seeds to try")

// story is a simulated cluster, in which the files under "in/" may be indexed.
type story struct {
	*rig.Cluster
	*author
	service *search.Service
	skipped int64
}

func play(t *testing.T, shape rig.Shape, seed uint64, script func(*story)) {
	t.Parallel()
	rig.Play(t, shape, func(c *rig.Cluster) {
		a := &author{rand.New(rand.NewPCG(seed, 0)), time.Date(2020, 1, 1, 12, 0, 0, 0, time.UTC)}
		script(&story{Cluster: c, author: a, service: c.Searches})
	})
}

func (s *story) rule(index bool) {
	s.Must(s.Buckets.SetRules(context.Background(), buckets.Call{Bucket: "default"}, []*entry.Rule{{Bucket: "default", Prefix: "in/", Index: &index}}))
}

func (s *story) write(f *modelFile, offset int, data []byte) {
	verb, name := catalog.Verb_VERB_OVERWRITE, "default/"+f.key
	if offset == len(f.text) {
		verb = catalog.Verb_VERB_APPEND
	}
	s.Must(s.Write(verb, name, int64(offset), data))
	info := s.Stat(name)
	f.id = info.File
	f.write(offset, data, info.ModifiedAt/int64(time.Second))
}

func (s *story) extents(key string) (extents []*entry.Extent) {
	_, err := s.Files.Layout(context.Background(), "default/"+key, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
		extents = append(extents, x.Extent)
		return nil
	})
	s.Must(err)
	return extents
}

func (s *story) awaitIndex(key string) {
	s.Until("the index of "+key, 5*time.Minute, func() bool {
		s.Sleep(5 * time.Second)
		return !slices.ContainsFunc(s.extents(key), func(x *entry.Extent) bool {
			return x.Chunk.Staged || x.Length >= lineindex.LeastBytes && x.Chunk.Lines == nil
		})
	})
}

type collector struct {
	records []string
	cursor  search.Cursor
}

func (*collector) Begin() error { return nil }

func (c *collector) Match(record []byte) error {
	c.records = append(c.records, string(record))
	return nil
}

func (c *collector) Passed(cursor search.Cursor) (err error) {
	c.cursor, err = search.ParseCursor(cursor.String())
	return err
}

// find searches in pages of some length.
func (s *story) find(prefix string, q search.Query, page int) []string {
	q.Bucket, q.Prefix, q.Limit, q.LimitPerFile, q.Encode = "default", prefix, int64(page), math.MaxInt64, encode
	var found collector
	for outcome := (search.Outcome{}); !outcome.Done; q.After = found.cursor {
		var err error
		outcome, err = s.service.Search(context.Background(), q, &found)
		s.Check(err == nil, "%+v: %v", q, err)
		s.skipped += outcome.SkippedBytes
	}
	return found.records
}

func (s *story) want(prefix string, all []*modelFile, q search.Query) {
	want := expected(all, q)
	got := s.find(prefix, q, pick(s.author, math.MaxInt, len(want)/3+1))
	same := 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	s.Check(slices.Equal(got, want), "%s, %+v: %d records for %d, which part at %.300q for %.300q", prefix, q, len(got), len(want), got[same:min(same+1, len(got))], want[same:min(same+1, len(want))])
}

// addHelpers counts the shares that they do, by whether those are scans.
func (s *story) addHelpers(shares map[bool]int) {
	s.AddGateway("gateway-2")
	s.AddGateway("gateway-3")
	s.service.ShareEverything()
	s.Overhear = func(_ string, request, response rpc.Message) {
		if done, ok := response.(*search.ShareDone); ok && done.Outcome == search.ShareOutcome_SHARE_OUTCOME_DONE {
			shares[request.(*search.Share).Scan != nil]++
		}
	}
}

func TestASearchDoesWhatItsHelpersFailToDo(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		f, shares := &modelFile{key: "out/log"}, map[bool]int{}
		text := bytes.Repeat(append(bytes.Repeat([]byte("a line of no interest\n"), 10_000), "a rare one\n"...), 150)
		copy(text[16<<20-100:], bytes.Repeat([]byte("rare"), 400_000)) // This line goes beyond a share.
		s.write(f, 0, text)
		s.addHelpers(shares)
		q := search.Query{Pattern: "rare", Period: files.Always}
		want := expected([]*modelFile{f}, q)
		for _, fault := range []func(){func() {}, func() { s.Isolate("gateway-2") }, func() { s.CutPower("gateway-3") }} {
			fault()
			s.Check(slices.Equal(s.find("out/", q, math.MaxInt), want), "the answer is wrong after %v", shares)
			s.Check(shares[true] > 0, "nobody has helped")
		}
	})
}

func TestAnIndexNeverChangesAnAnswer(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, rig.Shape{Stores: 6 + int(seed%2)*3}, seed, func(s *story) { s.compare(seed) })
		})
	}
}

// compare writes each file twice, with an index and without, and holds searches of both against the model.
func (s *story) compare(seed uint64) {
	in, out := []*modelFile{{key: "in/a"}, {key: "in/b"}}, []*modelFile{{key: "out/a"}, {key: "out/b"}}
	change := func(i int) {
		size := len(in[i].text)
		offset, data := size, s.lines(pick(s.author, 100, 40_000, 150_000, 600_000))
		switch kind := s.IntN(10); {
		case size == 0 && i == 0:
			data = append([]byte("\ufeff"), data...)
		case kind < 2 && size > 0:
			offset, data = s.IntN(size), data[:s.IntN(min(len(data), 3000))+1]
			if x := pick(s.author, s.extents(in[i].key)...); kind == 0 { // The newline at a chunk's or a band's end.
				offset = max(int(pick(s.author, x.End(), x.BlockStart(x.End()-1)))-1-pick(s.author, 0, len(data)-1), 0)
			}
		case kind == 2 && size > 100_000:
			offset = size - s.IntN(100_000)
			for _, f := range []*modelFile{in[i], out[i]} {
				_, err := s.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: "default/" + f.key, Offset: int64(offset)})
				s.Must(err)
				f.truncate(offset)
			}
		case kind < 7: // The next write goes on in this line, perhaps in this word.
			data = data[:len(data)-s.IntN(min(len(data), 100))]
		}
		s.write(in[i], offset, data)
		s.write(out[i], offset, data)
	}
	shares := map[bool]int{}
	if seed%2 == 1 {
		s.addHelpers(shares)
		defer func() { s.Check(shares[true] > 10 && shares[false] > 10, "the helpers have done only %v", shares) }()
	} else {
		s.Carry = func(_ context.Context, _ string, message rpc.Message) error { // A store forges now and then.
			if answer, ok := message.(*store.PooledBuffer); ok && len(answer.Frames) > 0 && len(answer.Frames) < 16<<10 && s.IntN(20) == 0 {
				clear(answer.Frames[s.IntN(len(answer.Frames)):])
			}
			return nil
		}
	}
	for round := range 4 {
		s.rule(round != 0 && round != 2)
		for range 14 {
			change(s.IntN(len(in)))
			s.Sleep(pick(s.author, 0, 2*time.Second, 40*time.Second, 40*time.Second))
		}
		if round == 3 && seed%2 == 1 {
			_, err := s.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: "default/in/a", Tier: entry.Tier_TIER_COLD})
			s.Must(err)
			s.Sleep(time.Minute)
		}
		for i := range 25 * min(round, 1) {
			f := pick(s.author, in...)
			near := int(pick(s.author, s.extents(f.key)...).End())
			q := s.query(f, pick(s.author, near, -1))
			if s.want("in/", in, q); i%5 == 0 {
				s.want("out/", out, q)
			}
		}
	}
	s.Check(s.skipped > 20<<20, "indexes ruled out only %d bytes", s.skipped)
}

func TestARuleIndexesTheFilesThatExistAndNoOthers(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		text, id := s.lines(10<<20), "0123456789abcdef0123"
		in, out := &modelFile{key: "in/log"}, &modelFile{key: "out/log"}
		copy(text[8<<20-10:], id) // It crosses the chunks of an upload.
		s.write(in, 0, text)
		s.write(out, 0, text)
		s.Sleep(3 * time.Minute)
		s.rule(true)
		s.awaitIndex(in.key)
		s.want("in/", []*modelFile{in}, search.Query{Pattern: id[1:], Period: files.Always})
		s.Check(s.skipped > 8<<20, "only %d bytes were skipped", s.skipped)
		s.Check(!slices.ContainsFunc(s.extents(out.key), func(x *entry.Extent) bool { return x.Chunk.Lines != nil }), "a file has an index unasked")
		before := s.extents(in.key)
		s.Sleep(10 * time.Minute)
		s.Check(slices.EqualFunc(before, s.extents(in.key), (*entry.Extent).EqualVT), "the file is still being rewritten")
		for _, x := range before {
			s.Check(int64(x.Chunk.Lines.Length) <= x.Chunk.DataLength()/4, "an index of %d bytes for %d", x.Chunk.Lines.Length, x.Chunk.DataLength())
		}
	})
}

func TestAnIndexThatIsDamagedInAllCopiesOnlyCostsTime(t *testing.T) {
	play(t, rig.Shape{Stores: 3}, 1, func(s *story) {
		f := &modelFile{key: "in/log"}
		s.rule(true)
		s.write(f, 0, s.lines(7<<20))
		s.awaitIndex(f.key)
		s.Sleep(time.Minute)
		chunk := s.extents(f.key)[0].Chunk
		from, length, _ := slab.Locate(chunk.Offset, chunk.Length, chunk.DataLength()+slab.FramePayloadBytes, chunk.Length)
		s.Check(length > 0, "the index has no frame of its own")
		for _, name := range s.Stores("default/" + f.key) {
			for _, copy := range s.Copies(name) {
				if strings.Contains(copy, fmt.Sprintf("%x", chunk.Slab)) {
					file, err := s.Disks[name].Mount(s.Processes[name]).Open(copy)
					s.Must(err)
					_, err = file.WriteAt(make([]byte, length), from)
					s.Must(err)
				}
			}
		}
		s.want("in/", []*modelFile{f}, search.Query{Pattern: "0123456789abcdef0123456789abcdef", Period: files.Always})
		s.Check(s.skipped == 0, "the damage was not met")
		for range 5 {
			s.want("in/", []*modelFile{f}, s.query(f, -1))
		}
	})
}

func TestCompressedFilesAndLongLinesTakeEveryOption(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		s.rule(true)
		long := func(start string) []byte {
			return []byte(start + strings.Repeat("padding ", 300_000) + `needle77777777"}` + "\n")
		}
		text := slices.Concat(s.lines(1<<20), long(`{"time":"2021-01-01T00:00:00Z","level":"huge","message":"`), long("plain "), s.lines(1<<20))
		plain, packed := &modelFile{key: "in/a"}, &modelFile{key: "in/b"}
		s.write(plain, 0, text)
		var stored bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&stored, gzip.NoCompression) // So it compresses again, and its later chunks get an index.
		_, err := writer.Write(text)
		s.Must(err)
		s.Must(writer.Close())
		s.write(packed, 0, stored.Bytes()[:100_000])
		s.awaitIndex(packed.key)
		s.write(packed, len(packed.text), stored.Bytes()[100_000:])
		s.awaitIndex(packed.key)
		s.awaitIndex(plain.key)
		packed.text, packed.seconds = text, slices.Repeat(packed.seconds[len(packed.seconds)-1:], len(text))
		for _, q := range []search.Query{
			{Pattern: "needle77777777", ContextBefore: 2, ContextAfter: 2}, {Pattern: "needle77777777", Newest: true}, {Pattern: "level|time", Invert: true, ContextAfter: 1},
			{Pattern: "huge", ContextAfter: 3}, {Fields: []logline.Field{{Name: "level", Value: "huge"}}}, {ByEvent: true, Period: files.Period{Since: 16e17, Until: 17e17}},
		} {
			if !q.ByEvent {
				q.Period = files.Always
			}
			s.want("in/", []*modelFile{plain, packed}, q)
		}
	})
}

func TestTheNewestLinesGoOnWithoutAFileThatCannotBeSearched(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		sound := &modelFile{key: "in/b"}
		s.write(sound, 0, s.lines(2000))
		s.Must(s.Append("default/in/a", []byte("\xff\xfeU\x00T\x00F\x00")))
		s.Must(s.Append("default/in/c", []byte("\x1f\x8b\x08 damaged, and long enough to have a header")))
		q := search.Query{Bucket: "default", Prefix: "in/", Period: files.Always, Newest: true, Limit: math.MaxInt64, LimitPerFile: math.MaxInt64, Encode: encode}
		for range 2 {
			_, err := s.service.Search(context.Background(), q, &collector{})
			failure, ok := errors.AsType[*search.FileError](err)
			s.Check(ok && errors.Is(err, search.ErrUndecodable), "the search gave %v", err)
			q.After = failure.Skip()
		}
		s.want("in/", []*modelFile{sound}, q)
		q.Newest = false
		_, err := s.service.Search(context.Background(), q, &collector{})
		s.Check(errors.Is(err, files.ErrInvalid), "a cursor of another order gave %v", err)
	})
}

func TestALifecycleLeavesTheRulesAboutIndexes(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		s.rule(true)
		for _, prefix := range []string{"out/", "in/"} {
			lifecycle := []*entry.Rule{{Bucket: "default", Prefix: prefix, ColdAfter: int64(time.Hour)}}
			s.Must(s.Buckets.SetRules(context.Background(), buckets.Call{Bucket: "default", KeepsNever: true}, lifecycle))
			rules, err := s.Buckets.Rules(context.Background(), "default")
			set := &entry.RuleSet{Rules: rules}
			s.Check(err == nil && set.IndexRule("default/in/log").GetIndex() && set.IndexRule("default/out/log") == nil && set.ColdAfter("default/"+prefix) == int64(time.Hour), "the rules are %v: %v", rules, err)
		}
	})
}

func TestTheNewestLinesComeOnceForEachNameThoughTheirFileIsRenamed(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		log := &modelFile{key: "in/log"}
		s.write(log, 0, s.lines(4000))
		q := search.Query{Bucket: "default", Prefix: "in/", Period: files.Always, Newest: true, Limit: 1, LimitPerFile: math.MaxInt64}
		q.Encode = func(record []byte, m search.Match) []byte { return strconv.AppendInt(record, m.Offset, 10) }
		var found collector
		for turn := range 12 {
			_, err := s.service.Search(context.Background(), q, &found)
			s.Must(err)
			next := "in/log." + strconv.Itoa(turn)
			change(s.Cluster, catalog.Verb_VERB_RENAME, log.key, next)
			log.key, q.After = next, found.cursor
		}
		s.Check(len(slices.Compact(slices.Clone(found.records))) == 12, "the lines were at %v", found.records)

		q.After = search.Cursor{}
		lines := len(s.find("in/", q, math.MaxInt))
		for link := range 3 {
			change(s.Cluster, catalog.Verb_VERB_LINK, log.key, "in/link."+strconv.Itoa(link))
		}
		linked := len(s.find("in/", q, 7))
		s.Check(linked == 4*lines, "four names gave %d lines, and one %d", linked, lines)
	})
}

func TestTheNewestLinesComeOnceForEachNameThoughAnotherNameChanges(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		s.Must(s.Append("default/in/log", []byte("first\nsecond\n")))
		q := search.Query{Bucket: "default", Prefix: "in/", Period: files.Always, Newest: true, Limit: 1, LimitPerFile: math.MaxInt64}
		q.Encode = func(record []byte, m search.Match) []byte { return strconv.AppendInt(record, m.Offset, 10) }
		change(s.Cluster, catalog.Verb_VERB_LINK, "in/log", "out/link")
		var found collector
		for range 2 {
			_, err := s.service.Search(context.Background(), q, &found)
			s.Must(err)
			_ = s.Write(catalog.Verb_VERB_DELETE, "default/out/link", 0, nil) // It is gone the second time.
			q.After = found.cursor
		}
		s.Check(slices.Equal(found.records, []string{"6", "0"}), "the lines were at %v", found.records)
	})
}
