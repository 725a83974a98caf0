package mount

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
)

const (
	renamesAtOnce = 32
	// renamePasses bounds how often a folder is listed while other hosts keep adding to it.
	renamePasses = 10
	// claimName follows a folder's prefix in the key of its claim. With two slashes in a row, that is no path.
	claimName = "/renaming"
	// claimTime is how long the claim of a mount that has died holds up the others.
	claimTime = 30 * time.Second
)

func isClaim(key string) bool { return strings.HasSuffix(key, "/"+claimName) }

// renameFolder moves each file by itself, and over none. Refusing would make mv copy and delete, and so lose the appends that come meanwhile.
func (m *Mount) renameFolder(from, to string) syscall.Errno {
	if len(from+claimName) > maxKeyBytes || len(to) > maxKeyBytes {
		return syscall.ENAMETOOLONG
	}
	claimed, release, err := m.claim(from + claimName)
	if err != nil {
		return m.errno(err)
	}
	defer release()
	if errno := m.checkEmpty(to); errno != 0 {
		return errno
	}
	for pass := range renamePasses {
		var names []string
		for entry, err := range m.client.List(m.ctx, m.options.Bucket, from) {
			switch {
			case err != nil:
				return m.errno(err)
			case isClaim(entry.Key):
			case len(entry.Key)-len(from)+len(to) > maxKeyBytes:
				return syscall.ENAMETOOLONG
			default:
				names = append(names, strings.TrimPrefix(entry.Key, from))
			}
		}
		if len(names) == 0 && pass == 0 {
			return syscall.ENOENT
		} else if len(names) == 0 {
			return 0
		}
		if pass == 0 {
			if names, err = m.moveMarker(from, to, names); err != nil {
				return m.errno(err)
			}
		}
		if err := m.moveAll(claimed, from, to, names); err != nil {
			return m.errno(err)
		}
	}
	return syscall.EBUSY
}

// moveMarker returns the other names. The marker replaces the empty target's. If it has gone, so has the folder.
func (m *Mount) moveMarker(from, to string, names []string) ([]string, error) {
	if names[0] == "" {
		names = names[1:]
	} else if err := m.createMarker(from); err != nil && !isTaken(err) {
		return nil, err
	}
	if err := m.noteDeparture(from); err != nil {
		return nil, err
	}
	return names, m.rename(from, to)
}

func (m *Mount) moveAll(claimed context.Context, from, to string, names []string) error {
	moves, goingOn := errgroup.WithContext(claimed)
	moves.SetLimit(renamesAtOnce)
	for _, name := range names {
		moves.Go(func() error {
			if err := context.Cause(goingOn); err != nil {
				return err
			}
			err := m.rename(from+name, to+name, client.IfAbsent())
			if isTaken(err) && strings.HasSuffix(from+name, "/") {
				err = m.mergeMarkers(from+name, to+name)
			}
			if errors.Is(err, client.ErrNotFound) { // It was deleted meanwhile.
				return nil
			}
			return err
		})
	}
	return moves.Wait()
}

// mergeMarkers is for a folder that has a marker under both names, because another host has changed a name in it during its move.
// A marker that has content counts as a file, and stays.
func (m *Mount) mergeMarkers(from, to string) error {
	if _, err := m.file(to).SetMtime(m.ctx, time.Now()); err != nil {
		return err
	}
	return m.file(from).Delete(m.ctx, client.IfSize(0))
}

// claim waits until no other host is renaming a folder, or each would get some of its files. claimed ends if the claim is lost.
func (m *Mount) claim(key string) (claimed context.Context, release func(), err error) {
	const pollInterval = 100 * time.Millisecond
	life := client.WithExpiry(client.AfterCreation(claimTime))
	held, err := m.create(key, life)
	for isTaken(err) {
		time.Sleep(pollInterval)
		held, err = m.create(key, life)
	}
	if err != nil {
		return nil, nil, err
	}
	claimed, end := context.WithCancelCause(m.ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for {
			select {
			case <-claimed.Done():
				return
			case <-time.After(claimTime / 3):
			}
			renewed, err := m.file(key).Put(m.ctx, new(bytes.Buffer), life, client.IfFileID(held.FileID))
			if isElsewhere(err) { // It has expired during an outage.
				renewed, err = m.create(key, life)
			}
			if err != nil {
				end(err)
				return
			}
			held = renewed
		}
	})
	return claimed, func() {
		end(nil)
		renewals.Wait()
		_ = m.file(key).Delete(m.ctx, client.IfFileID(held.FileID)) // Otherwise it expires.
	}, nil
}
