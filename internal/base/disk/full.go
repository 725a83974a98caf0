package disk

import (
	"errors"
	"syscall"
)

// IsFull reports whether an error says that a disk, or its user's quota there, has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
