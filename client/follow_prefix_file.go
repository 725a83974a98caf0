package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
)

const longestFollowedLine, utf16MarkBytes = 16 << 20, 2

// compressedName has the usual names of compressed files.
var compressedName = regexp.MustCompile(`(?i)\.(t?gz|gzip|t?zst|zstd)([._-]\d+)*$`)

var (
	errCompressed = errors.New("it is compressed, and is not followed")
	errUndecided  = errors.New("it has an encoding and no bytes")
	errUTF16      = errors.New("it is in UTF-16, and is not followed")
	errRewritten  = fmt.Errorf("%w other than by an append, and is followed from its start", ErrChanged)
)

// followedFile is one file of a prefixFollower.
type followedFile struct {
	prefix *prefixFollower
	// listed is how the file was last listed, and missed counts the listings since.
	listed atomic.Pointer[listedFile]
	missed int
	// stop ends a stream, to make room for another.
	stop context.CancelFunc

	// While busy is set, the fields below belong to the file's reader.
	busy atomic.Bool
	// read is the version that has been read. Its last bytes are still in partial, unless they end a line.
	read    listedFile
	partial []byte
	// start is set until it has moved read back.
	start func(File, Info) (int64, error)
	// wanted is the offset that start gave, if that lay beyond the end. No line that ends before it is sent.
	wanted int64
	// cutOff says that a stream has lost the file, and leftOut that the version cannot be followed under its name.
	cutOff, leftOut bool
	// startChecked says that the version is known to have no byte order mark of UTF-16.
	startChecked bool
}

func (f *followedFile) isBehind() bool {
	l := f.listed.Load()
	return f.start != nil || l.Size > f.read.Size || l.RewriteVersion != f.read.RewriteVersion
}

func (f *followedFile) isLeftOut() bool {
	l := f.listed.Load()
	return f.leftOut && l.RewriteVersion == f.read.RewriteVersion && l.Key == f.read.Key
}

// begin reads in the background. Stopping that only ends its requests, so that the lines which it has are still sent.
func (f *followedFile) begin(ctx context.Context, read func(context.Context, lineSender) error) {
	requests, stop := context.WithCancel(ctx)
	f.stop = stop
	f.busy.Store(true)
	f.prefix.running.Go(func() {
		defer f.busy.Store(false)
		defer stop()
		out := lineSender{ctx, f}
		switch err := read(requests, out); {
		case errors.Is(err, ErrNotFound), errors.Is(err, errUndecided):
		case errors.Is(err, errCompressed) || errors.Is(err, errUTF16) || !resumable(err):
			f.leftOut, f.start = true, nil
			out.report(err)
		case errors.Is(err, ErrUnavailable) && !f.cutOff:
			f.cutOff = true
			out.report(fmt.Errorf("%w; still trying", err))
		case errors.Is(err, errGoneUnread), errors.Is(err, ErrChanged):
			f.cutOff = true // The next listing shows what has become of the file.
		}
	})
}

// stream reads for as long as the file is only appended to.
func (f *followedFile) stream(ctx context.Context, out lineSender) error {
	follower, err := f.open(ctx, out)
	if err != nil {
		return err
	}
	defer follower.Close()
	_, err = io.Copy(out, follower)
	return err
}

// catchUp reads what is there now.
func (f *followedFile) catchUp(ctx context.Context, out lineSender) error {
	f.prefix.catchingUp <- struct{}{}
	defer func() { <-f.prefix.catchingUp }()
	follower, err := f.open(ctx, out)
	if err != nil {
		return err
	}
	defer follower.Close()
	_, err = io.Copy(out, io.LimitReader(follower, follower.Info().Size-f.read.Size))
	return err
}

// open goes on behind what has been read. It fails with ErrNotFound if the name has since gone to another file.
func (f *followedFile) open(ctx context.Context, out lineSender) (*Follower, error) {
	f.read.Key = f.listed.Load().Key
	file := f.prefix.client.File(f.prefix.bucket, f.read.Key)
	version, err := file.Stat(ctx)
	if err != nil {
		return nil, err
	} else if version.FileID != f.read.ID {
		return nil, ErrNotFound
	}
	if version.RewriteVersion != f.read.RewriteVersion {
		if out.flush(); f.read.Size > 0 && !f.leftOut {
			out.report(errRewritten)
		}
		f.read.RewriteVersion, f.read.Size, f.start, f.leftOut = version.RewriteVersion, 0, nil, false
		f.startChecked, f.wanted = false, 0
	}
	if version.ContentEncoding != "" && version.Size == 0 { // Its first bytes may drop the encoding.
		return nil, errUndecided
	}
	if version.ContentEncoding != "" || compressedName.MatchString(file.key) {
		return nil, errCompressed
	}
	if version.Size = f.read.Size; f.start != nil {
		offset, err := f.firstOffset(ctx, out, file, version)
		if err != nil {
			return nil, err
		}
		f.read.Size, f.start = offset, nil
	}
	follower, err := file.Follow(ctx, f.read.Size)
	if err != nil {
		return nil, err
	} else if !follower.Info().Extends(version) {
		return nil, errors.Join(ErrNotFound, follower.Close())
	}
	f.cutOff, f.leftOut = false, false
	return follower, nil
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

// turnsOutUTF16 takes the next bytes of a file that may be read from further on. Only a zero, which each line in UTF-16 has, makes it
// look at the file's first bytes, and only once. If those are out of reach, the new lines are still followed.
func (f *followedFile) turnsOutUTF16(ctx context.Context, data []byte) bool {
	if f.startChecked || bytes.IndexByte(data, 0) < 0 {
		return false
	}
	start := make([]byte, utf16MarkBytes)
	version := Info{FileID: f.read.ID, RewriteVersion: f.read.RewriteVersion, Size: utf16MarkBytes}
	_, err := (&Reader{ctx: ctx, file: f.prefix.client.File(f.prefix.bucket, f.listed.Load().Key), info: version}).ReadAt(start, 0)
	f.startChecked = err != nil || !isUTF16(start)
	return !f.startChecked
}

func isUTF16(text []byte) bool {
	return bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff"))
}

// conclude is for a file that is gone. A second call says nothing more.
func (f *followedFile) conclude(ctx context.Context) {
	out := lineSender{ctx, f}
	if out.flush(); !f.leftOut && (f.cutOff || f.isBehind()) {
		out.report(errGoneUnread)
	}
	read := f.read
	f.listed.Store(&read)
	f.cutOff, f.start = false, nil
}

// lineSender cuts a file's bytes into lines.
type lineSender struct {
	ctx context.Context
	*followedFile
}

func (s lineSender) Write(data []byte) (int, error) {
	if s.turnsOutUTF16(s.ctx, data) {
		return 0, errUTF16
	}
	for part := range bytes.Lines(data) {
		s.partial, s.read.Size = append(s.partial, part...), s.read.Size+int64(len(part))
		if s.read.Size == int64(len(s.partial)) && isUTF16(s.partial) {
			s.partial = nil
			return 0, errUTF16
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
	s.send(followEvent{line: Line{s.listed.Load().Key, offset, text, !whole && len(text) > longestFollowedLine}})
	s.partial = nil
}

func (s lineSender) report(err error) { s.send(followEvent{err: &FileError{s.listed.Load().Key, err}}) }

func (s lineSender) send(event followEvent) {
	if s.ctx.Err() != nil { // No line may follow one that was dropped.
		return
	}
	select {
	case s.prefix.events <- event:
	case <-s.ctx.Done():
	}
}
