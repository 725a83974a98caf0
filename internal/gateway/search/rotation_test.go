package search_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// event is what an application has logged, and the line that a shipper has made of it.
type event struct {
	stored string
	// text has the lines that the application wrote.
	text   []string
	fields []logline.Field
	at     int64
}

func quoted(text string) string {
	data, _ := json.Marshal(text) // A string always can be.
	return string(data)
}

func (a *author) event(serial int) event {
	a.clock = a.clock.Add(time.Second)
	e, level, tag := event{at: a.clock.UnixNano()}, pick(a, "info", "error"), pick(a, "eu", "us")
	own := fmt.Sprintf("%s event %d", level, serial)
	switch a.IntN(3) {
	case 0:
		own = fmt.Sprintf(`{"level":%q,"tags":["prod",%q],"n":%d}`, level, tag, serial)
		e.fields = []logline.Field{{Name: "level", Value: level}, {Name: "tags", Value: tag}}
	case 1:
		own += "\n\n\tat Orders.save"
	}
	e.text = strings.Split(own, "\n")
	e.stored = fmt.Sprintf(pick(a, `{"time":%q,"line":%s}`, `{"time":%q,"body":%s}`), a.clock.Format(time.RFC3339), quoted(own))
	if len(e.text) == 1 && a.IntN(3) == 0 {
		e.stored, e.at = own, logline.NoTime
	}
	return e
}

// selects is grep over the application's own text. No pattern here matches an envelope alone.
func (e event) selects(q search.Query) bool {
	expression := regexp.MustCompile(q.Pattern)
	return slices.ContainsFunc(e.text, func(line string) bool { return expression.MatchString(line) != q.Invert }) &&
		!slices.ContainsFunc(q.Fields, func(f logline.Field) bool { return !slices.Contains(e.fields, f) }) &&
		(!q.ByEvent || q.Period.Since <= e.at && e.at < q.Period.Until)
}

// rotator does to logs what logrotate can. Each line is in some file at all times.
type rotator struct {
	*story
	keys  []string
	texts map[string][]byte
	// toEarlier allows names that sort before the log's.
	toEarlier bool
	// existing has, for each log, the files that its next copies replace.
	existing map[int][]string
}

func packed(text []byte) []byte {
	var stored bytes.Buffer
	writer := gzip.NewWriter(&stored)
	_, _ = writer.Write(text) // A buffer takes all.
	_ = writer.Close()
	return stored.Bytes()
}

func (r *rotator) rotate(i int) {
	from := r.keys[i]
	to := from + ".1"
	if r.toEarlier && r.IntN(2) == 0 {
		to = strings.Replace(from, "/", "/+", 1)
	}
	kind := r.IntN(3)
	if left := r.existing[i]; len(left) > 0 && kind > 0 {
		to, r.existing[i] = left[0], left[1:]
	}
	switch kind {
	case 0:
		change(r.Cluster, catalog.Verb_VERB_RENAME, from, to)
	case 1:
		r.Must(r.Write(catalog.Verb_VERB_PUT, "default/"+to, 0, packed(r.texts[from])))
		change(r.Cluster, catalog.Verb_VERB_DELETE, from, "")
	default:
		r.Must(r.Write(catalog.Verb_VERB_PUT, "default/"+to, 0, r.texts[from]))
		change(r.Cluster, catalog.Verb_VERB_TRUNCATE, from, "")
	}
	r.keys[i], r.texts[to] = to, r.texts[from]
}

// leaveOldCopies makes them without lines, which no query selects.
func (r *rotator) leaveOldCopies(i int) {
	for _, folder := range []string{"/archive/", "/+old/"} {
		key := strings.Replace(r.keys[i], "/", folder, 1)
		r.Must(r.Write(catalog.Verb_VERB_PUT, "default/"+key, 0, nil))
		r.existing[i] = append(r.existing[i], key)
	}
}

