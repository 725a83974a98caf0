package match

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"
)

var envelopeLetters = []string{"a", "b", "B", "n", "t", "u", "0", "6", " ", `"`, `\`, "/", "\t", "\n", "\r\n", "\x01", "<", "ö", "Ö", "k", "\u212a", "😀"}

// author makes up texts, and spells them as some encoder might.
type author struct {
	*rand.Rand
	// One in so many characters gets an escape that it does not need.
	oddness int
}

func (a author) text(most int) (text string) {
	for range a.IntN(most + 1) {
		text += envelopeLetters[a.IntN(len(envelopeLetters))]
	}
	return text
}

func (a author) quote(text string) string {
	quoted := `"`
	for _, r := range text {
		switch short := strings.IndexRune("\"\\/\t\n\r", r); {
		case a.IntN(a.oddness) == 0 || r == 1 || r > '~' && a.IntN(2) == 0:
			for _, unit := range utf16.Encode([]rune{r}) {
				quoted += fmt.Sprintf([]string{`\u%04x`, `\u%04X`}[a.IntN(2)], unit)
			}
		case short >= 0 && (r != '/' || a.IntN(2) == 0):
			quoted += `\` + `"\/tnr`[short:short+1]
		default:
			quoted += string(r)
		}
	}
	return quoted + `"`
}

// line returns a stored line, and the texts that went into it.
func (a author) line() (line string, texts []string) {
	message, label := a.text(8), a.text(3)
	texts = []string{message}
	quotedLabel := a.quote(label)
	if strings.Contains(quotedLabel, `\`) {
		texts = append(texts, label)
	}
	switch a.IntN(7) {
	case 0:
		return `{"time":"T","line":` + a.quote(message) + `,"labels":{"log":` + quotedLabel + `}}`, texts
	case 1:
		return `{"time":"T","severity":"I","body":` + a.quote(message) + `,"attributes":{"x":[1,` + quotedLabel + `]}}`, texts
	case 2:
		return `{"time":"T","body":{"x":` + quotedLabel + `,"log":` + a.quote(message) + `}}`, texts
	case 3:
		return `{"x": ` + quotedLabel + `, "message" : ` + a.quote(message) + `,"_index":"I"}`, texts
	case 4:
		wrapped := `{"x":` + quotedLabel + `,"log":` + a.quote(message) + `}`
		return `{"time":"T","line":` + a.quote(wrapped) + `,"labels":{}}`, []string{wrapped, message}
	case 5:
		return `{"time":"T","msg":` + a.quote(message) + `}`, nil
	}
	return a.quote(message), nil
}

func (a author) pattern() string {
	forms := []string{"%s", "%s", "%s|%s", "(?i)%s", "^%s", "%s$", "^%s$", `\b%s\b`, "%s.*%s", "(?i)(?:^|[^\\pL\\pN_])%s(?:$|[^\\pL\\pN_])", "^[^a]?%s+"}
	pattern := forms[a.IntN(len(forms))]
	for strings.Contains(pattern, "%s") {
		pattern = strings.Replace(pattern, "%s", "(?:"+regexp.QuoteMeta(a.text(3))+")", 1)
	}
	return pattern
}

var lineEnd = regexp.MustCompile("\r?\n")

func TestALineIsFoundOnceByItselfOrByATextThatWentIntoIt(t *testing.T) {
	t.Parallel()
	byText := 0
	for seed := range uint64(150) {
		a := author{rand.New(rand.NewPCG(seed, 0)), []int{4, 30, 1 << 30}[seed%3]}
		lines, texts := make([]string, 1+a.IntN(60)), map[string][]string{}
		for i := range lines {
			line, whole := a.line()
			lines[i], texts[line] = line, nil
			for _, text := range whole {
				parts := lineEnd.Split(text, -1)
				if last := len(parts) - 1; last > 0 && parts[last] == "" {
					parts = parts[:last]
				}
				texts[line] = append(texts[line], parts...)
			}
		}
		for range 30 {
			pattern := a.pattern()
			p, err := Compile(pattern)
			if err != nil {
				t.Fatal(err)
			}
			var want, got []string
			model := regexp.MustCompile(pattern)
			for _, line := range lines {
				matches := model.MatchString(line)
				if !matches && slices.ContainsFunc(texts[line], model.MatchString) {
					matches, byText = true, byText+1
				}
				if matches {
					want = append(want, line)
				}
				if p.MatchesLine([]byte(line)) != matches {
					t.Fatalf("seed %d: %q on %s: want %t", seed, pattern, line, matches)
				}
			}
			for line := range p.Lines(t.Context(), []byte(strings.Join(lines, "\n"))) {
				got = append(got, string(line.Text))
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d: %q found %q, want %q", seed, pattern, got, want)
			}
		}
	}
	if byText < 1000 {
		t.Errorf("only %d lines matched by a text alone", byText)
	}
}

func TestInversionKeepsALineOfWhichTheApplicationWroteSomethingElse(t *testing.T) {
	p, _ := Compile(`^\s*$|^DEBUG`)
	for line, kept := range map[string]bool{
		``: false,
		`{"@timestamp":"T","message":"order lost","stack_trace":"failed\n\n\tat save\n"}`: true,
		`{"@timestamp":"T","message":"","stack_trace":"failed\n\tat save\n"}`:             true,
		`{"@timestamp":"T","msg":"order lost","separator":"\t"}`:                          true,
		`{"time":"T","line":"DEBUG one\nERROR two"}`:                                      true,
		`{"time":"T","line":"DEBUG one\n\n","labels":{"file":"C:\\new.log"}}`:             false,
		`{"time":"T","line":"{\"log\":\"DEBUG one\\n\"}"}`:                                false,
		`{"time":"T","line":"{\"log\":\"DEBUG one\\nERROR two\"}"}`:                       true,
	} {
		if others := slices.Collect(p.OtherLines(t.Context(), []byte(line+"\n"))); len(others) == 1 != kept || p.IsOtherLine([]byte(line)) != kept {
			t.Errorf("%s is to be kept: %t", line, kept)
		}
	}
}
