package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/search"
)

// Matches are sent once there are matchBatchBytes of them, or after matchDelay.
const (
	matchBatchBytes = 64 << 10
	matchDelay      = 50 * time.Millisecond
)

// matchStream sends what a search finds as NDJSON. Its heartbeat is a space before the next
// record, which keeps a proxy waiting and which no reader of JSON notices.
type matchStream struct {
	x      *exchange
	cursor search.Cursor
	// With checkpoints, a cursor follows each batch of matches, and also shows progress without any.
	checkpoints    bool
	nextCheckpoint time.Time

	mu      sync.Mutex
	pending []byte
	sent    time.Time
	timer   *time.Timer
	stopped bool
	err     error
}

func (s *matchStream) Begin() error {
	header := s.x.w.Header()
	header.Set("Content-Type", "application/x-ndjson")
	httpheader.ForbidScript(header)
	forbidBuffering(header)
	s.x.answering = true
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(matchDelay, s.tick)
	return s.flush()
}

func appendMatch(record []byte, m search.Match) []byte {
	record, _ = jsontext.AppendQuote(append(record, `{"key":`...), m.Key) // A key is UTF-8.
	record = strconv.AppendInt(append(record, `,"offset":`...), m.Offset, 10)
	record, notUTF8 := jsontext.AppendQuote(append(record, `,"line":`...), m.Line)
	if notUTF8 != nil {
		record = append(base64.StdEncoding.AppendEncode(append(record, `,"base64":"`...), m.Line), '"')
	}
	if m.Length > int64(len(m.Line)) {
		record = strconv.AppendInt(append(record, `,"truncated":true,"length":`...), m.Length, 10)
	}
	if m.Context {
		record = append(record, `,"context":true`...)
	}
	if m.Apart {
		record = append(record, `,"apart":true`...)
	}
	return append(record, "}\n"...)
}

func (s *matchStream) Match(record []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextCheckpoint = (time.Time{}); len(record) >= matchBatchBytes { // A copy would be kept, and no limit counts it.
		if s.flush() == nil {
			_, s.err = flushing{s.x.w}.Write(record)
		}
	} else if s.pending = append(s.pending, record...); len(s.pending) >= matchBatchBytes {
		return s.flush()
	}
	return s.err
}

func (s *matchStream) Passed(cursor search.Cursor) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cursor = cursor; s.checkpoints && !cursor.IsWithinContext() && time.Now().After(s.nextCheckpoint) {
		s.pending = append(s.pending, `{"checkpoint":"`+cursor.String()+"\"}\n"...)
		s.nextCheckpoint = time.Now().Add(time.Second)
	}
	return s.err
}

func (s *matchStream) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return
	}
	if len(s.pending) == 0 && time.Since(s.sent) >= heartbeatPause {
		s.pending = append(s.pending, ' ')
	}
	if len(s.pending) == 0 || s.flush() == nil {
		s.timer.Reset(matchDelay)
	}
}

func (s *matchStream) flush() error {
	if s.err == nil {
		_, s.err = flushing{s.x.w}.Write(s.pending)
	}
	s.pending, s.sent = s.pending[:0], time.Now()
	return s.err
}

func (s *matchStream) end(last searchEndJSON) error {
	s.stop()
	record, _ := json.Marshal(last) // It has only strings and numbers.
	s.pending = append(append(s.pending, record...), '\n')
	return s.flush()
}

// stop keeps the timer from touching the answer.
func (s *matchStream) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
}
