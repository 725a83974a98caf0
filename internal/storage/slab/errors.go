package slab

import (
	"errors"
	"fmt"
	"syscall"
)

// The reasons for which an engine refuses.
var (
	ErrMissing = errors.New("the copy is missing or too short")
	ErrClosed  = errors.New("the copy takes no append at this offset")
	ErrDamaged = errors.New("the copy is damaged")
	ErrFull    = errors.New("the disk is full")
	ErrFailed  = errors.New("the disk is out of service")
)

// writeError marks the errors that mean a full disk.
func writeError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
