package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
)

// Appender returns a writer for which each Write is one append, durable when it returns. Another writer's append may land between
// two, so write whole lines, and put no buffer in front. The options apply to each append, so [WithIdempotencyKey] is not one for here.
//
// With [io.Copy], or a Write of more than [MaxAppendBytes], the writer chooses the appends. It ends them at newlines where it can,
// and fails with [ErrPreconditionFailed] if another writer comes into a line.
func (f File) Appender(ctx context.Context, options ...WriteOption) io.Writer {
	return appender{ctx, f, options}
}

type appender struct {
	ctx     context.Context
	file    File
	options []WriteOption
}

func (a appender) send(seam *Seam, data []byte) error {
	_, err := seam.Join(a.ctx, a.file, data, func(place ...WriteOption) (Appended, error) {
		return a.file.Append(a.ctx, data, slices.Concat(a.options, place)...)
	})
	return err
}

func (a appender) Write(data []byte) (written int, err error) {
	for seam := new(Seam); written < len(data); {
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
func (a appender) ReadFrom(source io.Reader) (written int64, err error) {
	seam, buffer, held := new(Seam), make([]byte, heldLineBytes), 0
	for hasLines := false; ; {
		count, readErr := source.Read(buffer[held:])
		held += count
		cut := bytes.LastIndexByte(buffer[:held], '\n') + 1
		if hasLines = hasLines || cut > 0; !hasLines || readErr != nil || cut == 0 && held == len(buffer) {
			cut = held
		}
		if cut > 0 {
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
