package files

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Mark has a place in each shard's feed of changes.
type Mark []uint64

// Changes is a page of the feeds.
type Changes struct {
	Files []*catalog.Counted
	Gone  []uint64
	Names []string
	// Next takes the place of the first mark for the following page. It is nil on the last.
	Next Mark
	// Stale is set, and nothing else, if some feed no longer reaches back to the mark.
	Stale bool
}

// MarkChanges returns a mark that lies behind all that was committed before the call, and before all that begins after it.
func (s *Service) MarkChanges(ctx context.Context) (mark Mark, _ error) {
	results, err := s.meta.DoEverywhere(ctx, catalog.MarkFeedCommand())
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		mark = append(mark, result.FeedMark)
	}
	return mark, nil
}

// ChangedFiles returns the files that have changed between two marks, as they are now.
func (s *Service) ChangedFiles(ctx context.Context, from, to Mark) (Changes, error) {
	if len(to) != s.meta.Shards() {
		return Changes{}, errOtherMark
	}
	return s.readChanges(ctx, from, func(i int) *catalog.Changes { return &catalog.Changes{To: to[i]} })
}

// Takeovers returns the names that have passed from one file to another since a mark.
func (s *Service) Takeovers(ctx context.Context, from Mark) (Changes, error) {
	return s.readChanges(ctx, from, func(int) *catalog.Changes { return &catalog.Changes{Takeovers: true} })
}

var errOtherMark = fmt.Errorf("%w: a mark must be one that this cluster has given", ErrInvalid)

func (s *Service) readChanges(ctx context.Context, from Mark, queryFor func(i int) *catalog.Changes) (page Changes, _ error) {
	if len(from) != s.meta.Shards() {
		return page, errOtherMark
	}
	permit, err := s.lister.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(MaxListed))
	if err != nil {
		return page, err
	}
	defer permit.Release()
	const done = 0 // No feed has this place.
	next := slices.Clone(from)
	for i := range next {
		for query := queryFor(i); next[i] != done; {
			if len(page.Files)+len(page.Gone)+len(page.Names) > MaxListed-catalog.MaxListPage {
				page.Next = next
				return page, nil
			}
			query.From = next[i]
			answer, err := s.meta.Ask(ctx, uint32(i+1), query.CloneVT().Query())
			if err != nil || answer.StaleMark {
				return Changes{Stale: err == nil}, err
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
