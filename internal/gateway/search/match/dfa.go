package match

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// A DFA can have exponentially many states. Building one is given up after so many steps, which take some tens of milliseconds.
const mostBuildSteps, mostTransitions = 2 << 20, 256 << 10

// dfa takes one look-up for each character, where package regexp takes one step for each way in which a match might go on.
type dfa struct {
	// Characters that the pattern treats alike are a class. Those from bounds[i] on are of classes[i].
	bounds       []rune
	classes      []uint32
	asciiClasses [utf8.RuneSelf]uint32
	// A state is where its row begins in next, which has a column for each class. The first class is the line's end.
	next  []uint32
	start uint32
}

// matched is the state that is never left.
const matched = 0

// run takes whole characters.
func (d *dfa) run(state uint32, text []byte) uint32 {
	for i, next := 0, d.next; i < len(text) && state != matched; i++ {
		if b := text[i]; b < utf8.RuneSelf {
			state = next[state+d.asciiClasses[b]]
		} else {
			r, size := utf8.DecodeRune(text[i:])
			state, i = next[state+d.classOf(r)], i+size-1
		}
	}
	return state
}

func (d *dfa) matchesAtEnd(state uint32) bool { return d.next[state] == matched }

func (d *dfa) classOf(r rune) uint32 {
	above, _ := slices.BinarySearch(d.bounds, r+1)
	return d.classes[above-1]
}

// dfaBuilder does the subset construction.
type dfaBuilder struct {
	dfa
	program *syntax.Prog
	// examples has a character of each class.
	examples []rune
	// pending are the states whose rows are still to come.
	pending []subset
	states  map[string]uint32
	steps   int
	// visited has, for each instruction, the last transition that reached it.
	visited []int
}

// subset is the instructions at which a match may go on, and what the assertions must know of the last character.
type subset struct {
	instructions []rune
	before       rune
}

// newDFA takes a simplified expression, and returns nil if its DFA is too large.
func newDFA(re *syntax.Regexp) *dfa {
	program, _ := syntax.Compile(re) // It never fails.
	b := &dfaBuilder{program: program, states: map[string]uint32{}, visited: make([]int, len(program.Inst))}
	b.findClasses()
	b.next = make([]uint32, len(b.examples))
	for b.start = b.state(subset{before: -1}); len(b.pending) > 0; b.pending = b.pending[1:] {
		for _, r := range b.examples {
			if b.steps > mostBuildSteps || len(b.states)*len(b.examples) > mostTransitions {
				return nil
			}
			b.next = append(b.next, b.transition(b.pending[0], r))
		}
	}
	for r := range b.asciiClasses {
		b.asciiClasses[r] = b.classOf(rune(r))
	}
	return new(b.dfa)
}

func (b *dfaBuilder) findClasses() {
	b.bounds = []rune{0, '0', '9' + 1, 'A', 'Z' + 1, '_', '_' + 1, 'a', 'z' + 1} // Those of \b.
	for _, inst := range b.program.Inst {
		ranges := inst.Rune
		if len(ranges) == 1 { // One character, perhaps in any case.
			ranges = nil
			for _, r := range casesOf(inst.Rune[0]) {
				ranges = append(ranges, r, r)
			}
		}
		for pair := range slices.Chunk(ranges, 2) {
			b.bounds = append(b.bounds, pair[0], pair[1]+1)
		}
		if b.steps += 8 * len(ranges); b.steps > mostBuildSteps {
			b.bounds = nil
			break
		}
	}
	slices.Sort(b.bounds)
	b.bounds, b.examples = slices.Compact(b.bounds), []rune{-1}
	if b.steps += len(b.bounds) * len(b.program.Inst); b.steps > mostBuildSteps {
		return
	}
	classes := map[string]uint32{}
	for _, r := range b.bounds {
		takers := subset{before: standIn(r)}
		for i := range b.program.Inst {
			if b.program.Inst[i].MatchRune(r) {
				takers.instructions = append(takers.instructions, rune(i))
			}
		}
		key := takers.key()
		if classes[key] == 0 {
			classes[key], b.examples = uint32(len(b.examples)), append(b.examples, r)
		}
		b.classes = append(b.classes, classes[key])
	}
}

func casesOf(r rune) []rune {
	cases := []rune{r}
	for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
		cases = append(cases, other)
	}
	return cases
}

// standIn returns one character for all that are alike to assertions. No line has a newline in it.
func standIn(r rune) rune {
	switch {
	case r < 0:
		return r
	case syntax.IsWordChar(r):
		return 'a'
	}
	return ' '
}

// key relies on a program having far fewer instructions than there are characters before the surrogates.
func (s subset) key() string { return string(s.before+1) + string(s.instructions) }

func (b *dfaBuilder) state(s subset) uint32 {
	key := s.key()
	if b.states[key] == 0 {
		row := len(b.states) + 1
		b.states[key], b.pending = uint32(row*len(b.examples)), append(b.pending, s)
	}
	return b.states[key]
}

// transition returns the state behind a character, or behind the line's end if that is negative. A match may begin anywhere.
func (b *dfaBuilder) transition(from subset, r rune) uint32 {
	to := subset{before: standIn(r)}
	for stack := append([]rune{rune(b.program.Start)}, from.instructions...); len(stack) > 0; b.steps++ {
		at := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; b.visited[at] == len(b.next) {
			continue
		}
		b.visited[at] = len(b.next)
		switch inst := &b.program.Inst[at]; inst.Op {
		case syntax.InstMatch:
			return matched
		case syntax.InstAlt, syntax.InstAltMatch:
			stack = append(stack, rune(inst.Out), rune(inst.Arg))
		case syntax.InstCapture, syntax.InstNop:
			stack = append(stack, rune(inst.Out))
		case syntax.InstEmptyWidth:
			if inst.MatchEmptyWidth(from.before, to.before) {
				stack = append(stack, rune(inst.Out))
			}
		default:
			if inst.MatchRune(r) {
				to.instructions = append(to.instructions, rune(inst.Out))
			}
		}
	}
	slices.Sort(to.instructions)
	to.instructions = slices.Compact(to.instructions)
	return b.state(to)
}
