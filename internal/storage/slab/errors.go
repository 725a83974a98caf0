package slab

import (
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/disk"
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
	if disk.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// fileError marks the errors that mean that one copy's file cannot be used.
func fileError(err error) error {
	if err = writeError(err); err == nil || errors.Is(err, ErrFull) || disk.IsShortage(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
