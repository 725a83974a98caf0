package backup

import (
	"context"
	"errors"

	"fernhill.example/quarry/client"
)

// A backup adds to what it has of a file, as a file id and a rewrite version name bytes that only grow. That is so within
// one history. But if all nodes go back to a copy of their folders, the same file grows again, by other bytes.
// No cluster can tell that from a restart of all its nodes. So after either, the backup adds to no file that it has.

var errRestarted = errors.New("the cluster has restarted during the round")

// hasRestarted reports whether some shard has begun a timeline since the cursor of the state's content.
func (r *round) hasRestarted(ctx context.Context) (bool, error) {
	since := r.chain.state.since
	if since == "" {
		return false, nil
	}
	page, err := r.Client.Changes(ctx, since, since)
	return page.Restarted, err
}

// checkHistory comes between the start of an export and the first use of what the backup has already.
func (r *round) checkHistory(ctx context.Context) error {
	restarted, err := r.hasRestarted(ctx)
	if restarted {
		return errRestarted
	}
	return err
}

// enterHistory follows a new cursor. After a restart it drops each file of which the backup has anything but the present content.
func (r *round) enterHistory(ctx context.Context, cursor string) error {
	restarted, err := r.hasRestarted(ctx)
	if restarted {
		err = r.dropChanged(ctx)
	}
	if err == nil {
		r.chain.state.since = cursor
	}
	return err
}

func (r *round) dropChanged(ctx context.Context) error {
	s := r.chain.state
	s.Cursor = ""
	for page, more := (client.CensusPage{}), true; more; more = page.Next != "" {
		var err error
		if page, err = r.Client.Census(ctx, page.Next); err != nil {
			return err
		}
		for _, now := range page.Files {
			if f := s.file(now.FileID); f == nil || f.draft == nil && f.size == f.Size && f.hasContentOf(now) {
				continue
			} else if err := r.chain.add(ctx, line{File: now.FileID, Gone: true}); err != nil {
				return err
			}
		}
	}
	return s.space.Err()
}
