package search_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pierrec/lz4/v4"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/test/rig"
)

func (s *story) limit(name string) (found *flow.Limit) {
	s.service.Limits(func(other string, limit *flow.Limit) {
		if other == name {
			found = limit
		}
	})
	return found
}

// watcher does something at each record.
type watcher struct {
	collector
	atEach func()
}

func (w *watcher) Match(record []byte) error {
	w.atEach()
	return w.collector.Match(record)
}

func anyLine() search.Query {
	return search.Query{Bucket: "default", Prefix: "in/", Period: files.Always, Limit: math.MaxInt64, LimitPerFile: math.MaxInt64, Encode: encode}
}

func TestAContextThatIsCutGoesOnFromItsCursor(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		f, q := &modelFile{key: "in/log"}, anyLine()
		s.write(f, 0, bytes.Repeat([]byte("PANIC\n"+strings.Repeat(strings.Repeat("x", 9000)+"\n", 400)), 2))
		q.Pattern, q.ContextBefore, q.ContextAfter = "PANIC", 5, 390
		all := expected([]*modelFile{f}, q)
		for most, want := range map[int64][]string{math.MaxInt64: all, 1: all[:391]} {
			q.LimitPerFile, q.After = most, search.Cursor{}
			var found watcher
			cuts := 0
			for outcome := (search.Outcome{}); !outcome.Done; q.After = found.cursor {
				ctx, stop := context.WithCancel(context.Background())
				found.atEach = stop
				outcome, _ = s.service.Search(ctx, q, &found) // What it has found tells.
				if stop(); found.cursor.IsWithinContext() {
					cuts++
				}
			}
			s.Check(cuts > 0 && slices.Equal(found.records, want), "%d lines of %d, after %d cuts", len(found.records), len(want), cuts)
		}
	})
}

func TestNothingIsCompiledOrMatchedWithoutACore(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		s.rule(true)
		f, q := &modelFile{key: "in/log"}, anyLine()
		s.write(f, 0, []byte(strings.Repeat("a line of no interest\n", 5000)+"this one "))
		s.awaitIndex(f.key)
		s.write(f, len(f.text), []byte("crosses\n"+strings.Repeat("another one\n", 5000)))
		s.awaitIndex(f.key)
		q.Pattern = `\babsent\b`
		outcome, err := s.service.Search(context.Background(), q, &collector{})
		s.Check(err == nil && outcome.ReadBytes == 0 && len(s.extents(f.key)) == 2, "only the plan should match, but there are %d extents, %+v and %v", len(s.extents(f.key)), outcome, err)

		cores := s.limit("search_cores")
		claim, _ := cores.TryAcquire(flow.NoKey, cores.Usage().Capacity)
		defer claim.Release()
		for prefix, pattern := range map[string]string{"in/": q.Pattern, "empty/": "a new pattern"} {
			q.Prefix, q.Pattern = prefix, pattern
			began := s.Runtime.Elapsed()
			_, err := s.service.Search(context.Background(), q, &collector{})
			s.Check(errors.Is(err, flow.ErrOverloaded) && s.Runtime.Elapsed()-began < 6*time.Second, "under %s it gave %v after %v", prefix, err, s.Runtime.Elapsed()-began)
		}
	})
}

