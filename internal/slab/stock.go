package slab

import (
	"errors"
	"io/fs"
	"slices"

	"fernhill.example/quarry/internal/disk"
)

// Info describes a copy as the directory has it.
type Info struct {
	ID      ID
	Present bool
	disk.Info
}

// Stat asks the directory about a copy.
func (e *Engine) Stat(id ID) (Info, error) {
	if err := e.inService(); err != nil {
		return Info{}, err
	}
	info, err := e.dir.Stat(id.FileName())
	if errors.Is(err, fs.ErrNotExist) {
		return Info{ID: id}, nil
	}
	return Info{ID: id, Present: err == nil, Info: info}, err
}

// List asks the directory for up to limit copies in order of id, from the
// first or, given one, from after that id.
func (e *Engine) List(after *ID, limit int) ([]Info, error) {
	if err := e.inService(); err != nil {
		return nil, err
	}
	names, err := e.dir.List()
	if err != nil {
		return nil, err
	}
	if after != nil {
		start, found := slices.BinarySearch(names, after.FileName())
		if found {
			start++
		}
		names = names[start:]
	}
	var copies []Info
	for ; len(names) > 0 && len(copies) < limit; names = names[1:] {
		id, ok := parseFileName(names[0])
		if !ok {
			continue
		}
		info, err := e.Stat(id)
		if err != nil {
			return nil, err
		}
		if info.Present {
			copies = append(copies, info)
		}
	}
	return copies, nil
}

// weigh records how much of the disk a copy takes.
func (e *Engine) weigh(id ID) error {
	info, err := e.dir.Stat(id.FileName())
	if err == nil {
		e.ledger.record(id, min(info.SizeBytes, info.AllocatedBytes))
	}
	return err
}
