package match

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestSlowMatchingIsPacedWithinALineAndCanBeStopped(t *testing.T) {
	t.Parallel()
	for pattern, line := range map[string]string{
		`(?:.?){1000}[a-f].{30}[A-Z]`:     strings.Repeat("a", 2000),
		strings.Repeat("ab", 500) + "bba": strings.Repeat("ab", 50_000),
	} {
		p, err := Compile(pattern)
		if err != nil {
			t.Fatal(err)
		}
		for name, finds := range map[string]func(*Pattern) bool{
			"lines":       func(p *Pattern) bool { return slices.Collect(p.Lines(t.Context(), []byte(line))) != nil },
			"other lines": func(p *Pattern) bool { return slices.Collect(p.OtherLines(t.Context(), []byte(line))) != nil },
			"a line":      func(p *Pattern) bool { return p.MatchesLine([]byte(line)) },
			"a stream":    func(p *Pattern) bool { return p.MatchesStream(strings.NewReader(line)) },
		} {
			calls, stop := 0, errors.New("stop")
			paced := p.Paced(func() error {
				if calls++; calls == 10 {
					return stop
				}
				return nil
			})
			if found := finds(paced); found || calls != 10 || !errors.Is(paced.Err(), stop) {
				t.Errorf("%.20s on %s: %t after %d paces, with %v", pattern, name, found, calls, paced.Err())
			}
		}
	}
}

func TestAPatternThatWouldCompileForSecondsIsRefused(t *testing.T) {
	for pattern, refused := range map[string]bool{
		"(?i)" + strings.Repeat("[B-\U0001e900]", 500): true, "(?si:" + strings.Repeat(`[B-\x{1e900}]`, 200) + ")": true,
		strings.Repeat("[B-\U0001e900]", 500): false, "(?i)" + strings.Repeat("[a-zа-я]", 100) + "[一-龥]": false,
	} {
		if _, err := Compile(pattern); (err != nil) != refused {
			t.Errorf("%.20q gives %v", pattern, err)
		}
	}
}
