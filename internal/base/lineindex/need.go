package lineindex

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// mostGrams of a conjunction are looked up. Each is a read, and more would rule out little more.
const mostGrams = 5

// Need is what a band must have if one of its lines is to match: all of some keys, and one of each set of choices. Its zero value is nothing.
type Need struct {
	// Times says that the bands' times are wanted too. And drops it.
	Times bool

	keys    []key
	choices [][]Need
	// inFirstEdition, unless nil, takes its place in such an index.
	inFirstEdition *Need
}

// IsZero reports whether any band will do.
func (n Need) IsZero() bool { return len(n.keys) == 0 && len(n.choices) == 0 }

// And returns what both need.
func (n Need) And(other Need) Need {
	keys := slices.Concat(n.keys, other.keys)
	slices.Sort(keys)
	grams := 0
	keys = slices.DeleteFunc(slices.Compact(keys), func(k key) bool {
		grams += oneIf(k&1 == 0)
		return k&1 == 0 && grams > mostGrams
	})
	both := Need{keys: keys, choices: slices.Concat(n.choices, other.choices)}
	if n.inFirstEdition != nil || other.inFirstEdition != nil {
		both.inFirstEdition = new(n.ofFirstEdition().And(other.ofFirstEdition()))
	}
	return both
}

// NeedOfValue is the Need of a line that has a field with this value.
func NeedOfValue(value string) Need {
	n := needOfWords(value)
	if !n.IsZero() {
		n.inFirstEdition = &Need{choices: [][]Need{{n, hasMessage}}}
	}
	return n
}

func needOfWords(text string) Need { return needOfText([]byte(text), true, true) }

// NeedOf is the Need of a line that a simplified expression matches, itself or by one of its texts.
func NeedOf(re *syntax.Regexp) Need { return needOf(re, false, false) }

// needOf is told on which sides of a match no word can go on.
func needOf(re *syntax.Regexp, apartLeft, apartRight bool) (n Need) {
	switch re.Op {
	case syntax.OpLiteral: // Where case is ignored, the parser has put k and s for the other letters that match those.
		return needOfText([]byte(string(re.Rune)), apartLeft, apartRight)
	case syntax.OpPlus:
		return needOf(re.Sub[0], false, false)
	case syntax.OpCapture, syntax.OpConcat:
		for i, sub := range re.Sub {
			left := i == 0 && apartLeft || i > 0 && endsWords(re.Sub[i-1], lastOf)
			right := i == len(re.Sub)-1 && apartRight || i < len(re.Sub)-1 && endsWords(re.Sub[i+1], firstOf)
			n = n.And(needOf(sub, left, right))
		}
	case syntax.OpAlternate:
		var choice []Need
		for _, sub := range re.Sub {
			if choice = append(choice, needOf(sub, apartLeft, apartRight)); choice[len(choice)-1].IsZero() {
				return Need{}
			}
		}
		return Need{choices: [][]Need{choice}}
	}
	return n
}

func firstOf(int) int       { return 0 }
func lastOf(length int) int { return length - 1 }

// endsWords reports whether no word can reach from outside into one side of a match, or through an empty one.
func endsWords(re *syntax.Regexp, side func(length int) int) bool {
	switch re.Op {
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary:
		return true
	case syntax.OpLiteral:
		r := re.Rune[side(len(re.Rune))]
		return r >= utf8.RuneSelf || !isWordByte(byte(r))
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(re.Rune, 2) {
			for r := bounds[0]; r <= min(bounds[1], utf8.RuneSelf-1); r++ {
				if isWordByte(byte(r)) {
					return false
				}
			}
		}
		return true
	case syntax.OpCapture, syntax.OpConcat, syntax.OpPlus:
		return endsWords(re.Sub[side(len(re.Sub))], side)
	case syntax.OpAlternate:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !endsWords(sub, side) })
	}
	return false
}

// needOfText leaves out a short word at a side where it may be part of a longer one.
func needOfText(text []byte, apartLeft, apartRight bool) Need {
	from, to := 0, len(text)
	for from < to && isWordByte(text[from]) {
		from++
	}
	for to > 0 && isWordByte(text[to-1]) {
		to--
	}
	if apartLeft || from >= longWord {
		from = 0
	}
	if apartRight || len(text)-to >= longWord {
		to = len(text)
	}
	return Need{}.And(Need{keys: new(keyFinder).appendKeys(nil, text[from:max(from, to)])})
}

func (n Need) eachKey(visit func(key)) {
	for _, k := range n.keys {
		visit(k)
	}
	for _, option := range slices.Concat(n.choices...) {
		option.eachKey(visit)
	}
}

// bands takes and returns a bit for each band that may have what is asked for.
func (n Need) bands(withKey func(key) uint64) uint64 {
	all := ^uint64(0)
	for _, k := range n.keys {
		all &= withKey(k)
	}
	for _, choice := range n.choices {
		some := uint64(0)
		for _, option := range choice {
			some |= option.bands(withKey)
		}
		all &= some
	}
	return all
}
