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

// checkSettings is the gate of protocol.Trash, as all else about a trash follows from its setting, and likewise of
// quotas. It returns the change of settings that may be sent.
func (s *Service) checkSettings(ctx context.Context, change *entry.BucketSettings) (*entry.BucketSettings, error) {
	switch {
	case change == nil || change.TrashSeconds == nil && change.QuotaBytes == nil:
		return change, nil
	case time.Duration(change.GetTrashSeconds())*time.Second > entry.MaxTTL:
		return nil, fmt.Errorf("%w: a trash keeps files for at most a hundred years", files.ErrInvalid)
	case change.GetQuotaBytes() < 0:
		return nil, fmt.Errorf("%w: a quota is a number of bytes, or 0 for none", files.ErrInvalid)
	}
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	if err != nil {
		return nil, err
	}
	const version = max(protocol.Trash, protocol.Quotas)
	switch allowed, off := current.Allows(version), change.GetTrashSeconds() == 0 && change.GetQuotaBytes() == 0; {
	case !allowed && off: // So they are already.
		change = change.CloneVT()
		change.TrashSeconds, change.QuotaBytes = nil, nil
	case !allowed:
		return nil, fmt.Errorf(`%w: a trash or a quota needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
			roster.ErrRefused, version)
	case !off && !current.Allows(protocol.Safeguards): // From then on, a shard adopts the version before any other command.
		err = s.awaitShards(ctx, version)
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

// Usage returns what a bucket had a few seconds ago at most, or nil if that is not known.
func (s *Service) Usage(ctx context.Context, bucket string) (*catalog.Usage, error) {
	return s.meta.Usage(ctx, bucket)
}