func TestSearchesKeepToTheirShareOfLittleMemory(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		line := `{"time":"2020-01-01T00:00:00Z","line":"` + strings.Repeat("x", 2<<20) + "\"}\n"
		var stored bytes.Buffer
		writer := lz4.NewWriter(&stored)
		_, err := writer.Write([]byte(line + line))
		s.Must(errors.Join(err, writer.Close()))
		s.Must(s.Append("default/in/log.lz4", stored.Bytes()))
		s.Must(s.Append("default/small", []byte("a line\n")))
		s.service = search.NewService(s.Runtime, s.Files, budget.LeastBytes)
		for _, newest := range []bool{false, true} {
			q, holding, mostHolding, done := anyLine(), 0, 0, 0
			if q.Newest = newest; !newest {
				q.ContextAfter = 1
			}
			task.Each(s.Runtime, 22, 22, func(int) {
				_, err := s.service.Search(keyring.CountingAs(context.Background(), "greedy"), q, &watcher{atEach: func() {
					usage, modest := s.limit("search_memory").Usage(), anyLine()
					s.Check(usage.Held < usage.Capacity*7/10+10<<20, "one key holds %d bytes of %d", usage.Held, usage.Capacity)
					modest.Prefix = "small"
					_, err := s.service.Search(keyring.CountingAs(context.Background(), "modest"), modest, &collector{})
					s.Must(err)
					holding++
					mostHolding = max(mostHolding, holding)
					s.Sleep(10 * time.Second) // Its client has paused.
					holding--
				}})
				if s.Check(err == nil || errors.Is(err, flow.ErrOverloaded), "%v", err); err == nil {
					done++
				}
			})
			held := fmt.Sprint(s.limit("search_memory").Usage().Held, s.limit("search_ahead_memory").Usage().Held)
			s.Check(done > 0 && mostHolding <= 6 && held == "0 0", "%d ended, %d held their lines at once, and %s bytes stay claimed", done, mostHolding, held)
		}
	})
}

func TestARepetitiveLogGetsAnIndexThatRulesOut(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		s.rule(true)
		for key, line := range map[string]func(int) string{
			"in/orders": func(i int) string {
				return fmt.Sprintf(`{"level":"info","msg":"order accepted by the payment service","order":%d,"service":"checkout"}`, 1e8+i)
			},
			"in/heartbeats": func(int) string { return `{"level":"info","msg":"still alive"}` },
		} {
			var text []byte
			for i := range 30_000 {
				text = append(text, line(i)+"\n"...)
			}
			s.write(&modelFile{key: key}, 0, text)
			s.awaitIndex(key)
			s.skipped = 0
			for i := range 20 {
				s.find(key, search.Query{Pattern: fmt.Sprintf(`\b%d\b`, 2e8+i), Period: files.Always}, 1)
			}
			s.Check(s.skipped > 19*int64(len(text)), "of %s, %d bytes in %d were skipped", key, s.skipped/20, len(text))
		}
	})
}

func TestGapsCostNextToNothingAndChangeNoAnswer(t *testing.T) {
	play(t, rig.Shape{}, 1, func(s *story) {
		const gap = 1 << 46
		parts := []string{"first\nbegun", "ended\nbetween\n", "", "odd\nlast\n"}
		for i, part := range parts {
			if part != "" {
				s.Must(s.Write([]catalog.Verb{catalog.Verb_VERB_APPEND, catalog.Verb_VERB_OVERWRITE}[min(i, 1)], "default/in/sparse", int64(i)*gap, []byte(part)))
				s.Sleep(2 * time.Second)
			}
		}
		// These are the offsets and lengths of its lines.
		first, long, between, odd, last := "0 5", fmt.Sprint(6, gap-1), fmt.Sprint(gap+6, 7), fmt.Sprint(gap+14, 2*gap-11), fmt.Sprint(3*gap+4, 4)
		lastWrite := s.Stat("default/in/sparse").ModifiedAt / 1e9 * 1e9
		for _, c := range []struct {
			search.Query
			want []string
		}{
			{search.Query{Pattern: "t$"}, []string{first, last}},
			{search.Query{Pattern: `^begun\x00+ended$|\x00odd`}, []string{long, odd}},
			{search.Query{Pattern: "begunended"}, nil},
			{search.Query{Pattern: `^(..)*$`}, []string{last}},
			{search.Query{Pattern: "between", ContextBefore: 2, ContextAfter: 2}, []string{first, long, between, odd, last}},
			{search.Query{Pattern: "e|f", Invert: true, Newest: true}, []string{last, odd}},
			{search.Query{Period: files.Period{Since: lastWrite, Until: math.MaxInt64}}, []string{odd, last}},
		} {
			q := c.Query
			q.Bucket, q.Limit, q.LimitPerFile, q.Period = "default", 1, math.MaxInt64, cmp.Or(q.Period, files.Always)
			q.Encode = func(record []byte, m search.Match) []byte { return fmt.Append(record, m.Offset, m.Length) }
			found, _, err := s.pages(q)
			s.Check(err == nil && slices.Equal(found.records, c.want), "%+v: found %q and %v, want %q", c.Query, found.records, err, c.want)
		}
	})
}
