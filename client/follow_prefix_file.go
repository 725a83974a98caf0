package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
)

const longestFollowedLine, markBytes = 16 << 20, 10

// compressedName has the usual names of compressed files.
var compressedName = regexp.MustCompile(`(?i)\.(t?gz|gzip|t?zst|zstd|t?bz2|t?xz|lz4|lzma|zip|sz|snappy|parquet)([._-]\d+)*$`)

// compressedStart has the magic numbers of compressed files, in hexadecimal.
var compressedStart = regexp.MustCompile(`^(1f8b08|28b52ffd|5.2a4d18|fd377a585a00|04224d18|02214c18|ff060000(734e61507059|53327354774f)|82534e4150505900|504b0304|377abcaf271c|` +
	`4c5a495001|894c5a4f00|1f9d90|5041523115|5d0000|526172211a07|789c|78da|425a68..314159265359)`)

var (
	errCompressed = errors.New("it is compressed, and is not followed")
	errUndecided  = errors.New("it has an encoding and no bytes")
	errOutOfSight = fmt.Errorf("%w: the file has no name left that the key may read", ErrNotFound)
	errUTF16      = errors.New("it is in UTF-16, and is not followed")
	errRewritten  = fmt.Errorf("%w other than by an append, and is followed from its start", ErrChanged)
)

// followedFile is one file of a prefixFollower.
type followedFile struct {
	prefix *prefixFollower
	// listed is the last word of the feed or of a listing on the file.
	listed atomic.Pointer[listedFile]

	// These belong to the task that watches the prefix. seenIn is the count of listings at the last word on the file.
	seenIn int
	// stop is set while the file has a stream. mayStream says that it has changed since it last had one.
	stop      context.CancelFunc
	mayStream bool
	// isNew is set until a file that has come since the start has had a reader.
	isNew bool

	// While busy is set, the fields below belong to the file's reader.
	busy atomic.Bool
	// read is the version that has been read. Its last bytes are still in partial, unless they end a line.
	read    listedFile
	partial []byte
	// file is the name under which it is being read.
	file File
	// start is set until it has moved read back.
	start func(File, Info) (int64, error)
	// wanted is the offset that start gave, if that lay beyond the end. No line that ends before it is sent.
	wanted int64
	// concluded is the word of the file's end that has been dealt with.
	concluded *listedFile
	// cutOff says that a stream has lost the file, and leftOut that the version cannot be followed under its name.
	cutOff, leftOut bool
	// startChecked says that the version is known to begin as text does.
	startChecked bool
}

func (f *followedFile) isBehind(l *listedFile) bool {
	return f.start != nil && f.prefix.start != nil || l.RewriteVersion > f.read.RewriteVersion || l.RewriteVersion == f.read.RewriteVersion && l.Size > f.read.Size
}

func (f *followedFile) isLeftOut(l *listedFile) bool {
	return f.leftOut && l.RewriteVersion <= f.read.RewriteVersion && l.Key == f.read.Key
}

// needsReading must not be called beside the file's reader.
func (f *followedFile) needsReading() bool {
	l := f.listed.Load()
	if l.Gone {
		return l != f.concluded
	}
	return !f.isLeftOut(l) && f.isBehind(l)
}

// run is for whoever has set busy. Ending only its requests lets it send the lines that it has.
func (f *followedFile) run(ctx, requests context.Context, read func(context.Context, lineSender) error) {
	defer f.busy.Store(false)
	out := lineSender{ctx, f}
	switch err := read(requests, out); {
	case errors.Is(err, ErrNotFound), errors.Is(err, errUndecided): // The feed says what has become of the file.
	case leavesOut(err):
		f.leftOut, f.start = true, nil
		out.report(err)
	case errors.Is(err, ErrUnavailable) && !f.cutOff:
		f.cutOff = true
		out.report(fmt.Errorf("%w; still trying", err))
	case errors.Is(err, errGoneUnread), errors.Is(err, ErrChanged):
		f.cutOff = true
	}
}

func leavesOut(err error) bool {
	return errors.Is(err, errCompressed) || errors.Is(err, errUTF16) || !resumable(err)
}

// stream reads for as long as the file is only appended to.
func (f *followedFile) stream(ctx context.Context, out lineSender) error {
	version, err := f.prepare(ctx, out)
	if err != nil {
		return err
	}
	follower, err := f.file.Follow(ctx, f.read.Size)
	if err != nil {
		return err
	}
	defer follower.Close()
	return f.copy(out, follower, follower.Info(), version)
}

// catchUp reads what is there now. Of a file that is gone from the prefix, that is the last.
func (f *followedFile) catchUp(ctx context.Context, out lineSender) error {
	l := f.listed.Load()
	if !l.Gone {
		return f.readRest(ctx, out)
	}
	if !f.isLeftOut(l) && !compressedName.MatchString(l.Key) && (l.missing || f.isBehind(l)) {
		switch err := f.readRest(ctx, out); {
		case errors.Is(err, errOutOfSight):
			if out.flush(); f.isBehind(l) || l.missing && f.cutOff {
				out.report(errGoneUnread)
			}
		case err != nil && !errors.Is(err, errUndecided):
			return err
		}
	}
	out.flush()
	f.concluded, f.cutOff = l, false
	return nil
}

