package search

import (
	"fmt"
	"math"
	"strings"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
)

// Query says what to look for, and where.
type Query struct {
	Bucket, Prefix, Pattern string
	Period                  files.Period
	After                   Cursor
	// File, unless zero, is the id of the only file to search. It need not have the prefix.
	File uint64
	// These are the most matches to report. Those of a file are counted across cursors.
	Limit, LimitPerFile int64
	// Invert selects the lines that the pattern does not match. A line must have the Fields in any case.
	Invert bool
	Fields []logline.Field
	// ByEvent has a line's own time decide whether it is of the Period.
	ByEvent bool
	// Newest reports the lines of all files by their own times, or else by their commits, from the newest on.
	Newest bool
	// So many lines around each match are reported too. They count against no limit.
	ContextBefore, ContextAfter int64
	Encode                      Encoder
}

func (q Query) hasContext() bool { return q.ContextBefore > 0 || q.ContextAfter > 0 }

func (q Query) check() error {
	for _, field := range q.Fields {
		if err := field.Check(); err != nil {
			return fmt.Errorf("%w: %w", files.ErrInvalid, err)
		}
	}
	var flaw string
	switch {
	case min(q.Limit, q.LimitPerFile) < 1:
		flaw = "a limit is at least 1"
	case min(q.ContextBefore, q.ContextAfter) < 0 || max(q.ContextBefore, q.ContextAfter) > MaxContext:
		flaw = fmt.Sprintf("a context is at most %d lines", MaxContext)
	case len(q.Fields) > logline.MaxFields:
		flaw = fmt.Sprintf("a search takes up to %d fields", logline.MaxFields)
	case q.Newest && (q.hasContext() || q.LimitPerFile != math.MaxInt64):
		flaw = "the newest lines of all files come without context, and without a limit for each file"
	case !q.Newest && (q.After.newest != "" || q.After.key != "" && q.File == 0 && !strings.HasPrefix(q.After.key, q.Prefix)):
		return errCursor
	default:
		return q.Period.Check()
	}
	return fmt.Errorf("%w: %s", files.ErrInvalid, flaw)
}

// Outcome is how far a search has come.
type Outcome struct {
	// Done says that it has come to the end. If not, with or without an error, it can go on from the last cursor that it passed.
	Done bool
	// ReadBytes counts the files' bytes that were scanned, and SkippedBytes those that indexes have ruled out.
	ReadBytes, SkippedBytes int64
	// UntimedLines counts the matching lines that went by their commit, as they have no readable time. A block with such lines
	// that an index has left unread counts as one. Among the newest lines, only those count that are reported and look like JSON.
	UntimedLines int64
}

// Encoder appends the record of a match. Segments call it at once, since one core could not encode all that they find.
type Encoder func([]byte, Match) []byte

// Match is a matching line.
type Match struct {
	Key    string
	Offset int64
	// Line has the first MaxLineBytes of the line's Length.
	Line   []byte
	Length int64
	// Context is set on a line that only stands near a match. In a search with such lines, Apart is set on one that follows a gap.
	Context, Apart bool
}

// Sink takes what a search finds, in its order.
type Sink interface {
	// Begin is called first, once the query has proved valid.
	Begin() error
	// Match must not keep the record.
	Match(record []byte) error
	// Passed says that the matches so far are exactly those before a cursor.
	Passed(Cursor) error
}
