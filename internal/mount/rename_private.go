package mount

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// Only its marker makes a folder private. So a private marker moves last, and until then a guard, which is a new private marker, stands at its target.
// Wherever a rename stops, the files under both names are private.

// guard stores one if the marker is private, or else returns a state that does not exist.
func (m *Mount) guard(from, to string, conditions ...client.WriteOption) (folderState, error) {
	marker, err := m.file(from).Stat(m.ctx)
	if errors.Is(err, client.ErrNotFound) || err == nil && !isPrivate(marker) {
		return folderState{}, nil
	} else if err != nil {
		return folderState{}, err
	}
	return m.storeGuard(to, conditions...)
}

func (m *Mount) storeGuard(prefix string, conditions ...client.WriteOption) (folderState, error) {
	privateType := entry.PrivateType("")
	guard, err := m.file(prefix).Put(m.ctx, new(bytes.Buffer),
		append(conditions, client.IfSize(0), client.WithContentType(privateType), client.WithExpiry(client.Never()))...)
	guard.ContentType = privateType
	return markedBy(guard), err
}

// guardInner adds the guards of the private markers among some names, and returns the other names.
func (m *Mount) guardInner(from, to string, names []string, guards map[string]folderState) ([]string, error) {
	var mu sync.Mutex
	var looks errgroup.Group
	looks.SetLimit(renamesAtOnce)
	for _, name := range names {
		if !strings.HasSuffix(from+name, "/") {
			continue
		}
		looks.Go(func() error {
			guard, err := m.guard(from+name, to+name)
			if isTaken(err) { // EEXIST would say that nothing has moved.
				return syscall.EBUSY
			}
			mu.Lock()
			defer mu.Unlock()
			if guard.exists() {
				guards[name] = guard
			}
			return err
		})
	}
	err := looks.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return guards[name].exists() }), err
}

// moveGuarded puts the private markers in their guards' places, the innermost first. One stays if another host's file has stayed behind below it.
func (m *Mount) moveGuarded(d *folder, from, to string, guards map[string]folderState) error {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(guards))) {
		stays, err := m.hasFilesBelow(from + name)
		if err == nil && !stays {
			err = m.replaceGuard(from+name, to+name, guards[name])
			stays = isElsewhere(err) // Another host has removed or replaced one of the two.
		}
		if !stays && err != nil {
			return err
		} else if moved := d.knownBelow(name); stays && moved != nil {
			moved.remember(guards[name])
		}
	}
	return nil
}

func (m *Mount) replaceGuard(from, to string, guard folderState) error {
	if err := m.rename(from, to, client.IfDestinationID(guard.marker())); err != nil {
		return err
	}
	late, err := m.hasFilesBelow(from)
	if late {
		_, err = m.storeGuard(from)
	}
	return err
}

// hasFilesBelow does not count a folder's own marker and claim.
func (m *Mount) hasFilesBelow(prefix string) (bool, error) {
	const own = 2
	first, err := m.firstKeys(prefix, own+1)
	return slices.ContainsFunc(first, func(e client.Entry) bool { return e.Key != prefix && e.Key != prefix+claimName }), err
}

// knownBelow returns the folder that a relative prefix last had, or nil.
func (d *folder) knownBelow(prefix string) *folder {
	if prefix == "" {
		return d
	}
	name, rest, _ := strings.Cut(prefix, "/")
	if inner, _ := d.knownFolder(name); inner != nil {
		return inner.knownBelow(rest)
	}
	return nil
}