func (f *followedFile) readRest(ctx context.Context, out lineSender) error {
	version, err := f.prepare(ctx, out)
	if err != nil || version.Size <= f.read.Size {
		return err
	}
	reader, err := f.file.OpenAt(ctx, f.read.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	return f.copy(out, reader, reader.Info(), version)
}

// copy fails with ErrChanged if the name has gone to another file, or another version, than was expected.
func (f *followedFile) copy(out lineSender, from io.Reader, opened, expected Info) error {
	if !opened.Extends(expected) {
		return ErrChanged
	}
	f.cutOff = false
	_, err := io.Copy(out, struct{ io.Reader }{from})
	return err
}

// find describes the file under the name that it has now, which need not have the prefix.
func (f *followedFile) find(ctx context.Context) (Info, error) {
	p := f.prefix
	f.read.Key = f.listed.Load().Key
	f.file = p.client.File(p.bucket, f.read.Key)
	version, err := f.file.Stat(ctx)
	if err == nil && version.FileID == f.read.ID || err != nil && !errors.Is(err, ErrNotFound) {
		return version, err
	}
	key, err := p.keyOf(ctx, f.read.ID)
	if err != nil {
		return version, err
	}
	f.file = p.client.File(p.bucket, key)
	if version, err = f.file.Stat(ctx); err == nil && version.FileID != f.read.ID {
		err = ErrChanged
	}
	return version, err
}

// prepare finds the file's present version, and the place in it to go on from.
func (f *followedFile) prepare(ctx context.Context, out lineSender) (Info, error) {
	version, err := f.find(ctx)
	if err != nil {
		return version, err
	}
	if version.RewriteVersion != f.read.RewriteVersion {
		if out.flush(); !f.leftOut { // Even an empty file may have had lines in between.
			out.report(errRewritten)
		}
		f.read.RewriteVersion, f.read.Size, f.start = version.RewriteVersion, 0, nil
		f.startChecked, f.wanted = false, 0
	}
	if version.ContentEncoding != "" && version.Size == 0 { // Its first bytes may drop the encoding.
		return version, errUndecided
	}
	if version.ContentEncoding != "" || compressedName.MatchString(f.file.key) {
		return version, errCompressed
	}
	if f.leftOut = false; f.start != nil {
		first := version
		first.Size = f.read.Size
		offset, err := f.firstOffset(ctx, out, f.file, first)
		if err != nil {
			return version, err
		}
		f.read.Size, f.start = offset, nil
	}
	return version, nil
}

// firstOffset finds the start of the first line to yield. If lost bytes are in the way, it says so, and leaves out the old lines.
func (f *followedFile) firstOffset(ctx context.Context, out lineSender, file File, version Info) (int64, error) {
	offset, err := f.start(file, version)
	if err == nil {
		if offset > version.Size {
			f.wanted = offset
		}
		offset, err = file.startOfLine(ctx, version, min(offset, version.Size))
	}
	if !errors.Is(err, ErrDataLost) {
		return offset, err
	}
	out.report(fmt.Errorf("%w; it is followed from its end", err))
	if offset, err = file.startOfLine(ctx, version, version.Size); errors.Is(err, ErrDataLost) {
		return version.Size, nil
	}
	return offset, err
}

// checkStart takes the next bytes of a file that may be read from further on. Only a zero, which UTF-16 and compressed bytes are full of,
// makes it look at the file's first bytes, and only once. If those are out of reach, the new lines are still followed.
func (f *followedFile) checkStart(ctx context.Context, data []byte) error {
	if f.startChecked || bytes.IndexByte(data, 0) < 0 {
		return nil
	}
	start := make([]byte, min(markBytes, f.read.Size+int64(len(data))))
	version := Info{FileID: f.read.ID, RewriteVersion: f.read.RewriteVersion, Size: int64(len(start))}
	_, err := (&Reader{ctx: ctx, file: f.file, info: version}).ReadAt(start, 0)
	if f.startChecked = err != nil || checkText(start) == nil; f.startChecked {
		return nil
	}
	return checkText(start)
}

// checkText says why a file with that start has no lines to follow.
func checkText(start []byte) error {
	switch {
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		return errUTF16
	case compressedStart.MatchString(hex.EncodeToString(start[:min(len(start), markBytes)])):
		return errCompressed
	}
	return nil
}

// lineSender cuts a file's bytes into lines.
type lineSender struct {
	ctx context.Context
	*followedFile
}

func (s lineSender) Write(data []byte) (int, error) {
	if err := s.checkStart(s.ctx, data); err != nil {
		s.partial = nil
		return 0, err
	}
	for part := range bytes.Lines(data) {
		s.partial, s.read.Size = append(s.partial, part...), s.read.Size+int64(len(part))
		if s.read.Size == int64(len(s.partial)) {
			if err := checkText(s.partial); err != nil {
				s.partial, s.read.Size = nil, 0 // Under its next name it is judged again.
				return 0, err
			}
		}
		if part[len(part)-1] == '\n' || len(s.partial) > longestFollowedLine {
			s.flush()
		}
	}
	return len(data), s.ctx.Err()
}

func (s lineSender) flush() {
	if len(s.partial) == 0 || s.read.Size < s.wanted || s.read.Size == s.wanted && bytes.HasSuffix(s.partial, []byte("\n")) {
		s.partial = nil
		return
	}
	text, whole := strings.CutSuffix(string(s.partial), "\n")
	if whole {
		text = strings.TrimSuffix(text, "\r")
	}
	offset := s.read.Size - int64(len(s.partial))
	if rest, marked := strings.CutPrefix(text, "\ufeff"); marked && offset == 0 {
		offset, text = int64(len(text)-len(rest)), rest
	}
	s.send(followEvent{line: Line{Key: s.listed.Load().Key, Offset: offset, Text: text, Truncated: !whole && len(text) > longestFollowedLine}})
	s.partial = nil
}

func (s lineSender) report(err error) { s.send(followEvent{err: &FileError{s.listed.Load().Key, err}}) }

func (s lineSender) send(event followEvent) {
	s.prefix.send(s.ctx, event)
}
