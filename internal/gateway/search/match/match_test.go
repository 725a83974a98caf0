package match

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// agree holds the matcher to package regexp.
func agree(t rapid.TB, test *testing.T, pattern, text string) {
	p, err := Compile(pattern)
	if err != nil {
		return
	}
	var want, got []string
	reference := regexp.MustCompile(pattern)
	for whole := range strings.Lines(text) {
		line, ended := strings.CutSuffix(whole, "\n")
		if ended {
			line = strings.TrimSuffix(line, "\r")
		}
		matches := reference.MatchString(line)
		if matches {
			want = append(want, line, whole)
		}
		if p.MatchesStream(strings.NewReader(line)) != matches {
			t.Fatalf("%q on the stream %q: want %v", pattern, line, matches)
		}
	}
	for line := range p.Lines(test.Context(), []byte(text)) {
		got = append(got, string(line.Text), text[line.From:line.To])
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%q in %q, with %+v: found %q, want %q", pattern, text, p.required, got, want)
	}
}

func FuzzLines(f *testing.F) {
	for _, pattern := range []string{"", "(?i)error|timeout", `(?i)kiss`, `a\r$`, `\x{fffd}b`, `^(ab|c?d)+\b`, `[Ee]x{2,3}`, `(?i)ошибка`, `a\nb`} {
		f.Add(pattern, "an ERROR\r\n\u212aiſs\na\r\r\n\xffb\n\nabd Exx\nОшибка a\nb")
	}
	f.Fuzz(func(t *testing.T, pattern, text string) { agree(t, t, pattern, text) })
}

func TestLinesAgreeWithRegexp(t *testing.T) {
	letters := []string{"a", "b", "A", "ab", "s", "S", "ſ", "k", "\u212a", "é", "É", "@", "`", " ", "\r", "\n", "\ufffd"}
	atom := rapid.SampledFrom(append(letters, ".", "^", "$", `\b`, "[ab]", "[aA]", "[^a]", "[@`]", `\x{d800}`, ""))
	var expression func(t *rapid.T, depth int) string
	expression = func(t *rapid.T, depth int) string {
		if depth == 0 {
			return atom.Draw(t, "atom")
		}
		form := rapid.SampledFrom([]string{"_", "__", "___", "_|_", "(_|_)", "(?i:_)", "(?:_)?", "(_)+", "(_)*", "(?:_){2}", "(?:_){1,2}"}).Draw(t, "form")
		for strings.Contains(form, "_") {
			form = strings.Replace(form, "_", expression(t, depth-1), 1)
		}
		return form
	}
	text := rapid.SliceOfN(rapid.SampledFrom(append(letters, "\xff", "\xc3", "\r\n")), 30, 100)
	rapid.Check(t, func(r *rapid.T) {
		for range 100 {
			agree(r, t, expression(r, rapid.IntRange(1, 3).Draw(r, "depth")), strings.Join(text.Draw(r, "text"), ""))
		}
	})
}

func TestHalfACharacterIsRefused(t *testing.T) {
	for pattern, refused := range map[string]bool{`^\x{d800}`: true, `(a\x{d83d}\x{de00})+`: true, `^[\x{dfff}]`: true, `[^a]\x{1f600}`: false} {
		if _, err := Compile(pattern); (err != nil) != refused {
			t.Errorf("%q gives %v", pattern, err)
		}
	}
}

func TestUsualPatternsHaveFilters(t *testing.T) {
	for pattern, want := range map[string]string{
		`needle`:                "exact needle",
		`(?i)error|timeout`:     "exact error timeout",
		`(?i)os`:                "exact os oſ",
		`GET /(api|admin)/`:     "exact GET /api/ GET /admin/",
		`^\d+ user=\w+ denied$`: " denied",
		`(timed out|reset).*x`:  "timed out reset",
		`\d+\s`:                 "",
	} {
		p, err := Compile(pattern)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		if p.exact {
			got = append(got, "exact")
		}
		for _, l := range p.literals {
			got = append(got, l.text)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q needs %q, want %q", pattern, got, want)
		}
	}
}

func TestAStreamMatchesAcrossItsBuffers(t *testing.T) {
	for _, pattern := range []string{"n€dle", `n€\w+e`, `n€.{40}x`, `[n€].{20}x`} {
		p, _ := Compile(pattern)
		for before := streamBytes - 8; before <= streamBytes; before++ {
			if !p.MatchesStream(strings.NewReader(strings.Repeat("x", before) + "n€dle" + strings.Repeat("x", streamBytes))) {
				t.Errorf("%q does not match behind %d bytes", pattern, before)
			}
		}
	}
}

func TestAPatternWithTooLargeADFAStillMatches(t *testing.T) {
	for pattern, fits := range map[string]bool{`a.{30}b`: false, `\pL{900}`: false, `(^|\PL)(\d{1,3}\.){3}\d+\b`: true} {
		if p, _ := Compile(pattern); (p.dfa != nil) != fits {
			t.Errorf("%q: want a DFA: %v", pattern, fits)
		}
		agree(t, t, pattern, "10.0.0.7\nab\n"+strings.Repeat("a", 900)+"b")
	}
}

func TestHugePatternsAreRefused(t *testing.T) {
	for _, pattern := range []string{strings.Repeat("a", maxPatternBytes+1), `(?:abcdef.){1000}`} {
		if _, err := Compile(pattern); err == nil {
			t.Errorf("%.20q is taken", pattern)
		}
	}
}

func TestManyAlternativesAreNotMultipliedByALongText(t *testing.T) {
	var alternatives []string
	for i := range 400 {
		alternatives = append(alternatives, string(rune(0x100+i))+"q")
	}
	parsed, err := syntax.Parse("(?:"+strings.Join(alternatives, "|")+")x{1000}y{1000}z{1000}", syntax.Perl)
	if err != nil {
		t.Fatal(err)
	}
	spelt := 0
	for _, l := range requiredBy(parsed.Simplify()).literals {
		spelt += len(l.text)
	}
	if spelt > 100<<10 {
		t.Errorf("the literals have %d bytes, which were copied for each of 3,000 parts", spelt)
	}
}
