package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Seam keeps another writer from coming into a line that takes several appends. Its zero value is ready.
type Seam struct {
	// open is the append that has stored the start of a line, if the last one did.
	open *Appended
}

// Join has send append the next data of a stream to f, with the options that it gives. The rest of a line goes directly behind
// its start, or into an empty file if nothing has followed that start, as after a rotation. Otherwise it is refused with [ErrPreconditionFailed].
func (s *Seam) Join(ctx context.Context, f File, data []byte, send func(...WriteOption) (Appended, error)) (appended Appended, err error) {
	if s.open == nil {
		appended, err = send()
	} else if appended, err = send(IfFileID(s.open.FileID), IfSize(s.open.Size)); errors.Is(err, ErrPreconditionFailed) {
		if followed, lookErr := s.isFollowed(ctx, f); lookErr != nil {
			return Appended{}, errors.Join(err, lookErr)
		} else if !followed {
			appended, err = send(IfSize(0))
		}
		if errors.Is(err, ErrPreconditionFailed) {
			err = fmt.Errorf("another writer has come into the middle of a line: %w", err)
		}
	}
	if err == nil && len(data) > 0 {
		if s.open = nil; data[len(data)-1] != '\n' {
			s.open = &appended
		}
	}
	return appended, err
}

// isFollowed reports whether the file that has the line's start has grown since, under whatever name.
func (s *Seam) isFollowed(ctx context.Context, f File) (bool, error) {
	page, err := decode[Page](ctx, f.client, f.client.File(f.bucket, "").request(http.MethodGet, "list&file="+s.open.FileID+"&prefix="+escape(f.key)))
	if errors.Is(err, ErrForbidden) { // A key that only appends cannot tell. Its line still goes only into an empty file.
		return false, nil
	}
	return len(page.Files) > 0 && page.Files[0].Size > s.open.Size, err
}
