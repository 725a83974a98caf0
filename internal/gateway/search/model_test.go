package search_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search"
)

// modelFile is a file's bytes, and the second in which each was first written.
type modelFile struct {
	key     string
	id      uint64
	text    []byte
	seconds []int64
	lines   []modelLine
}

type modelLine struct {
	from, to int
	text     string
	texts    []string
	record   map[string]any
	// at is its own time, or negative.
	at int64
}

func (f *modelFile) write(offset int, data []byte, second int64) {
	for len(f.text) < offset+len(data) {
		f.text, f.seconds = append(f.text, 0), append(f.seconds, second)
	}
	copy(f.text[offset:], data)
	f.lines = nil
}

func (f *modelFile) truncate(size int) {
	f.text, f.seconds, f.lines = f.text[:size], f.seconds[:size], nil
}

func (f *modelFile) parse() []modelLine {
	if f.lines != nil {
		return f.lines
	}
	plain := bytes.TrimPrefix(f.text, []byte("\ufeff"))
	from := len(f.text) - len(plain)
	for whole := range strings.Lines(string(plain)) {
		l := modelLine{from: from, to: from + len(whole), text: strings.TrimSuffix(strings.TrimSuffix(whole, "\r\n"), "\n"), at: -1}
		l.texts = []string{l.text}
		new(logline.Decoder).Texts([]byte(l.text), func(text []byte) bool {
			l.texts = append(l.texts, string(text))
			return true
		})
		if json.Unmarshal([]byte(l.text), &l.record) != nil {
			l.record = nil
		}
		if at, err := time.Parse(time.RFC3339Nano, fmt.Sprint(l.record["time"])); err == nil {
			l.at = at.UnixNano()
		}
		f.lines, from = append(f.lines, l), l.to
	}
	return f.lines
}

func (l modelLine) has(field logline.Field) bool {
	var value any = l.record
	for name := range strings.SplitSeq(field.Name, ".") {
		object, _ := value.(map[string]any)
		value = object[name]
	}
	return value != nil && fmt.Sprint(value) == field.Value
}

func (f *modelFile) matches(l modelLine, q search.Query, expression *regexp.Regexp) bool {
	const second = int64(time.Second)
	timely := f.seconds[l.to-1] >= q.Period.Since/second && f.seconds[l.from] <= (q.Period.Until-1)/second
	if q.ByEvent && l.at >= 0 {
		timely = q.Period.Since <= l.at && l.at < q.Period.Until
	}
	return timely && !slices.ContainsFunc(q.Fields, func(f logline.Field) bool { return !l.has(f) }) && slices.ContainsFunc(l.texts, expression.MatchString) != q.Invert
}

func encode(record []byte, m search.Match) []byte {
	return fmt.Appendf(record, "%s %d %v %v %s", m.Key, m.Offset, m.Context, m.Apart, m.Line)
}

// expected is what a search must bring, however it is cut into pages.
func expected(all []*modelFile, q search.Query) (records []string) {
	type ranked struct {
		at     int64
		file   uint64
		offset int
		record string
	}
	var lines []ranked
	expression := regexp.MustCompile(q.Pattern)
	for _, f := range all {
		matching, near := make([]bool, len(f.parse())), make([]bool, len(f.lines))
		for i, l := range f.lines {
			matching[i] = f.matches(l, q, expression)
			for j := max(i-int(q.ContextBefore), 0); matching[i] && j < min(i+int(q.ContextAfter)+1, len(near)); j++ {
				near[j] = true
			}
		}
		first := slices.Index(near, true)
		for i, l := range f.lines {
			if near[i] {
				apart := q.ContextBefore+q.ContextAfter > 0 && i > first && !near[i-1]
				m := search.Match{Key: f.key, Offset: int64(l.from), Line: []byte(l.text[:min(len(l.text), search.MaxLineBytes)]), Context: !matching[i], Apart: apart}
				if l.at < 0 {
					l.at = f.seconds[min(l.from+len(l.text), len(f.text)-1)] * int64(time.Second)
				}
				lines = append(lines, ranked{l.at, f.id, l.from, string(encode(nil, m))})
			}
		}
	}
	if q.Newest {
		slices.SortFunc(lines, func(a, b ranked) int {
			return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(b.file, a.file), cmp.Compare(b.offset, a.offset))
		})
	}
	for _, l := range lines {
		records = append(records, l.record)
	}
	return records
}

// author writes lines that are hard on an index, and asks for them.
type author struct {
	*rand.Rand
	clock time.Time
}

