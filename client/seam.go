package client

import (
	"errors"
	"fmt"
)

// Seam keeps another writer from coming into a line that takes several appends. Its zero value is ready.
type Seam struct {
	// open is the append that has stored the start of a line, if the last one did.
	open *Appended
}

// Join has send append the next data of a stream, with the options that it gives. The rest of a line goes directly behind
// its start, or into an empty file, as after a rotation. Otherwise it is refused with [ErrPreconditionFailed].
func (s *Seam) Join(data []byte, send func(...WriteOption) (Appended, error)) (appended Appended, err error) {
	if s.open == nil {
		appended, err = send()
	} else if appended, err = send(IfFileID(s.open.FileID), IfSize(s.open.Size)); errors.Is(err, ErrPreconditionFailed) {
		if appended, err = send(IfSize(0)); errors.Is(err, ErrPreconditionFailed) {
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
