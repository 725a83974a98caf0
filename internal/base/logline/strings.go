package logline

// stringReader goes through the strings of a JSON text. It checks no syntax, which would take as long again and change nothing for a sound line.
type stringReader struct {
	rest []byte

	// These describe the string that next has found. Its depth is 1 if it stands directly in the outermost object.
	quoted []byte
	depth  int
	isName bool
	// name is the last one so far, and outermost the last at depth 1. Both are as they are written.
	name, outermost []byte
}

func (r *stringReader) next() bool {
	text, start := r.rest, 0
	for ; start < len(text) && text[start] != '"'; start++ {
		switch text[start] {
		case '{', '[':
			r.depth++
		case '}', ']':
			r.depth--
		}
	}
	end := start + 1
	for ; end < len(text) && text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	if end >= len(text) {
		return false
	}
	r.quoted, r.rest = text[start:end+1], text[end+1:]
	for len(r.rest) > 0 && r.rest[0] <= ' ' {
		r.rest = r.rest[1:]
	}
	if r.isName = len(r.rest) > 0 && r.rest[0] == ':'; r.isName {
		if r.name = text[start+1 : end]; r.depth == 1 {
			r.outermost = r.name
		}
	}
	return true
}