func pick[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

func (a *author) id() string {
	hex := fmt.Sprintf("%016x%016x%016x", a.Uint64(), a.Uint64(), a.Uint64())
	return pick(a, hex[:32], hex[:16], hex[:12], hex[:7], strings.ToUpper(hex[:20]), hex[:8]+"-"+hex[8:12]+"-"+hex[12:24], "ks"+hex[:5], "user_"+hex[:4], hex+hex[:30], "é"+hex[:9]+"日本")
}

func (a *author) line() string {
	a.clock = a.clock.Add(time.Duration(a.IntN(200)) * time.Millisecond)
	at, id := a.clock.Add(-time.Duration(a.IntN(500)/499)*time.Hour).Format(time.RFC3339Nano), a.id()
	filler := strings.Repeat("the request was served ", a.IntN(8))
	switch kind := a.IntN(6000); {
	case kind == 0:
		return id + " is " + strings.Repeat("long ", a.IntN(30_000)) + a.id() + "\n"
	case kind == 1 && a.IntN(3) == 0: // These have a whole band scanned.
		return fmt.Sprintf(`{"time":%q,"message":"%s%s"}`+"\n", at, pick(a, `\u212as`, "\u212a\u017f"), id)
	case kind < 200:
		return fmt.Sprintf(`{"time":%q,"message":"first\n%s\t%s\u0041\u0062%s","user":{"id":"x\n%s"}}`+"\n", at, id, a.id(), a.id(), a.id())
	case kind < 300:
		return fmt.Sprintf(`{"time":%q,"line":"{\"log\":\"a\\n%s\\u0063%s\"}"}`+"\r\n", at, id, a.id())
	case kind < 400:
		return fmt.Sprintf(` {"user":{"id":"\u0041%s"},"time":%q}`+"\n", id, at)
	case kind < 410:
		return pick(a, "\n", "\xff"+id+"\xfe\n", id+"\n", "plain "+id+" "+filler+"\r\n", fmt.Sprintf(`{"time":%q,"cut":"%s`+"\n", at, id))
	}
	return fmt.Sprintf(`{"time":%q,"level":%q,"user":{"id":%q,"n":%d},"message":%q}`+"\n", at, pick(a, "info", "info", "info", "warn"), id, a.IntN(50_000), filler+a.id())
}

func (a *author) lines(bytes int) (text []byte) {
	for len(text) < bytes {
		text = append(text, a.line()...)
	}
	return text
}

var wordsInText = regexp.MustCompile(`[\pL\pN_-]{6,}`)

// query aims at a line, which lies near an offset if that is not negative.
func (a *author) query(f *modelFile, near int) search.Query {
	lines := f.parse()
	l, mark := pick(a, lines...), pick(a, `\`, `\`, `\u212a`, "\u212a")
	if i, _ := slices.BinarySearchFunc(lines, near, func(l modelLine, at int) int { return l.to - at }); near >= 0 {
		l = lines[min(i+a.IntN(2), len(lines)-1)]
	} else if odd := slices.DeleteFunc(slices.Clone(lines), func(l modelLine) bool { return !strings.Contains(l.text, mark) }); len(odd) > 0 && a.IntN(2) == 0 {
		l = pick(a, odd...)
	}
	words := slices.DeleteFunc(wordsInText.FindAllString(pick(a, l.texts...), -1), func(w string) bool { return !strings.ContainsAny(w, "0123456789") || w[:3] == "202" })
	word := a.id()
	if len(words) > 0 {
		word = pick(a, words...)
	}
	runes, folded := []rune(word), strings.NewReplacer("\u212a", "k", "\u017f", "s").Replace(word)
	part := string(runes[a.IntN(3) : len(runes)-a.IntN(3)])
	q := search.Query{Period: files.Always, Pattern: pick(a, word, word, part, `\b`+word+`\b`, "(?i)"+strings.ToUpper(folded), `(?i)(?:^|[^\pL\pN_])(?:`+folded+`)(?:$|[^\pL\pN_])`,
		"^"+word, word+"$", word+"|"+a.id(), `"`+word+`"`, "(?:"+word+")+x?", part+".*"+pick(a, "served", `"`), "x?"+part+`\B`, `\W`+part+`\W?`)}
	user, _ := l.record["user"].(map[string]any)
	timed := a.IntN(4) == 0
	switch kind := a.IntN(10); {
	case kind < 2 && user != nil && user["id"] != nil:
		q.Pattern, q.Fields = pick(a, "", "", "served"), []logline.Field{{Name: "user.id", Value: fmt.Sprint(user["id"])}}
	case kind == 2 && user["n"] != nil:
		q.Invert, q.Pattern, q.Fields = true, pick(a, word, "nothing"), []logline.Field{{Name: "user.n", Value: fmt.Sprint(user["n"])}, {Name: "level", Value: fmt.Sprint(l.record["level"])}}
	case kind == 3:
		q.Invert, q.Pattern = true, "level|time"
	case kind == 4:
		q.Pattern, timed = pick(a, "warn.*00}", "^plain"), a.IntN(2) == 0
	}
	if q.ByEvent = timed && a.IntN(3) > 0; q.ByEvent && l.at >= 0 && a.IntN(4) > 0 {
		q.Period = files.Period{Since: l.at - pick[int64](a, 0, -1, 1e11), Until: l.at + pick[int64](a, 1, 1e9, 1e11)}
	} else if timed {
		q.Period = files.Period{Since: f.seconds[l.from] * 1e9, Until: (f.seconds[l.from] + pick[int64](a, 1, 100)) * 1e9}
	}
	if q.Newest = a.IntN(3) == 0; !q.Newest && a.IntN(3) == 0 {
		q.ContextBefore, q.ContextAfter = a.Int64N(4), a.Int64N(4)
	}
	return q
}
