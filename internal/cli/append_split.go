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

// maxShareBytes bounds the lines that are joined for one file. With its headers, that append is within nginx's default limit of 1 MiB.
const maxShareBytes = 1000 << 10

// splitter appends each line of a stream to the file that its key names.
type splitter struct {
	*stream
	// prefix is empty, or begins with a bucket and a slash.
	prefix string
	// unfinished is the start of a line. It waits for the end, so that a line is stored whole or not at all.
	unfinished []byte
	// skipping is set inside a line that is too long.
	skipping bool
}

func (s *stream) splitInto(prefix string) (err error) {
	if prefix != "" {
		if prefix, err = s.check(prefix); err != nil {
			return err
		}
	}
	split := &splitter{stream: s, prefix: prefix}
	return s.run(split.take, split.finish)
}

// finish stores a last line without a newline only if the input ended there, and not by a signal.
// Otherwise it is half a line, and the next append would be joined to it.
func (s *splitter) finish() {
	if len(s.unfinished) == 0 || s.input.endedByItself() {
		s.send(s.unfinished)
	} else {
		s.losses.record(s.unfinished, failed(errHalfLine))
	}
}

func (s *splitter) take(portion []byte) {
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

// send appends to each file that the lines name, and reports on the lines in their order.
func (s *splitter) send(lines []byte) {
	var appends []client.Append
	places, taken := map[client.File]int{}, 0
	for line := range bytes.Lines(lines) {
		file, text, err := s.parse(line)
		if place, seen := places[file]; seen && len(appends[place].Data)+len(text) > maxShareBytes {
			break
		}
		if taken += len(line); err != nil {
			continue
		}
		if _, seen := places[file]; !seen {
			places[file], appends = len(appends), append(appends, client.Append{File: file})
		}
		appends[places[file]].Data = append(appends[places[file]].Data, text...)
	}
	results := s.ship(appends)
	for i, result := range results {
		if name := appends[i].File.String(); result.Err == nil {
			s.show(namedAppend{name, result.Appended})
		} else if s.concernsAll(result.Err) {
			s.stop(result.Err)
		}
	}
	s.report(lines[:taken], func(file client.File) client.Shipped { return results[places[file]] })
	if taken < len(lines) {
		s.send(lines[taken:])
	}
}

// report records the lines in runs that met the same fate.
func (s *splitter) report(lines []byte, resultOf func(client.File) client.Shipped) {
	var run client.Shipped
	from, to := 0, 0
	for line := range bytes.Lines(lines) {
		file, _, err := s.parse(line)
		result := failed(err)
		if err == nil {
			result = resultOf(file)
		}
		if !sameFate(result, run) {
			s.losses.record(lines[from:to], run)
			from, run = to, result
		}
		to += len(line)
	}
	s.losses.record(lines[from:], run)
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
