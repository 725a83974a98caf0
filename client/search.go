package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// SearchQuery says which lines [Client.Search] finds.
type SearchQuery struct {
	// Pattern has the syntax of package regexp.
	Pattern string
	// Prefix is what the files' keys begin with.
	Prefix string
	// Since and Until, unless zero, keep to the lines that have a byte in that period, as [File.OpenPeriod] finds it.
	Since, Until time.Time
	// Limit, unless zero, is the most lines to find in all, and LimitPerFile the most in each file.
	Limit, LimitPerFile int64
	// Invert finds the lines that Pattern does not match.
	Invert bool
	// Fields keeps to the JSON lines that have all these values, as strings, numbers or booleans. The name "a.b" finds b within a.
	// A list has the value of each of its elements, and a shipped line also has the fields that its application wrote.
	Fields []Field
	// ByEvent has Since and Until go by a JSON line's own time. A line without one still goes by its commit.
	ByEvent bool
	// Newest orders the lines of all files by their own times, or else by their commits, from the newest on. It goes with neither LimitPerFile nor context.
	Newest bool
	// ContextBefore and ContextAfter ask for so many lines around each match. Those count against no limit.
	ContextBefore, ContextAfter int64
	// Totals, unless nil, has the search's work added to it.
	Totals *SearchTotals
}

// Field is a name in a JSON line, and its value.
type Field struct{ Name, Value string }

// SearchTotals counts the bytes of files that a search has scanned, and those that indexes have ruled out. It lacks the answers that were not read to their end.
type SearchTotals struct {
	ReadBytes    int64 `json:"read_bytes"`
	SkippedBytes int64 `json:"skipped_bytes"`
	// UntimedLines is above zero if ByEvent or Newest went by the commits of some lines, as those have no readable time.
	UntimedLines int64 `json:"untimed_lines"`
}

// Line is a line of a file.
type Line struct {
	Key    string
	Offset int64
	// Text has the line's bytes without its LF or CRLF, and need not be UTF-8.
	Text string
	// Truncated says that the line goes on behind Text.
	Truncated bool
	// Context says that it only stands near a match. In a search with context, Apart says that it does not follow its file's previous Line directly.
	Context, Apart bool
}

// FileError is about one of many files. A loop that meets it may go on to the others.
type FileError struct {
	Key string
	Err error
}

func (e *FileError) Error() string { return fmt.Sprintf("%q: %v", e.Key, e.Err) }
func (e *FileError) Unwrap() error { return e.Err }

// Search yields the matching lines of a bucket's files, by key and then by offset, or the newest first. Each file is searched in one
// version, and decoded if it is compressed. If a gateway fails, another goes on, and no line is lost or repeated.
//
// It misses no file that is under the prefix all along, or else ends with [ErrSearchIncomplete]. One that is renamed meanwhile may come out of order, or under both names.
//
// A [*FileError] says that the rest of one file is left out. Any other error ends the search.
func (c *Client) Search(ctx context.Context, bucket string, query SearchQuery) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		s := &searcher{SearchQuery: query, bucket: c.File(bucket, ""), yield: yield, backoff: c.newBackoff()}
		defer s.backoff.end()
		for !s.ended {
			r := s.request()
			response, err := c.do(ctx, r)
			if err == nil {
				if err = s.receive(response.Body); err != nil && resumable(err) {
					r.answer.blameGateway()
					err = s.backoff.wait(ctx, err)
				}
			}
			if err != nil {
				yield(Line{}, err)
				return
			}
		}
	}
}

func resumable(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return !refused || refusal.transient()
}

// searcher is one search, over any number of requests. Its Limit counts down to one.
type searcher struct {
	SearchQuery
	bucket  File
	yield   func(Line, error) bool
	cursor  string
	backoff backoff
	// fulfilled says that it has ended at its limit, and so the answer's end is near.
	ended, fulfilled bool
	// withinContext says that lines behind the last match are still to come.
	withinContext bool
}

type searchRecord struct {
	Key           string `json:"key"`
	Offset        int64  `json:"offset"`
	Line          string `json:"line"`
	Exact         []byte `json:"base64"`
	Truncated     bool   `json:"truncated"`
	Context       bool   `json:"context"`
	Apart         bool   `json:"apart"`
	ReadBytes     int64  `json:"read_bytes"`
	SkippedBytes  int64  `json:"skipped_bytes"`
	UntimedLines  int64  `json:"untimed_lines"`
	WithinContext bool   `json:"within_context"`
	Checkpoint    string `json:"checkpoint"`
	Next          string `json:"next"`
	Done          bool   `json:"done"`
	Error         *struct {
		Code    Code   `json:"code"`
		Message string `json:"message"`
		Status  int    `json:"status"`
		Key     string `json:"key"`
		Retry   string `json:"retry"`
		Skip    string `json:"skip"`
	} `json:"error"`
}

