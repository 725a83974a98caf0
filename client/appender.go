package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
)

// Appender returns a writer for which each Write is one append, durable when it returns. Another writer's append may land between
// two, so write whole lines, and put no buffer in front. The options apply to each append, so [WithIdempotencyKey] is not one for here.
//
// With [io.Copy], or a Write of more than [MaxAppendBytes], the writer chooses the appends, and ends them at newlines where it can.
// It fails with [ErrPreconditionFailed] if another writer comes into a line. So does a Write that goes on with an
// unfinished line of text, as those of an io.Copy do whose source has a WriteTo.
func (f File) Appender(ctx context.Context, options ...WriteOption) io.Writer {
	return &appender{ctx: ctx, file: f, options: options}
}

type appender struct {
	ctx     context.Context
	file    File
	options []WriteOption

	// The mutex is not held during an append, as many goroutines may write whole lines at once.
	mu sync.Mutex
	// left is the seam behind the last call, and hasLines says that some Write was text with a newline.
	left     Seam
	hasLines bool
}

// takeSeam returns the seam with which a Write of some data goes on, or with nil a ReadFrom.
// Binary records, and those without newlines, are not tied to each other.
func (a *appender) takeSeam(data []byte) *Seam {
	isControl := func(c byte) bool { return c < ' ' && !strings.ContainsRune("\a\t\n\v\f\r\x1b", rune(c)) }
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasLines = a.hasLines || bytes.LastIndexByte(data, '\n') > 0 && !slices.ContainsFunc(data, isControl) // Protobuf often begins with a newline.
	seam := a.left
	if a.left = (Seam{}); !a.hasLines && data != nil {
		return new(Seam)
	}
	return &seam
}

// leaveSeam follows a call. After a failure the next one begins anew.
func (a *appender) leaveSeam(seam *Seam, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && seam.open != nil {
		a.left = *seam
	}
}

func (a *appender) send(seam *Seam, data []byte) error {
	_, err := seam.Join(a.ctx, a.file, data, func(place ...WriteOption) (Appended, error) {
		return a.file.Append(a.ctx, data, slices.Concat(a.options, place)...)
	})
	return err
}

func (a *appender) Write(data []byte) (written int, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	seam := a.takeSeam(data)
	defer func() { a.leaveSeam(seam, err) }()
	for written < len(data) {
		piece := data[written:]
		if len(piece) > MaxAppendBytes {
			piece = piece[:MaxAppendBytes]
			if end := bytes.LastIndexByte(piece, '\n'); end >= 0 {
				piece = piece[:end+1]
			}
		}
		if err := a.send(seam, piece); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

// heldLineBytes is how much of an unfinished line ReadFrom keeps back.
const heldLineBytes = 1 << 20

// ReadFrom keeps nothing back of a source that has shown no newline, as that may have no lines at all.
func (a *appender) ReadFrom(source io.Reader) (written int64, err error) {
	seam, buffer, held := a.takeSeam(nil), make([]byte, heldLineBytes), 0
	defer func() { a.leaveSeam(seam, err) }()
	for hasLines := false; ; {
		count, readErr := source.Read(buffer[held:])
		held += count
		cut := bytes.LastIndexByte(buffer[:held], '\n') + 1
		if hasLines = hasLines || cut > 0; !hasLines || readErr != nil || cut == 0 && held == len(buffer) {
			cut = held
		}
		if cut > 0 {
			a.takeSeam(buffer[:cut]) // A Write may follow.
			if err := a.send(seam, buffer[:cut]); err != nil {
				return written, err
			}
			written, held = written+int64(cut), copy(buffer, buffer[cut:held])
		}
		if errors.Is(readErr, io.EOF) {
			return written, nil
		} else if readErr != nil {
			return written, readErr
		}
	}
}
