package slab

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	copySuffix = ".slab"
	// draftSuffix marks a copy that is still being assembled.
	draftSuffix = ".draft"
)

// ID names one copy of a slab.
type ID struct {
	Slab uint64
	Copy uint32
}

// FileName is the name of the copy's file. Names sort as their ids do.
func (id ID) FileName() string { return fmt.Sprintf("%016x-%08x%s", id.Slab, id.Copy, copySuffix) }

// parseFileName reports whether name is that of a copy, and of which.
func parseFileName(name string) (ID, bool) {
	slabText, copyText, _ := strings.Cut(strings.TrimSuffix(name, copySuffix), "-")
	slabID, slabErr := strconv.ParseUint(slabText, 16, 64)
	copyID, copyErr := strconv.ParseUint(copyText, 16, 32)
	id := ID{Slab: slabID, Copy: uint32(copyID)}
	return id, slabErr == nil && copyErr == nil && id.FileName() == name
}