func (s *searcher) request() *request {
	query := "checkpoints&grep=" + escape(s.Pattern) + "&prefix=" + escape(s.Prefix) + "&after=" + escape(s.cursor)
	query += "&" + periodQuery(s.Since, s.Until)
	for parameter, wanted := range map[string]bool{"invert": s.Invert, "by=event": s.ByEvent, "order=newest": s.Newest} {
		if wanted {
			query += "&" + parameter
		}
	}
	for _, field := range s.Fields {
		query += "&field=" + escape(field.Name+"="+field.Value)
	}
	for name, limit := range map[string]int64{"limit": s.Limit, "limit-per-file": s.LimitPerFile, "context-before": s.ContextBefore, "context-after": s.ContextAfter} {
		if limit != 0 {
			query += "&" + name + "=" + strconv.FormatInt(limit, 10)
		}
	}
	r := s.bucket.request(http.MethodGet, query)
	r.slowAnswer, r.quietBody = true, true
	return r
}

// receive holds lines back until a cursor behind them has come, since only that can be resumed from.
func (s *searcher) receive(body io.ReadCloser) error {
	defer body.Close()
	var held []Line
	for decoder := jsontext.NewDecoder(body); !s.ended || s.fulfilled && s.Totals != nil; {
		var record searchRecord
		switch err := json.UnmarshalDecode(decoder, &record); {
		case err != nil && s.ended:
			return nil
		case err != nil:
			return fmt.Errorf("the search broke off: %w", brokenOff(err))
		case record.Error != nil:
			s.count(record)
			failure := &Error{Status: record.Error.Status, Code: record.Error.Code, Message: record.Error.Message}
			if s.pass(held, record.Error.Retry); s.ended {
				return nil
			}
			return s.skip(record.Error.Key, record.Error.Skip, failure)
		case record.Done || record.Next != "":
			s.count(record)
			s.pass(held, record.Next)
			s.ended = s.ended || record.Done
			_, _ = io.CopyN(io.Discard, body, maxErrorBytes) // That only keeps the connection.
			return nil
		case record.Checkpoint != "":
			s.withinContext = false
			s.pass(held, record.Checkpoint)
			held = held[:0]
		case record.Key != "":
			held = append(held, Line{record.Key, record.Offset, cmp.Or(string(record.Exact), record.Line), record.Truncated, record.Context, record.Apart})
		}
	}
	return nil
}

// count takes the last record of an answer.
func (s *searcher) count(end searchRecord) {
	if s.withinContext = end.WithinContext; s.Totals != nil {
		*s.Totals = SearchTotals{s.Totals.ReadBytes + end.ReadBytes, s.Totals.SkippedBytes + end.SkippedBytes, s.Totals.UntimedLines + end.UntimedLines}
	}
}

// pass yields the lines before a cursor. An answer that begins within a context has a checkpoint right behind that.
func (s *searcher) pass(lines []Line, cursor string) {
	if s.ended {
		return
	}
	for _, line := range lines {
		if s.fulfilled && !line.Context {
			break
		} else if !s.yield(line, nil) {
			s.ended, s.fulfilled = true, false
			return
		} else if !line.Context {
			s.fulfilled, s.Limit = s.Limit == 1, max(s.Limit-1, min(s.Limit, 1))
		}
	}
	s.ended = s.fulfilled && !s.withinContext
	if cursor != s.cursor {
		s.backoff.end()
		s.cursor, s.backoff = cursor, s.bucket.client.newBackoff()
	}
}

// skip goes on behind a file that cannot be searched. It returns any other failure.
func (s *searcher) skip(key, cursor string, failure *Error) error {
	if cursor == "" || failure.Code == ErrUnauthorized {
		return failure
	} else if failure.transient() {
		return fmt.Errorf("%q: %w", key, failure)
	}
	skipped := &FileError{key, failure}
	if failure.Code == "file_changed" {
		skipped.Err = fmt.Errorf("%w or went after a part of it had been searched", ErrChanged)
	}
	s.pass(nil, cursor)
	s.ended = !s.yield(Line{}, skipped) || s.fulfilled
	return nil
}