func (a *author) anyOptions(began time.Time) search.Query {
	q := search.Query{Bucket: "default", Period: files.Always, LimitPerFile: math.MaxInt64, Limit: pick[int64](a, math.MaxInt64, math.MaxInt64, 7), Newest: a.IntN(2) == 0}
	q.Pattern, q.Invert = pick(a, `^\s*$`, `^\s`, "^error", `^\{"level":"error"`, "^info|^$"), a.IntN(2) == 0
	if a.IntN(3) == 0 {
		q.Pattern, q.Invert, q.Fields = "", false, pick(a, []logline.Field{{Name: "level", Value: "error"}}, []logline.Field{{Name: "tags", Value: "eu"}, {Name: "level", Value: "info"}})
	}
	if q.ByEvent = a.IntN(4) == 0; q.ByEvent {
		q.Period = files.Period{Since: began.Add(20 * time.Second).UnixNano(), Until: began.Add(90 * time.Second).UnixNano()}
	}
	if !q.Newest {
		q.ContextBefore, q.ContextAfter = pick[int64](a, 0, 0, 1), pick[int64](a, 0, 0, 2)
	}
	q.Encode = func(record []byte, m search.Match) []byte {
		if m.Context {
			return record
		}
		return append(record, m.Line...)
	}
	return q
}

// pages returns what a search finds, and the first failure.
func (s *story) pages(q search.Query) (found collector, total search.Outcome, err error) {
	for ; !total.Done && err == nil; q.After = found.cursor {
		var outcome search.Outcome
		outcome, err = s.service.Search(context.Background(), q, &found)
		total.Done, total.UntimedLines = outcome.Done, total.UntimedLines+outcome.UntimedLines
	}
	return found, total, err
}

func TestASearchFindsWhatWasLoggedWhileLogsAreRotated(t *testing.T) {
	play(t, rig.Shape{Shards: 4}, *firstSeed, func(s *story) {
		s.AddGateway("gateway-2")
		s.service = s.OtherGateway("gateway-2").Searches
		complete := 0
		for round := range 30 * int(*seeds) {
			r, q := &rotator{story: s, texts: map[string][]byte{}, existing: map[int][]string{}}, s.anyOptions(s.clock)
			q.Prefix, r.toEarlier = fmt.Sprint(round, "/"), q.Limit == math.MaxInt64
			want, untimed := map[string]bool{"": true}, false
			for i := range 40 {
				key := fmt.Sprintf("%shost%02d.log", q.Prefix, i)
				for line := range 3 {
					e := s.event(3*i + line)
					r.texts[key], want[e.stored] = append(r.texts[key], e.stored+"\n"...), e.selects(q)
					untimed = untimed || q.ByEvent && e.at == logline.NoTime && e.selects(search.Query{Pattern: q.Pattern, Invert: q.Invert, Fields: q.Fields})
				}
				r.keys = append(r.keys, key)
			}
			task.Each(s.Runtime, len(r.keys), 16, func(i int) { s.Must(s.Append("default/"+r.keys[i], r.texts[r.keys[i]])) })
			if r.toEarlier && round%2 == 1 {
				task.Each(s.Runtime, len(r.keys), 16, r.leaveOldCopies)
			}
			found, outcome, err := r.searchMeanwhile(q)
			if errors.Is(err, search.ErrChanged) && q.Limit != math.MaxInt64 || errors.Is(err, search.ErrIncomplete) && q.Newest && q.Limit != math.MaxInt64 {
				continue
			}
			s.Check(err == nil && (!q.ByEvent || untimed == (outcome.UntimedLines > 0)), "round %d, %+v: %+v and %v", round, q, outcome, err)
			for line, wanted := range want {
				s.Check(line == "" || wanted == slices.Contains(found.records, line), "round %d, %+v: %s is wanted: %t", round, q, line, wanted)
			}
			complete++
		}
		s.Check(complete > 20*int(*seeds), "only %d searches came to their end", complete)
	})
}

// searchMeanwhile delays some of the search's questions, so that whole rotations fit between any two.
func (r *rotator) searchMeanwhile(q search.Query) (collector, search.Outcome, error) {
	r.Carry = func(ctx context.Context, from string, _ rpc.Message) error {
		if from == "gateway-2" && r.IntN(4) == 0 {
			task.Sleep(ctx, r.Processes[from], 30*time.Millisecond)
		}
		return nil
	}
	ended := false
	rotating := task.Start(r.Runtime, func() (bool, error) {
		task.Each(r.Runtime, 4, 4, func(part int) {
			for steps := 0; !ended && steps < 12; steps++ {
				if len(r.existing) > 0 { // The search must have time to meet the old copies.
					r.Sleep(time.Duration(r.IntN(60)) * time.Millisecond)
				}
				r.rotate(part*10 + r.IntN(10))
			}
		})
		return true, nil
	})
	found, outcome, err := r.pages(q)
	ended = true
	_, _ = rotating.Result()
	r.Carry = nil
	return found, outcome, err
}

