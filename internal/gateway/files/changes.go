package files

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Cursor has a place in each shard's feed of changes.
type Cursor []uint64

// Changes is a page of the feeds.
type Changes struct {
	Files []*catalog.Counted
	Gone  []uint64
	Names []string
	// Next takes the place of the first cursor for the following page. It is nil on the last.
	Next Cursor
	// Stale is set if some feed no longer reaches back to the cursor.
	Stale bool
	// Restarted comes with it if some shard has begun a timeline since.
	Restarted bool
}

// ChangesCursor returns a cursor that lies behind all that was committed before the call, and before all that begins after it.
func (s *Service) ChangesCursor(ctx context.Context) (cursor Cursor, _ error) {
	results, err := s.meta.DoEverywhere(ctx, catalog.FeedCursorCommand())
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		cursor = append(cursor, result.FeedCursor)
	}
	return cursor, nil
}

// ChangedFiles returns the files that have changed between two cursors, as they are now.
func (s *Service) ChangedFiles(ctx context.Context, from, to Cursor) (Changes, error) {
	if len(to) != s.meta.Shards() {
		return Changes{}, errOtherCursor
	}
	return s.readChanges(ctx, from, func(i int) *catalog.Changes { return &catalog.Changes{To: to[i]} })
}

// Takeovers returns the names that have passed from one file to another since a cursor.
func (s *Service) Takeovers(ctx context.Context, from Cursor) (Changes, error) {
	return s.readChanges(ctx, from, func(int) *catalog.Changes { return &catalog.Changes{Takeovers: true} })
}

var errOtherCursor = fmt.Errorf("%w: a cursor must be one that this cluster has given", ErrInvalid)

// explainStale goes by the floors: a timeline's lies above all earlier places, and below all its own.
func (s *Service) explainStale(ctx context.Context, from Cursor) (Changes, error) {
	for i, place := range from {
		answer, err := s.meta.Ask(ctx, uint32(i+1), catalog.SummaryQuery())
		if err != nil {
			return Changes{}, err
		} else if place != done && place <= answer.Summary.Floor {
			return Changes{Stale: true, Restarted: true}, nil
		}
	}
	return Changes{Stale: true}, nil
}

// done is a place that no feed has. It stands for a shard that has been read to the end.
const done = 0

func (s *Service) readChanges(ctx context.Context, from Cursor, queryFor func(i int) *catalog.Changes) (page Changes, _ error) {
	if len(from) != s.meta.Shards() {
		return page, errOtherCursor
	}
	permit, err := s.lister.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(MaxListed))
	if err != nil {
		return page, err
	}
	defer permit.Release()
	next := slices.Clone(from)
	for i := range next {
		for query := queryFor(i); next[i] != done; {
			if len(page.Files)+len(page.Gone)+len(page.Names) > MaxListed-catalog.MaxListPage {
				page.Next = next
				return page, nil
			}
			query.From = next[i]
			answer, err := s.meta.Ask(ctx, uint32(i+1), query.CloneVT().Query())
			if err != nil {
				return Changes{}, err
			} else if answer.StaleCursor {
				return s.explainStale(ctx, from)
			}
			page.Files, page.Gone = append(page.Files, answer.Counted...), append(page.Gone, answer.Deleted...)
			for _, listed := range answer.Listed {
				page.Names = append(page.Names, listed.Name)
			}
			if next[i] = done; answer.More {
				next[i] = answer.LastId + 1
			}
		}
	}
	return page, nil
}
