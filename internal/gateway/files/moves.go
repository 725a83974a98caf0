package files

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// These keep a tool that moves a growing file from deleting more than it has copied. See catalog/moves.go.

func readerOf(key *keyring.Key) uint64 { return xxhash.Sum64String(key.Namespace()) | 1 }

// NoteEarlierRead must succeed before the request's key is served an earlier version of a name's file.
// A key that cannot delete the name needs no note, and so its reads cost no commit.
func (s *Service) NoteEarlierRead(ctx context.Context, name string) error {
	key := keyring.From(ctx)
	if mayDelete := key == nil || key.Allow(keyring.Write, name) == nil; !mayDelete {
		return nil
	}
	return s.noteRead(ctx, &catalog.NoteRead{Name: name, Reader: readerOf(key)})
}

// NotePresentRead undoes NoteEarlierRead. It comes before the key is served the end of the version that a reader has found under the name.
func (s *Service) NotePresentRead(ctx context.Context, name string, r *Reader) {
	for _, earlier := range r.version.earlierReads {
		if earlier.Reader == readerOf(keyring.From(ctx)) {
			_ = s.noteRead(ctx, &catalog.NoteRead{Name: name, Reader: earlier.Reader, Ends: earlier.Serial}) // Without it, a deletion is only refused.
		}
	}
}

func (s *Service) noteRead(ctx context.Context, note *catalog.NoteRead) error {
	_, err := s.doInShard(ctx, entry.ShardOfName(note.Name, s.meta.Shards()), &catalog.Command{Kind: &catalog.Command_NoteRead{NoteRead: note}})
	return err
}
