package files

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The shards fill the trash by themselves, as catalog/trash.go lays out. A gateway lists it, and takes files out of it.

var errNotInTrash = fmt.Errorf("%w in this bucket's trash: it was restored or purged, or its time is up", ErrNotFound)

// Trashed is a file in the trash.
type Trashed struct {
	ID        uint64
	Key       string
	Size      int64
	DeletedAt int64
	// ExpiresAt is when it goes for good. It is zero, as is the size, if the caller may know nothing of the file.
	ExpiresAt int64
}

// BrowseTrash returns a page of a bucket's trash, by key and then from the oldest deletion to the newest.
// The listing's After is empty, or the next of the page before. That is empty at the end.
func (s *Service) BrowseTrash(ctx context.Context, l Listing) (page []Trashed, next string, err error) {
	after, err := base64.RawURLEncoding.DecodeString(l.After)
	if err != nil || len(after) > 2*MaxKeyBytes || len(after) > 0 && !strings.Contains(string(after), "\x00") {
		return nil, "", fmt.Errorf(`%w: after must be the "next" of an earlier answer`, ErrInvalid)
	}
	l = Listing{Bucket: l.Bucket, Prefix: l.Prefix, Limit: l.Limit}
	if err := s.checkListing(ctx, l); err != nil {
		return nil, "", err
	}
	root := entry.TrashMark + l.Bucket + "/"
	listed, more, err := s.lister.list(ctx, l, root, root+string(after))
	for _, item := range listed {
		// A prefix with a zero byte may have matched what follows a shorter key.
		if key, deletedAt, id := entry.CutTrashName(item.Key); strings.HasPrefix(key, l.Prefix) {
			page = append(page, Trashed{ID: id, Key: key, Size: item.Size, DeletedAt: deletedAt, ExpiresAt: item.Info.ExpiresAt})
		}
	}
	if more {
		next = base64.RawURLEncoding.EncodeToString([]byte(listed[len(listed)-1].Key))
	}
	return page, next, err
}

// endedRenames reports whether some candidates behind a place were doomed files. To confirm those has ended
// their renames, which may have been answered before the listing began, and have only now filled the trash.
func endedRenames(candidates []*candidate, after string) bool {
	return slices.ContainsFunc(candidates, func(c *candidate) bool {
		if c.live || !entry.IsTrashName(c.name) || c.end <= after {
			return false
		}
		_, deletedAt, _ := entry.CutTrashName(c.name)
		return deletedAt == 0
	})
}

// statTrashed looks up a hidden name of the trash, which is bound in its file's shard.
func (f *finder) statTrashed(ctx context.Context, name string) (*catalog.Info, error) {
	_, _, file := entry.CutTrashName(name)
	return f.statBy(ctx, name, func(ctx context.Context, _ uint32, query *catalog.FileQuery) (*catalog.Answer, error) {
		return f.ask(ctx, entry.ShardOf(file), query)
	})
}

// TrashCall is a request about one file in a bucket's trash.
type TrashCall struct {
	Bucket string
	ID     uint64
	// IdempotencyKey may be empty.
	IdempotencyKey string
}

// Undelete takes a file out of the trash, and gives it a name that is free: the destination, or without one the name that it had.
func (s *Service) Undelete(ctx context.Context, call TrashCall, destination string) (*catalog.Info, error) {
	if destination != "" {
		if err := s.checkName(ctx, destination); err != nil {
			return nil, err
		}
	}
	return s.changeTrashed(ctx, call, &Request{Verb: catalog.Verb_VERB_RENAME, Destination: destination})
}

// FormerName returns the name that a file in the trash had. It is empty if that cannot be found, and Undelete then tells why.
func (s *Service) FormerName(ctx context.Context, call TrashCall) string {
	if !s.hasShardOf(call.ID) || s.meta.IsDown(entry.ShardOf(call.ID)) {
		return ""
	}
	r := s.newRoute(catalog.TrashTarget(call.Bucket, call.ID))
	for r.lost = r.target.Pointer; ; {
		answer, err := s.finder.ask(ctx, s.shardOf(r.target), &catalog.FileQuery{Target: r.target, Detail: true})
		if err == nil && answer.Outcome() == catalog.Outcome_OUTCOME_DONE {
			return answer.Entry.Link(entry.TrashGeneration).GetName()
		}
		if err != nil || s.redirect(ctx, &r, answer.Result) != nil {
			return ""
		}
	}
}

func (s *Service) hasShardOf(file uint64) bool {
	shard := entry.ShardOf(file)
	return shard > 0 && int(shard) <= s.meta.Shards()
}

// Purge deletes a file in the trash for good.
func (s *Service) Purge(ctx context.Context, call TrashCall) error {
	_, err := s.changeTrashed(ctx, call, &Request{Verb: catalog.Verb_VERB_DELETE})
	return err
}

func (s *Service) changeTrashed(ctx context.Context, call TrashCall, request *Request) (*catalog.Info, error) {
	if err := s.checkBucket(ctx, call.Bucket); err != nil {
		return nil, err
	}
	if !s.hasShardOf(call.ID) {
		return nil, errNotInTrash
	}
	target := catalog.TrashTarget(call.Bucket, call.ID)
	request.Name, request.pointer, request.IdempotencyKey = target.Name, target.Pointer, call.IdempotencyKey
	info, err := s.change(ctx, request)
	if errors.Is(err, ErrNotFound) {
		err = errNotInTrash
	}
	return info, err
}