func TestOneRotationIsFoundBeforeWhicheverMessageOfASearchItComes(t *testing.T) {
	play(t, rig.Shape{Shards: 4}, 1, func(s *story) {
		s.AddGateway("gateway-2")
		s.service = s.OtherGateway("gateway-2").Searches
		for kind := range 4 {
			for moment, rotated := 0, true; rotated; moment++ {
				for name := range 3 { // Their shards differ.
					q := anyLine()
					if q.Prefix, q.Newest = fmt.Sprint(kind, "/", moment, "/", name, "/"), kind >= 2; !q.Newest {
						q.Limit = 1
					}
					rotated = s.rotateAt(moment, []catalog.Verb{catalog.Verb_VERB_DELETE, catalog.Verb_VERB_TRUNCATE}[kind%2], q)
				}
			}
		}
	})
}

// rotateAt holds one message of a search back for a rotation. It reports whether the search had so many.
func (s *story) rotateAt(moment int, verb catalog.Verb, q search.Query) bool {
	s.Must(s.Append("default/"+q.Prefix+"log", []byte("wanted\n")))
	s.Must(s.Append("default/"+q.Prefix+"z", []byte("one\ntwo\n")))
	var rotating *task.Future[bool]
	messages := 0
	s.Carry = func(_ context.Context, from string, _ rpc.Message) error {
		if from != "gateway-2" {
			return nil
		} else if messages++; messages != moment+1 {
			return nil
		}
		rotating = task.Start(s.Runtime, func() (bool, error) {
			s.Must(s.Append("default/"+q.Prefix+"log.1", []byte("wanted\n")))
			change(s.Cluster, verb, q.Prefix+"log", "")
			return true, nil
		})
		task.Sleep(context.Background(), s.Processes[from], 40*time.Millisecond)
		return nil
	}
	found, _, err := s.pages(q)
	if s.Carry = nil; rotating != nil {
		_, _ = rotating.Result()
	}
	s.Check((err == nil || errors.Is(err, search.ErrChanged)) && strings.Contains(fmt.Sprint(found.records), "wanted"), "under %s it found %q, and ended with %v", q.Prefix, found.records, err)
	return rotating != nil
}

func TestTheNewestLinesSayWhenACopyHasPassedTheirCursor(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		for _, rotation := range []catalog.Verb{catalog.Verb_VERB_DELETE, catalog.Verb_VERB_TRUNCATE, 0} {
			prefix := rotation.String() + "/"
			s.Must(s.Append("default/"+prefix+"old", []byte("old\n")))
			s.Sleep(2 * time.Second)
			s.Must(s.Append("default/"+prefix+"new", []byte("new\n")))
			q := search.Query{Bucket: "default", Prefix: prefix, Period: files.Always, Newest: true, Limit: 1, LimitPerFile: math.MaxInt64, Encode: encode}
			var found collector
			_, err := s.service.Search(context.Background(), q, &found)
			s.Must(err)
			s.Sleep(2 * time.Second)
			if s.Must(s.Append("default/"+prefix+"old.1", []byte("old\n"))); rotation != 0 {
				change(s.Cluster, rotation, prefix+"old", "")
			}
			q.After = found.cursor
			_, _, err = s.pages(q)
			s.Check(errors.Is(err, search.ErrIncomplete) == (rotation != 0), "under %s it ends with %v", prefix, err)
		}
	})
}

func TestTheNewestLinesTellACopyOverAnExistingFileFromOrdinaryWrites(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		for _, rotation := range []catalog.Verb{catalog.Verb_VERB_DELETE, catalog.Verb_VERB_TRUNCATE, catalog.Verb_VERB_PUT, 0} {
			for _, goesOn := range []bool{false, true} {
				prefix := fmt.Sprint(rotation, "/", goesOn, "/")
				put := func(key, text string) { s.Must(s.Write(catalog.Verb_VERB_PUT, "default/"+prefix+key, 0, []byte(text))) }
				put("log.old", "yesterday\n")
				s.Must(s.Append("default/"+prefix+"log", []byte("old\n")))
				s.Sleep(2 * time.Second)
				s.Must(s.Append("default/"+prefix+"new", []byte("new\n")))
				q := search.Query{Bucket: "default", Prefix: prefix, Period: files.Always, Newest: true, Limit: 1, LimitPerFile: math.MaxInt64, Encode: encode}
				var found collector
				_, err := s.service.Search(context.Background(), q, &found)
				s.Must(err)
				s.Sleep(2 * time.Second)
				put("log.old", "old\n")
				loses := rotation == catalog.Verb_VERB_DELETE || rotation == catalog.Verb_VERB_TRUNCATE
				if loses {
					change(s.Cluster, rotation, prefix+"log", "")
				} else if rotation != 0 {
					put("new", "newer\n")
				}
				if goesOn {
					s.Must(s.Append("default/"+prefix+"log", []byte("later\n")))
				}
				q.After = found.cursor
				_, _, err = s.pages(q)
				s.Check(loses && errors.Is(err, search.ErrIncomplete) || !loses && err == nil, "under %s it ends with %v", prefix, err)
			}
		}
	})
}

