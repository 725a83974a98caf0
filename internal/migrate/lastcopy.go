package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

// checkDisplaced is for a file that is about to be replaced. If that is the copy of another file of the source's, as after
// a rotation, it may go only if the source can send that file again. Copying that first would not do: two files may have swapped names.
func (c *copier) checkDisplaced(ctx context.Context, by *original, found *client.Exported) (err error) {
	id := restore.FileNotedIn(noteOf(found))
	if !c.isCopy(found) || id == 0 || id == idOf(by.id) {
		return nil
	}
	c.checks <- struct{}{}
	defer func() { <-c.checks }()
	if c.from.MayHideFiles(c.Options) { // Then a file that no listing has may not have gone.
		if name, err := c.from.whereabouts.nameOf(ctx, c.from, id); name == "" {
			return fmt.Errorf("the copy here stays, as its file may have another name by now: %s", cmp.Or(err, ErrWriters).Error())
		}
	}
	for range copying.Attempts {
		if err = c.from.readThrough(ctx, id); err == nil {
			return nil
		}
	}
	// The cause is not wrapped, as it says nothing of the file that wants the name.
	return fmt.Errorf("the copy here stays, as its file has another name in the source, and cannot be read there (%s): rename the copy, and run this again", err.Error())
}

// readThrough succeeds if a file can be read whole, or has gone.
func (s *Source) readThrough(ctx context.Context, id uint64) error {
	if s.exports() {
		return s.client.ExportAll(ctx, []client.Wanted{{Content: client.Content{FileID: id}}}, func(file *client.Exported, _ io.Reader) error {
			if file.Refusal != nil && !errors.Is(file.Refusal, client.ErrNotFound) {
				return file.Refusal
			}
			return nil // ExportAll reads what is left.
		})
	}
	name, err := s.whereabouts.nameOf(ctx, s, id)
	if name == "" {
		return err
	}
	content, err := copying.FileOf(s.client, name).Open(ctx)
	if err != nil {
		return err
	}
	defer content.Close()
	if idOf(content.Info().FileID) != id {
		return client.ErrChanged
	}
	_, err = io.Copy(io.Discard, content)
	return err
}

// whereabouts keeps the result of a search for all files, so that a rotation of many costs only one.
type whereabouts struct {
	mu    sync.Mutex
	names map[uint64][]string
}

// nameOf returns nothing for a file that has gone. It searches again if the file has left the name that is known.
func (w *whereabouts) nameOf(ctx context.Context, s *Source, id uint64) (_ string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if names := w.names[id]; names != nil {
		if there, err := s.idAt(ctx, names[0]); err != nil {
			return "", err
		} else if idOf(there) != id {
			w.names = nil
		}
	}
	if w.names == nil {
		w.names, err = s.search(ctx, func(uint64) bool { return true })
	}
	if names := w.names[id]; names != nil {
		return names[0], nil
	}
	return "", err
}
