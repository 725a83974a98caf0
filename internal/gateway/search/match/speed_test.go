package match

import (
	"regexp/syntax"
	"testing"

	"fernhill.example/quarry/internal/bench/ledger"
)

// BenchmarkLines shows what the literals and the DFA each gain.
func BenchmarkLines(b *testing.B) {
	text := ledger.New(1, ledger.MaxSize).Record(nil, 0)
	for _, pattern := range []string{`trace=c0ffe`, `(?i)error|timeout`, `service=billing .*took_ms=50\d$`, `\d{5}\s\w+=\d$`} {
		whole, _ := Compile(pattern)
		parsed, _ := syntax.Parse(pattern, syntax.Perl)
		run := func(name string, p *Pattern) {
			b.Run(pattern+"/"+name, func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					for range p.Lines(b.Context(), text) {
					}
				}
			})
		}
		run("regexp", &Pattern{expression: whole.expression})
		run("literals", &Pattern{expression: whole.expression, required: whole.required})
		run("dfa", &Pattern{dfa: newDFA(parsed.Simplify())})
		run("both", whole)
	}
}
