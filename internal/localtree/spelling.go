package localtree

import (
	"errors"
	"os"
	"path"
	"slices"
	"sync"
)

// ErrOtherSpelling is the error of a key whose path leads to the file of another.
var ErrOtherSpelling = errors.New("this disk takes it for another name, such as one in another case: rename one of them")

// Spellings tells which names folders really have, as a disk that ignores case finds a file under others too.
// It lists a folder when it is first asked about that, and again for a name that may be new. It is safe for concurrent use.
type Spellings struct {
	root   *os.Root
	mu     sync.Mutex
	listed map[string][]string
}

// NewSpellings lists nothing yet.
func NewSpellings(root *os.Root) *Spellings {
	return &Spellings{root: root, listed: map[string][]string{}}
}

// Check takes a path that leads to a file, and fails with [ErrOtherSpelling] unless each of its parts is spelt as on the disk.
func (s *Spellings) Check(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; name != "."; name = path.Dir(name) {
		if _, found := slices.BinarySearch(s.listed[path.Dir(name)], path.Base(name)); !found {
			delete(s.listed, path.Dir(name))
		}
		names, err := s.list(path.Dir(name))
		if err != nil {
			return err
		} else if _, found := slices.BinarySearch(names, path.Base(name)); !found {
			return ErrOtherSpelling
		}
	}
	return nil
}

func (s *Spellings) list(name string) ([]string, error) {
	if names, known := s.listed[name]; known {
		return names, nil
	}
	folder, err := s.root.Open(name)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	names, err := folder.Readdirnames(-1)
	if slices.Sort(names); err == nil {
		s.listed[name] = names
	}
	return names, err
}
