package match

import (
	"bytes"
	"fmt"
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
		run("literals", &Pattern{expression: whole.expression, required: whole.required, spellings: whole.spellings})
		run("dfa", &Pattern{dfa: newDFA(parsed.Simplify())})
		run("both", whole)
	}
}

// BenchmarkEnvelopes searches an application's JSON lines as the ingest stores those of Loki's protocol.
func BenchmarkEnvelopes(b *testing.B) {
	var text []byte
	for line := range bytes.Lines(ledger.New(1, ledger.MaxSize).Record(nil, 0)) {
		var own []byte
		for field := range bytes.FieldsSeq(line) {
			name, value, _ := bytes.Cut(field, []byte("="))
			own = fmt.Appendf(own, `,"%s":"%s"`, name, value)
		}
		text = fmt.Appendf(text, `{"time":"2030-01-01T10:00:00Z","line":%q,"labels":{"app":"shop"}}`+"\n", "{"+string(own[1:])+"}")
	}
	for _, pattern := range []string{`c0ffee1234`, `"trace":"c0ffee`, `Köln`, `"service":"billing"`, `(?i)error|timeout`, `\d{5}\s\w+=\d$`, `\d{5}\s\w+\W\d$`} {
		p, _ := Compile(pattern)
		b.Run(pattern, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				for range p.Lines(b.Context(), text) {
				}
			}
		})
	}
}
