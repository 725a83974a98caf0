package sidefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/disk"
)

// NamePrefix begins the name of each side file.
const NamePrefix = "side-"

// Folder is one replica's side files, in a directory that it shares with others. It is for one goroutine at a time.
type Folder struct {
	dir    disk.Dir
	group  uint32
	random func() uint64
	// named are those of the last list, and created those that have been made since.
	named, created []*File
}

// listed is how the store names a file.
type listed struct {
	Kind  string `json:"kind"`
	ID    uint64 `json:"id"`
	Bytes int64  `json:"bytes"`
	Note  []byte `json:"note,omitempty"`
}

// Open opens the files of a list that Save has returned, which may be empty. Whoever reads them notices if they are another's.
func Open(dir disk.Dir, group uint32, random func() uint64, list []byte) (*Folder, error) {
	f := &Folder{dir: dir, group: group, random: random}
	var all []listed
	if len(list) > 0 && json.Unmarshal(list, &all) != nil {
		return nil, fmt.Errorf("the list of side files cannot be read: %w", ErrDamaged)
	}
	for _, l := range all {
		file := f.newFile(l.Kind, l.ID)
		file.bytes, file.Note = l.Bytes, l.Note
		info, err := dir.Stat(file.name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = file.Damaged("is missing")
		case err == nil && info.SizeBytes < l.Bytes:
			err = file.Damaged("is too short")
		case err == nil:
			file.file, err = dir.Open(file.name)
		}
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.named = append(f.named, file)
	}
	return f, nil
}

func (f *Folder) newFile(kind string, id uint64) *File {
	return &File{kind: kind, id: id, name: fmt.Sprintf("%s%d-%s-%016x", NamePrefix, f.group, kind, id)}
}

// Files returns those of one kind in the last list.
func (f *Folder) Files(kind string) []*File {
	return slices.DeleteFunc(slices.Clone(f.named), func(file *File) bool { return file.kind != kind })
}

// Create is for a Save. The kind becomes part of the file's name.
func (f *Folder) Create(kind string) (file *File, err error) {
	file = f.newFile(kind, f.random())
	if file.file, err = f.dir.Create(file.name); err != nil {
		return nil, err
	}
	f.created = append(f.created, file)
	return file, nil
}

// Save carries out the saves of all parts, and makes their files durable. It returns the list for the store, which is
// nil if there are no files, and the files to remove once that is durable too. After an error it must not be called again.
func (f *Folder) Save(saves ...Save) (list []byte, obsolete []*File, err error) {
	var needed []*File
	for _, save := range saves {
		files, err := save(f)
		if err != nil {
			return nil, nil, err
		}
		needed = append(needed, files...)
	}
	all := make([]listed, len(needed))
	for i, file := range needed {
		if err = file.sync(); err == nil && file.finished {
			err = file.close()
		}
		if err != nil {
			return nil, nil, err
		}
		all[i] = listed{file.kind, file.id, file.bytes, file.Note}
	}
	if len(f.created) > 0 {
		err = f.dir.Sync()
	}
	if len(all) > 0 && err == nil {
		list, err = json.Marshal(all)
	}
	if err != nil {
		return nil, nil, err
	}
	obsolete = slices.DeleteFunc(f.Abandon(), func(file *File) bool { return slices.Contains(needed, file) })
	f.named = needed
	return list, obsolete, nil
}

// Abandon empties the folder, and returns the files that it had.
func (f *Folder) Abandon() []*File {
	all := slices.Concat(f.named, f.created)
	f.named, f.created = nil, nil
	return all
}

// Close closes the folder's files.
func (f *Folder) Close() error { return Close(f.Abandon()) }

// Close closes files, and leaves them on the disk.
func Close(files []*File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.close())
	}
	return err
}

// Shrink frees most of a large file that Remove is about to get, as disk.Shorten does. Remove frees what a failure leaves.
func (f *File) Shrink(elapsed func() time.Duration, rest func(took time.Duration)) {
	if f.file != nil {
		_ = disk.Shorten(f.file, f.bytes, disk.FreeStepBytes, elapsed, rest)
	}
}

// Remove closes and deletes files that the durable store does not name. If a crash brings them back, Sweep finds them.
func Remove(dir disk.Dir, files []*File) error {
	err := Close(files)
	for _, file := range files {
		err = errors.Join(err, dir.Remove(file.name))
	}
	return err
}

// Sweep deletes the side files of a directory that belong to none of the folders.
func Sweep(dir disk.Dir, folders ...*Folder) error {
	named := map[string]bool{}
	for _, folder := range folders {
		for _, file := range folder.named {
			named[file.name] = true
		}
	}
	names, err := dir.List()
	for _, name := range names {
		if strings.HasPrefix(name, NamePrefix) && !named[name] {
			err = errors.Join(err, dir.Remove(name))
		}
	}
	return err
}
