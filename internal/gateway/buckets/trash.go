package buckets

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

var errTrashNeedsUpgrade = fmt.Errorf(`%w: a trash needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
	roster.ErrRefused, protocol.Trash)

// gateTrash is the gate of protocol.Trash, as all else that is new in that version follows from this setting.
// It returns the change of settings that may be sent.
func (s *Service) gateTrash(ctx context.Context, change *entry.BucketSettings) (*entry.BucketSettings, error) {
	if change == nil || change.TrashSeconds == nil {
		return change, nil
	}
	if time.Duration(*change.TrashSeconds)*time.Second > entry.MaxTTL {
		return nil, fmt.Errorf("%w: a trash keeps files for at most a hundred years", files.ErrInvalid)
	}
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	if err != nil {
		return nil, err
	}
	switch allowed, off := current.Allows(protocol.Trash), *change.TrashSeconds == 0; {
	case !allowed && off: // So it is already.
		change = change.CloneVT()
		change.TrashSeconds = nil
	case !allowed:
		return nil, errTrashNeedsUpgrade
	case !off:
		err = s.awaitShards(ctx, protocol.Trash)
	}
	return change, err
}

// awaitShards returns once every shard has followed the roster to a version, which takes about a second.
func (s *Service) awaitShards(ctx context.Context, version uint32) error {
	deadline := s.rt.Elapsed() + backlogWait
	return s.meta.EachShard(func(shard uint32) error {
		for {
			answer, err := s.meta.Ask(ctx, shard, catalog.SummaryQuery())
			if err != nil || answer.Summary.Allows(version) {
				return err
			}
			if s.rt.Elapsed() > deadline || !task.Sleep(ctx, s.rt, backlogPause) {
				return fmt.Errorf("%w: shard %d has yet to adopt version %d", meta.ErrUnavailable, shard, version)
			}
		}
	})
}

// checkTrashEmpty keeps a bucket from taking its trash along, or leaving it to the next of its name.
func (s *Service) checkTrashEmpty(ctx context.Context, bucket string) error {
	trashed, _, err := s.files.BrowseTrash(ctx, files.Listing{Bucket: bucket, Limit: 1})
	if len(trashed) > 0 {
		return fmt.Errorf(`%w: it has files in its trash, which "quarry trash purge -r %s/" deletes`, ErrNotEmpty, bucket)
	}
	return err
}
