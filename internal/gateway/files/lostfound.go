package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// The search for lost names looks up so many in one call, and has so many calls under way.
	namesInALookup, lookupsAtOnce = 64, 16
	// maxListedNames bounds its report.
	maxListedNames = 1000
)

// LostName is a name that a recovery has taken from a file.
type LostName struct {
	Name string `json:"name"`
	// LinkedAs is the name that the file has got instead. It is empty if the recovery has taken the bucket too.
	LinkedAs string `json:"linked_as,omitempty"`
}

// LostAndFound is the report of LinkLostNames.
type LostAndFound struct {
	Linked        int64 `json:"linked"`
	WithoutBucket int64 `json:"without_bucket"`
	// Names has the first of either kind.
	Names []LostName `json:"names"`
}

func (r *LostAndFound) add(lost LostName) {
	if lost.LinkedAs != "" {
		r.Linked++
	} else {
		r.WithoutBucket++
	}
	if len(r.Names) < maxListedNames {
		r.Names = append(r.Names, lost)
	}
}

// LinkLostNames links each file that has lost a name as BUCKET/lost+found/NUMBER/KEY (see catalog/lostnames.go).
// The name itself is not given back, as it may have been written and deleted since. This is safe at any time, and can be repeated.
func (s *Service) LinkLostNames(ctx context.Context) (*LostAndFound, error) {
	report := &LostAndFound{Names: []LostName{}}
	for shard := uint32(1); int(shard) <= s.meta.Shards(); shard++ {
		for page := (&catalog.Answer{More: true}); page.More; {
			var err error
			query := &catalog.Query{Kind: &catalog.Query_RemoteLinks{RemoteLinks: &catalog.Page{After: page.LastId}}}
			if page, err = s.meta.Ask(ctx, shard, query); err != nil {
				return nil, err
			}
			if err := s.linkLostAmong(ctx, page.RemoteLinks, report); err != nil {
				return nil, err
			}
		}
	}
	return report, nil
}

func (s *Service) linkLostAmong(ctx context.Context, links []*catalog.Target, report *LostAndFound) error {
	bound, err := s.findBound(ctx, links)
	if err != nil {
		return err
	}
	for _, link := range links {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if bound[link] {
			continue
		}
		// The search may take hours, and the link must not count as being that old.
		switch err := s.linkStandIn(context.Background(), link); {
		case err == nil:
			report.add(LostName{Name: link.Name, LinkedAs: standInName(link)})
		case errors.Is(err, ErrNoSuchBucket):
			report.add(LostName{Name: link.Name})
		case !errors.Is(err, ErrNotFound): // Otherwise the link has ended since it was listed, or its file has expired.
			return fmt.Errorf("linking %q: %w", standInName(link), err)
		}
	}
	return nil
}

// findBound says for each link whether its name leads to it. A name is locked from before its link is made until it is bound.
// So a link that is not bound, and that its file lists both before and after this call, is certainly lost.
func (s *Service) findBound(ctx context.Context, links []*catalog.Target) (map[*catalog.Target]bool, error) {
	byShard := make([][]*catalog.Target, s.meta.Shards()+1)
	for _, link := range links {
		shard := entry.ShardOfName(link.Name, s.meta.Shards())
		byShard[shard] = append(byShard[shard], link)
	}
	var calls [][]*catalog.Target
	for _, ofShard := range byShard {
		calls = slices.AppendSeq(calls, slices.Chunk(ofShard, namesInALookup))
	}
	answers, errs := make([][]*catalog.Answer, len(calls)), make([]error, len(calls))
	task.Each(s.rt, len(calls), lookupsAtOnce, func(i int) { answers[i], errs[i] = s.askBindings(ctx, calls[i]) })
	bound := map[*catalog.Target]bool{}
	for i, call := range calls {
		for j, answer := range answers[i] {
			bound[call[j]] = call[j].Pointer.EqualVT(answer.GetResult().GetPointer())
		}
	}
	return bound, cmp.Or(errs...)
}

// askBindings looks up the names of some links in their one shard, and waits for those that are locked.
func (s *Service) askBindings(ctx context.Context, links []*catalog.Target) ([]*catalog.Answer, error) {
	shard, queries := entry.ShardOfName(links[0].Name, s.meta.Shards()), make([]*catalog.Query, len(links))
	for i, link := range links {
		queries[i] = (&catalog.FileQuery{Target: &catalog.Target{Name: link.Name}}).Query()
	}
	answers, err := s.meta.AskAll(ctx, shard, queries)
	for i, link := range links {
		for r := s.newRoute(&catalog.Target{Name: link.Name}); err == nil && answers[i].Outcome() == catalog.Outcome_OUTCOME_BLOCKED; {
			if err = s.redirect(ctx, &r, answers[i].Result); err == nil {
				answers[i], err = s.meta.Ask(ctx, shard, queries[i])
			}
		}
	}
	return answers, err
}

// linkStandIn returns ErrNotFound unless the file still lists the link.
func (s *Service) linkStandIn(ctx context.Context, link *catalog.Target) error {
	if err := s.checkBucket(ctx, bucketOf(link.Name)); err != nil {
		return err
	}
	request := &Request{Verb: catalog.Verb_VERB_LINK, Name: link.Name, Destination: standInName(link)}
	w := write{router: s.router, request: request, route: s.newRoute(link), key: s.hashKey(request), term: s.meta.NewTerm(ctx, "")}
	w.route.lost = link.Pointer
	_, err := s.committer.commit(ctx, &w)
	return err
}

// standInName leaves out a key that would be too long.
func standInName(link *catalog.Target) string {
	bucket, key, _ := strings.Cut(link.Name, "/")
	standIn := fmt.Sprint("lost+found/", link.Pointer.Generation)
	if len(standIn)+1+len(key) <= MaxKeyBytes {
		standIn += "/" + key
	}
	return bucket + "/" + standIn
}
