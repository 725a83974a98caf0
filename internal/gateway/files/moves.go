package files

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// These keep a tool that moves a growing file from deleting more than it has copied. See moves.go and served.go in catalog.

func readerOf(key *keyring.Key) uint64 { return xxhash.Sum64String(key.Namespace()) | 1 }

func mayDelete(key *keyring.Key, name string) bool {
	return key == nil || key.Allow(keyring.Write, name) == nil
}

// NoteEarlierRead must succeed before the request's key is served an earlier version of a name's file.
// A key that cannot delete the name needs no note, and so its reads cost no commit.
func (s *Service) NoteEarlierRead(ctx context.Context, name string) error {
	key := keyring.From(ctx)
	if !mayDelete(key, name) {
		return nil
	}
	return s.noteRead(ctx, &catalog.NoteRead{Name: name, Reader: readerOf(key)})
}

// NotePresentRead undoes NoteEarlierRead. It comes before the key is served the end of the version that a reader has found under the name.
func (s *Service) NotePresentRead(ctx context.Context, name string, r *Reader) {
	for _, earlier := range r.version.earlierReads {
		if earlier.Served == nil && earlier.Reader == readerOf(keyring.From(ctx)) {
			_ = s.noteRead(ctx, &catalog.NoteRead{Name: name, Reader: earlier.Reader, Ends: earlier.Serial}) // Without it, a deletion is only refused.
		}
	}
}

// NoteServed comes before the request's key is served a reader's bytes, and keeps the note fresh until the reader is closed.
// A file that has never grown is served without waiting for that: to be lost, its first append would have to overtake the note.
func (s *Service) NoteServed(ctx context.Context, name string, r *Reader) error {
	key, info := keyring.From(ctx), r.Info
	if !mayDelete(key, name) || !s.meta.Roster().Allows(protocol.NotedDownloads) {
		return nil
	}
	served := &catalog.Served{File: info.File, RewriteVersion: info.RewriteVersion, Size: info.Size}
	hasGrown := info.ContentVersion > info.RewriteVersion
	if hasGrown {
		served.Ranges = []*catalog.ServedRange{{From: r.Range.From, To: r.Range.To}}
		served.Growing = s.meta.ClusterTime().Add(-catalog.ServedLife).UnixNano() < info.ModifiedAt
	}
	note := &catalog.NoteRead{Name: name, Reader: readerOf(key), Served: served}
	const renewalPause = catalog.ServedLife / 4
	stop := s.rt.AfterFunc(renewalPause, func() {
		for more := true; more; more = task.Sleep(r.ctx, s.rt, renewalPause) {
			_ = s.noteRead(r.ctx, note) // The next try comes in time.
		}
	})
	r.stopRenewals.Store(&stop)
	if i := catalog.FindServed(r.version.earlierReads, note.Reader); i >= 0 {
		known := r.version.earlierReads[i]
		if known.Served.With(served).EqualVT(known.Served) && s.rt.Now().Add(2*renewalPause).UnixNano() < known.Until {
			return nil
		}
	} else if !hasGrown && s.noteMeanwhile(ctx, note) {
		return nil
	}
	return s.noteRead(ctx, note)
}

// noteMeanwhile reports false if the key has too many changes under way.
func (s *Service) noteMeanwhile(ctx context.Context, note *catalog.NoteRead) bool {
	shard := entry.ShardOfName(note.Name, s.meta.Shards())
	permit, ok := s.committer.changes[shard].TryAcquire(flowKeyOf(ctx), 1)
	if ok {
		s.rt.Go(func() {
			defer permit.Release()
			_, _ = s.meta.Do(context.Background(), shard, &catalog.Command{Kind: &catalog.Command_NoteRead{NoteRead: note}}) // It keeps trying for some seconds.
		})
	}
	return ok
}

func (s *Service) noteRead(ctx context.Context, note *catalog.NoteRead) error {
	_, err := s.doInShard(ctx, entry.ShardOfName(note.Name, s.meta.Shards()), &catalog.Command{Kind: &catalog.Command_NoteRead{NoteRead: note}})
	return err
}