func TestASearchComesToItsEndWhileFilesAreReplacedAllTheTime(t *testing.T) {
	play(t, rig.Shape{Shards: 2}, 1, func(s *story) {
		s.AddGateway("gateway-2")
		s.service = s.OtherGateway("gateway-2").Searches
		s.Carry = func(ctx context.Context, from string, _ rpc.Message) error {
			if from == "gateway-2" {
				task.Sleep(ctx, s.Processes[from], 30*time.Millisecond)
			}
			return nil
		}
		for kind := range 4 {
			q, byRename := anyLine(), kind >= 2
			q.Prefix, q.Newest = fmt.Sprint(kind, "/"), kind%2 == 1
			replace := func(i int) {
				key := fmt.Sprint(q.Prefix, i)
				if s.Must(s.Write(catalog.Verb_VERB_PUT, "default/"+key, 0, []byte("status\n"))); byRename {
					change(s.Cluster, catalog.Verb_VERB_RENAME, key, key+".position")
				}
			}
			s.Must(s.Append("default/"+q.Prefix+"log", []byte("wanted\n")))
			task.Each(s.Runtime, 4, 4, replace)
			ended := false
			replacing := task.Start(s.Runtime, func() (bool, error) {
				for !ended {
					task.Each(s.Runtime, 4, 4, replace)
				}
				return true, nil
			})
			found, _, err := s.pages(q)
			ended = true
			_, _ = replacing.Result()
			s.Check(err == nil && strings.Count(fmt.Sprint(found.records), "wanted") == 1, "under %s it found %q, and ended with %v", q.Prefix, found.records, err)
			s.Check(kind > 0 || len(found.records) >= 1+4 && len(found.records) <= 1+2*4, "it found %q", found.records)
		}
		s.Carry = nil
	})
}

func TestTheNewestLinesComeAfterAnyNumberOfUndecodableFiles(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		const count = 270
		task.Each(s.Runtime, count, 64, func(i int) {
			s.Must(s.Append(fmt.Sprint("default/in/", i), []byte([]string{"\xfd7zXZ\x00 is not decoded", "\x1f\x8b\x08 damaged, and long enough to have a header"}[i%2])))
		})
		s.Must(s.Append("default/in/5.log", []byte("sound\n")))
		q := search.Query{Bucket: "default", Prefix: "in/", Period: files.Always, Newest: true, Limit: math.MaxInt64, LimitPerFile: math.MaxInt64, Encode: encode}
		named := map[string]bool{}
		found, _, err := s.pages(q)
		for ; err != nil; found, _, err = s.pages(q) {
			failure, ok := errors.AsType[*search.FileError](err)
			s.Check(ok && errors.Is(err, search.ErrUndecodable) && !named[failure.Key], "after %d files the search gave %v", len(named), err)
			named[failure.Key], q.After = true, failure.Skip()
		}
		s.Check(len(named) == count && len(found.records) == 1, "%d files were named, and %q found", len(named), found.records)
	})
}

func TestASearchInSeveralAnswersFindsACopyUnderAnEarlierKey(t *testing.T) {
	knownbug.Open(t, "paged-search-misses-a-copy-under-an-earlier-key")
	play(t, rig.Shape{}, 1, func(s *story) {
		s.Must(s.Append("default/in/b.log", []byte("first\n")))
		s.Must(s.Append("default/in/c.log", []byte("copied\n")))
		r := &reader{}
		_, err := r.answer(s.Cluster, "in/", 1)
		s.Must(err)
		s.Must(s.Append("default/in/archive/c.log.1", []byte("copied\n")))
		change(s.Cluster, catalog.Verb_VERB_TRUNCATE, "in/c.log", "")
		err = r.finish(s.Cluster, "in/", 1)
		s.Check(slices.Contains(r.lines, "copied") || errors.Is(err, search.ErrIncomplete), "it found %q, and ended with %v", r.lines, err)
	})
}
