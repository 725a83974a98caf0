// Package store is where a backup lies: a folder, or a prefix in an S3 service.
package store

import (
	"context"
	"io"
)

// Whole is the length that reads an object to its end.
const Whole = -1

// IndexFolder is one that every backup has.
const IndexFolder = "index"

// Measured is a store that tells how large its objects are.
type Measured interface {
	Store
	// Sizes is List with each object's bytes.
	Sizes(ctx context.Context, folder string) (map[string]int64, error)
}

// Store holds objects, whose names are FOLDER/NAME or NAME. Whoever lists or reads after a
// Put or a Delete has returned must see its effect. It is safe for concurrent use.
type Store interface {
	// Prepare makes room for a new backup, with objects in these folders. Nothing else creates what is
	// missing, or a disk that is no longer mounted would be taken for an empty one.
	Prepare(ctx context.Context, folders ...string) error
	// Put stores an object durably, and whole or not at all.
	Put(ctx context.Context, name string, content []byte) error
	// PutFrom is Put for content that need not fit into memory.
	PutFrom(ctx context.Context, name string, content *io.SectionReader) error
	// Get returns a range of an object, or as much of that as there is. If there is no object, the error is [io/fs.ErrNotExist].
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns the names in a folder, without the folder's, in any order.
	List(ctx context.Context, folder string) ([]string, error)
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, name string) error
	// String says where the store is, and has no secret.
	String() string
}
