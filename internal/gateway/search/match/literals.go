package match

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// Each literal costs a pass over the text. So alternatives that the pattern spells out
	// may be many, but those that come from multiplying it out are few.
	mostLiterals, mostProducts, mostOfClass = 512, 16, 4
	// longestRunBytes bounds what is copied for each part of a sequence.
	longestRunBytes = 32 << 10
	// caseBit is all that tells the cases of an ASCII letter apart.
	caseBit = 0x20
)

// literal matches the bytes that equal text once the bits of mask are set in them.
type literal struct{ text, mask string }

// required says that each match of an expression has one of some literals. With none, nothing is known.
type required struct {
	literals []literal
	// exact means that the expression matches just these, wherever they stand.
	exact bool
}

var onlyEmpty = required{[]literal{{}}, true}

// cost ranks filters: by their passes over the text, and by how many lines a short literal lets through.
func (r required) cost() (cost int) {
	if !r.filters() {
		return 1 << 30
	}
	for _, l := range r.literals {
		cost += 16 + 1<<14>>(2*min(len(l.text), 4)) - min(len(l.text), 24)*3
	}
	return cost
}

func (r required) bytes() (sum int) {
	for _, l := range r.literals {
		sum += len(l.text)
	}
	return sum
}

func (r required) filters() bool {
	return len(r.literals) > 0 && !slices.Contains(r.literals, literal{})
}

// requiredBy takes a simplified expression.
func requiredBy(re *syntax.Regexp) required {
	var parts []required
	for _, sub := range re.Sub {
		parts = append(parts, requiredBy(sub))
	}
	switch re.Op {
	case syntax.OpEmptyMatch:
		return onlyEmpty
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			cases := []rune{r}
			if re.Flags&syntax.FoldCase != 0 {
				cases = casesOf(r)
			}
			parts = append(parts, oneOfRunes(cases))
		}
		return sequence(parts)
	case syntax.OpCharClass:
		var runes []rune
		for bounds := range slices.Chunk(re.Rune, 2) {
			for r := bounds[0]; r <= bounds[1]; r++ {
				if runes = append(runes, r); len(runes) > mostOfClass {
					return required{}
				}
			}
		}
		return oneOfRunes(runes)
	case syntax.OpCapture, syntax.OpConcat:
		return sequence(parts)
	case syntax.OpAlternate:
		return either(parts)
	case syntax.OpQuest:
		return either(append(parts, onlyEmpty))
	case syntax.OpPlus:
		return required{literals: parts[0].literals}
	}
	return required{}
}

func oneOfRunes(runes []rune) required {
	one := required{exact: true}
	for _, r := range runes {
		switch bothCases := r < utf8.RuneSelf && unicode.IsLetter(r) && slices.Contains(runes, r^caseBit); {
		// A line's end is no part of it, and the replacement character also matches any byte that is not UTF-8.
		case r == '\n' || r == '\r' || r == utf8.RuneError || !utf8.ValidRune(r):
			return required{}
		case !bothCases:
			one.literals = append(one.literals, literal{string(r), strings.Repeat("\x00", utf8.RuneLen(r))})
		case r&caseBit != 0:
			one.literals = append(one.literals, literal{string(r), string(rune(caseBit))})
		}
	}
	return one
}

func either(parts []required) required {
	all := required{exact: true}
	for _, part := range parts {
		all = required{append(all.literals, part.literals...), all.exact && part.exact}
		if len(part.literals) == 0 || len(all.literals) > mostLiterals {
			return required{}
		}
	}
	return all
}

// sequence joins neighbouring exact parts into longer literals, and returns the best filter among the results.
func sequence(parts []required) required {
	var best required
	consider := func(r required) {
		if r.cost() < best.cost() {
			best.literals = r.literals
		}
	}
	run, whole := onlyEmpty, true
	for _, part := range parts {
		if part.exact && run.bytes() <= longestRunBytes && len(run.literals)*len(part.literals) <= max(mostProducts, len(run.literals), len(part.literals)) {
			consider(run)
			run = product(run, part)
			continue
		}
		consider(run)
		consider(part)
		if run, whole = onlyEmpty, false; part.exact {
			run = part
		}
	}
	if whole {
		return run
	}
	consider(run)
	return best
}

func product(first, second required) required {
	joined := required{exact: true}
	for _, a := range first.literals {
		for _, b := range second.literals {
			joined.literals = append(joined.literals, literal{a.text + b.text, a.mask + b.mask})
		}
	}
	return joined
}
