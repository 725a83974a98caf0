package keyring

import (
	"fmt"

	"fernhill.example/quarry/internal/metadata/roster"
)

// Right is what a key may do in its buckets.
type Right roster.Right

const (
	// Read is to get, follow and list.
	Read = Right(roster.Right_RIGHT_READ)
	// Append is to add bytes to a file, which may create it. It is not to read,
	// nor to decide anything else about the file, such as when it expires.
	Append = Right(roster.Right_RIGHT_APPEND)
	// Create is to store a whole file under a name that is free. It is not to read, change, replace or delete one.
	Create = Right(roster.Right_RIGHT_CREATE)
	// Write is everything that can be done with a file.
	Write = Right(roster.Right_RIGHT_WRITE)
	// Admin is to write, and to create and configure the bucket itself.
	Admin = Right(roster.Right_RIGHT_ADMIN)
)

var rightNames = map[Right]string{Read: "read", Append: "append", Create: "create", Write: "write", Admin: "admin"}

// ParseRight is the reverse of String.
func ParseRight(name string) (Right, error) {
	for right, known := range rightNames {
		if name == known {
			return right, nil
		}
	}
	return 0, fmt.Errorf("%w: a right is read, append, create, write or admin, not %.80q", ErrInvalid, name)
}

func (r Right) known() bool { return r >= Read && r <= Admin || r == Create }

func (r Right) String() string {
	if !r.known() {
		return "none"
	}
	return rightNames[r]
}

// includes is false for the zero Right, so a route that forgets to name one lets nobody in.
func (r Right) includes(needed Right) bool {
	return r.known() && needed.known() && (r == needed || r == Admin || r == Write && needed != Admin)
}
