package lineindex

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/logline"
)

func needOfPattern(pattern string) Need {
	re, _ := syntax.Parse(pattern, syntax.Perl) // The tests' are valid.
	return NeedOf(re.Simplify())
}

func ask(index []byte, lines *entry.ChunkLines, need Need) (*Table, error) {
	p := NewProbe(lines, need)
	for _, piece := range p.Pieces {
		copy(piece.Into, index[piece.Offset:])
	}
	return p.Answer()
}

var textParts = []string{"a", "K", "s", "7", "0123456789ab", "cDeF0123", "_", "-", " ", "\u212a", "\u017f", "é", "\xff", `\n`, `\u0041`, `\\`, `\\t`, `\"`, `\u212A`, `\u005cn`, `{\"log\":\"`, `\"}`}

func TestNoBandWithAMatchIsRuledOut(t *testing.T) {
	around := rapid.SampledFrom([]string{"", "", `\b`, `\B`, "^", "$", `\W`, `\W*`, `\W+`, `[^\pL\pN_]`, `(?:^|\W)`, `(?:\W|$)`, `(?:-|a)`, "a?", "()", ".", `\s?`})
	rapid.Check(t, func(t *rapid.T) {
		line := strings.Join(rapid.SliceOfN(rapid.SampledFrom(textParts), 1, 12).Draw(t, "line"), "")
		line = fmt.Sprintf(rapid.SampledFrom([]string{"%s", `{"time":1,"message":"%s"}`, `{"time":1,"line":"{\"log\":\"%s\"}"}`}).Draw(t, "envelope"), line)
		index, lines := Build([]byte(line+"\n"), nil, 1<<20, [KeyBytes]byte{})
		texts := []string{line}
		new(logline.Decoder).Texts([]byte(line), func(text []byte) bool {
			texts = append(texts, string(text))
			return true
		})
		for range 200 {
			text := []rune(rapid.SampledFrom(texts).Draw(t, "text"))
			from := rapid.IntRange(0, len(text)).Draw(t, "from")
			literal := regexp.QuoteMeta(string(text[from:rapid.IntRange(from, len(text)).Draw(t, "to")]))
			form := rapid.SampledFrom([]string{"%s%s%s", "(?i)%s%s%s", "%s(%s|other)%s", "%s(?:%s)+%s", "%s(?:%s){1,2}%s", "%s(?:%s)?%s"}).Draw(t, "form")
			pattern := fmt.Sprintf(form, around.Draw(t, "left"), literal, around.Draw(t, "right"))
			if table, err := ask(index, lines, needOfPattern(pattern)); err != nil || table.Bands[0].RuledOut && slices.ContainsFunc(texts, regexp.MustCompile(pattern).MatchString) {
				t.Fatalf("%q is ruled out for %q: %v", line, pattern, err)
			}
		}
	})
}

func TestKeysAreThoseOfTheWordsWhereverTheyStand(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var text []byte
		for range rapid.IntRange(0, 20).Draw(t, "words") {
			text = append(append(text, rapid.StringMatching(`[0-9a-zA-Z]{0,15}|[0-9a-f]{60,140}`).Draw(t, "word")...), rapid.Byte().Draw(t, "byte"))
		}
		var want []key
		for _, word := range regexp.MustCompile(`[0-9a-zA-Z]+`).FindAll(text, -1) {
			want = new(keyFinder).appendKeys(want, bytes.ToLower(word))
		}
		if got := new(keyFinder).appendKeys(nil, text); !slices.Equal(got, want) {
			t.Fatalf("%q has %v, and its words %v", text, got, want)
		}
	})
}

// sample is a chunk of logs, with the ends of its blocks.
func sample(random *rand.Rand) (text []byte, ends []uint32) {
	for at := int64(1_800_000_000_000); len(text) < 8<<20-400; at += random.Int64N(9) {
		text = fmt.Appendf(text, `{"time":%d,"level":"info","service":"checkout","trace_id":"%016x%016x","user":"u%d","path":"/api/v2/orders/%d","status":200,"took_ms":%d,"msg":"request served in full from the cache"}`+"\n",
			at, random.Uint64(), random.Uint64(), random.IntN(100_000), random.IntN(100_000), random.IntN(500))
		if len(text) >= (len(ends)+1)*256<<10 {
			ends = append(ends, uint32(len(text)))
		}
	}
	return text, ends
}

func TestAnIDIsFoundByAnyLongPartAndRulesOutTheRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text, ends := sample(random)
	index, lines := Build(text, ends, len(text), [KeyBytes]byte{})
	for form, mostPercent := range map[string]float64{"%.32s": 0.02, "%.16s": 5, `\bx%.7s\b`: 1.5} {
		left := 0
		for range 1000 {
			table, _ := ask(index, lines, needOfPattern(fmt.Sprintf(form, fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()))))
			left += len(slices.DeleteFunc(table.Bands, func(z Band) bool { return z.RuledOut }))
		}
		if percent := float64(left) / 10 / float64(lines.Bands); percent > mostPercent {
			t.Errorf("%s leaves %.3f %% of the bands", form, percent)
		}
	}
}

func TestEveryByteOfAProbeIsAuthenticated(t *testing.T) {
	index, lines := Build([]byte("one line\n"), nil, 1<<20, [KeyBytes]byte{1})
	for i := range index {
		index[i] ^= 1
		if _, err := ask(index, lines, NeedOfValue("line")); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a change of byte %d gave %v", i, err)
		}
		index[i] ^= 1
	}
}

// A stored index must mean the same to every later program.
func TestTheFormatStays(t *testing.T) {
	text, ends := sample(rand.New(rand.NewPCG(1, 2)))
	index, _ := Build(text, ends, len(text), [KeyBytes]byte{1})
	if sum := xxhash.Sum64(index); sum != 0x1f841740bc98b008 {
		t.Errorf("the index of the sample has changed to %#x", sum)
	}
}

func BenchmarkBuild(b *testing.B) {
	text, ends := sample(rand.New(rand.NewPCG(1, 2)))
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		index, _ := Build(text, ends, len(text), [KeyBytes]byte{})
		b.ReportMetric(100*float64(len(index))/float64(len(text)), "%")
	}
}
