package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

var errOtherBytes = errors.New("its bytes differ from the source's, where it may be changing: stop its writers, and run this again")

// verify reads a file back, and the source's once more. It notes a flaw that another attempt may mend.
func (c *copier) verify(ctx context.Context, a *attempt) error {
	for _, outcome := range a.outcomes {
		if errors.Is(outcome.Err, client.ErrChanged) || errors.Is(outcome.Err, client.ErrNotFound) {
			a.flaw = outcome.Err
		}
	}
	placed := slices.DeleteFunc(slices.Clone(a.outcomes), func(o restore.Outcome) bool { return !isPlaced(o) })
	if len(placed) == 0 {
		return nil
	}
	// A file is this run's if its bytes are, and those come with the first name that it gets. Those of any other have been compared.
	ours := placed[0].Result == restore.Restored
	if ours {
		a.written = append(a.written, a.file.CopyOf)
	}
	wanted := client.Wanted{Name: placed[0].Name, SkipBytes: !ours}
	var copied client.Exported
	var copySum, sourceSum []byte
	var sourceErr error
	reading := make(chan struct{})
	go func() {
		defer close(reading)
		if !wanted.SkipBytes {
			sourceSum, sourceErr = c.from.sum(ctx, a.original)
		}
	}()
	err := c.to.ExportAll(ctx, []client.Wanted{wanted}, func(file *client.Exported, content io.Reader) (err error) {
		if copied = *file; !wanted.SkipBytes {
			copySum, err = sum(copying.Bytes{Reader: content, Holes: file.Holes}, file.Size)
		}
		return err
	})
	if <-reading; err != nil {
		return err
	}
	switch {
	case copied.Refusal != nil:
		a.flaw = fmt.Errorf("its copy cannot be read: %w", copied.Refusal)
		return nil
	case errors.Is(sourceErr, client.ErrChanged), errors.Is(sourceErr, client.ErrNotFound), sourceErr == nil && !bytes.Equal(copySum, sourceSum):
		a.flaw = errOtherBytes
	case sourceErr != nil:
		a.end(restore.Failed, fmt.Errorf("it was not verified: %w", fromSource(sourceErr)))
	default:
		if a.flaw = a.compare(&copied, placed); a.flaw != nil && ours && noteOf(&copied) == "" { // Somebody has changed it since.
			a.flaw = nil
			a.end(Newer, nil)
		}
	}
	if spared := c.spare(ctx, a, &copied); a.flaw != nil && spared != "" {
		a.flaw = nil
		a.end(spared, nil)
	}
	return nil
}

func (a *attempt) compare(copied *client.Exported, placed []restore.Outcome) error {
	switch {
	case copied.Size != a.size:
		return errors.New("its copy differs in size")
	case slices.ContainsFunc(placed, func(o restore.Outcome) bool { return !slices.Contains(copied.AllNames(), o.Name) }):
		return errors.New("its copy differs in links")
	}
	return a.file.CheckCopy(&copied.Description)
}

func (s *Source) sum(ctx context.Context, file *original) ([]byte, error) {
	content, err := s.open(ctx, file)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return sum(copying.Bytes{Reader: content, Holes: file.holes}, file.size)
}

func sum(content copying.Bytes, size int64) ([]byte, error) {
	hash := sha256.New()
	err := content.HashSparsely(hash, size)
	return hash.Sum(nil), err
}
