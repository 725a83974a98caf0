package migrate

import (
	"context"
	"errors"
	"io"
	"strconv"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/timeindex"
)

var errHasHoles = errors.New("the holes are known")

// findHoles takes them from the head of an export, so that a sparse file costs only its bytes. A file that has changed gets none, and fails when it is read.
func (s *Source) findHoles(ctx context.Context, file *original) error {
	if !s.exports() || file.err != nil || !mayHaveHoles(file) {
		return nil
	}
	err := s.client.ExportAll(ctx, []client.Wanted{{Name: file.listed[0]}}, func(now *client.Exported, _ io.Reader) error {
		if now.Refusal != nil || strconv.FormatUint(now.FileID, 10) != file.id || strconv.FormatUint(now.RewriteVersion, 10) != file.version {
			return errHasHoles
		}
		for _, hole := range now.Holes {
			if hole.Length = min(hole.Length, file.size-hole.Offset); hole.Length > 0 {
				file.holes = append(file.holes, hole)
			}
		}
		return errHasHoles // So the bytes are not read.
	})
	if errors.Is(err, errHasHoles) {
		return nil
	}
	return err
}

// mayHaveHoles spares most files a request: an export leaves out only long holes, and the times show where nobody has written.
func mayHaveHoles(file *original) bool {
	const shortestHole = 1 << 20
	for run := range timeindex.Index(file.times).Runs() {
		if run.Hole && run.Length >= shortestHole {
			return true
		}
	}
	return len(file.times) == 0 && file.size >= shortestHole
}

// openAroundHoles reads one part after another.
func (s *Source) openAroundHoles(ctx context.Context, file *original) io.ReadCloser {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		for part := range client.Between(file.holes, 0, file.size) {
			content, err := s.openRange(ctx, file, part)
			if err == nil {
				_, err = io.CopyN(writer, content, part.Length)
				_ = content.Close() // It was only read.
			}
			if err != nil {
				writer.CloseWithError(err)
				return
			}
		}
		writer.CloseWithError(nil)
	}()
	return reader
}
