package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

var (
	errNoKey    = errors.New("it has no tab after its key")
	errEmptyKey = errors.New("its key names no file")
	errHalfLine = errors.New("the run ended before the line did")
	errUTF16    = errors.New(`the input is UTF-16: pass it through "iconv -f UTF-16 -t UTF-8" first`)
	errLongLine = fmt.Errorf("it is longer than %s", formatBytes(maxPortionBytes))
)

// splitter appends each line of a stream to the file that its key names.
type splitter struct {
	*stream
	// prefix is empty, or begins with a bucket and a slash.
	prefix string
	// unfinished is the start of a line. It waits for the end, so that a line is stored whole or not at all.
	unfinished []byte
	// skipping is set inside a line that is too long.
	skipping bool
	queues   splitQueues
}

func (s *stream) splitInto(prefix string) (err error) {
	if prefix != "" {
		if prefix, err = s.check(prefix); err != nil {
			return err
		}
	}
	split := &splitter{stream: s, prefix: prefix}
	split.queues.byFile, split.queues.changed.L = map[client.File]*fileQueue{}, &s.mu
	return s.run(split.take, split.finish)
}

// finish stores a last line without a newline only if the input ended there, and not by a signal.
// Otherwise it is half a line, and the next append would be joined to it.
func (s *splitter) finish() {
	whole := len(s.unfinished) == 0 || s.input.endedByItself()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.skipping = false; whole {
		s.send(s.unfinished)
	}
	for s.queues.calls > 0 {
		s.queues.changed.Wait()
	}
	if s.report(); !whole {
		s.losses.record(s.unfinished, failed(errHalfLine))
	}
}

func (s *splitter) take(portion []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The texts are stored as they are, and pieces of UTF-16 that were cut at single bytes would be no text at all.
	if s.losses.bytes == 0 && len(s.unfinished) == 0 && input.IsUTF16(portion) {
		s.stop(errUTF16)
	}
	if errors.Is(s.stopped, errUTF16) {
		s.losses.record(portion, failed(errUTF16))
		return
	}
	if s.skipping {
		rest := lineLength(portion)
		s.skip(portion[:rest])
		portion = portion[rest:]
	}
	portion = append(s.unfinished, portion...)
	cut := bytes.LastIndexByte(portion, '\n') + 1
	s.send(portion[:cut])
	if s.unfinished = portion[cut:]; len(s.unfinished) > maxPortionBytes {
		s.skip(s.unfinished)
		s.unfinished = nil
	}
}

func lineLength(text []byte) int {
	if end := bytes.IndexByte(text, '\n'); end >= 0 {
		return end + 1
	}
	return len(text)
}

// firstLines returns as many lines as fit into mostBytes, and at least one.
func firstLines(text []byte, mostBytes int) []byte {
	if len(text) <= mostBytes {
		return text
	}
	return text[:max(bytes.LastIndexByte(text[:mostBytes], '\n')+1, lineLength(text))]
}

func (s *splitter) skip(piece []byte) {
	s.losses.record(piece, failed(errLongLine))
	s.skipping = !bytes.HasSuffix(piece, []byte("\n"))
}

func failed(err error) client.Shipped {
	return client.Shipped{AppendResult: client.AppendResult{Err: err}}
}

func sameFate(a, b client.Shipped) bool {
	return a.Repeated == b.Repeated && errors.Is(a.Err, b.Err) && errors.Is(a.Err, client.ErrUnknownOutcome) == errors.Is(b.Err, client.ErrUnknownOutcome)
}

func (s *splitter) parse(line []byte) (file client.File, text []byte, err error) {
	key, text, found := bytes.Cut(line, []byte("\t"))
	if !found {
		return file, nil, errNoKey
	} else if len(line) > maxPortionBytes {
		return file, nil, errLongLine
	}
	name := s.prefix + input.Name(string(key))
	if !strings.Contains(name, "/") {
		name = client.DefaultBucket + "/" + name
	}
	if file, err = fileAt(s.client, name); err != nil {
		return file, nil, errEmptyKey
	}
	return file, text, nil
}

// concernsAll reports whether a failure lies with more than the line's key.
func (s *splitter) concernsAll(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return !refused || client.Temporary(err) || refusal.Code == client.ErrUnauthorized
}

type namedAppend struct {
	Name string `json:"name"`
	client.Appended
}
