package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// namesAtOnce is how many names the search for lost ones looks up at a time.
	namesAtOnce = 128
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
	bound, errs := make([]bool, len(links)), make([]error, len(links))
	task.Each(s.rt, len(links), namesAtOnce, func(i int) { bound[i], errs[i] = s.isBound(ctx, links[i]) })
	for i, link := range links {
		if err := cmp.Or(errs[i], ctx.Err()); err != nil {
			return err
		}
		if bound[i] {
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

// isBound reports whether a link's name leads to it. A name is locked from before its link is made until it is bound.
// So a link that is not bound, and that its file lists both before and after this call, is certainly lost.
func (s *Service) isBound(ctx context.Context, link *catalog.Target) (bool, error) {
	for r := s.newRoute(&catalog.Target{Name: link.Name}); ; {
		answer, err := s.meta.Ask(ctx, s.shardOf(r.target), (&catalog.FileQuery{Target: r.target}).Query())
		if err != nil || answer.Outcome() != catalog.Outcome_OUTCOME_BLOCKED {
			return link.Pointer.EqualVT(answer.GetResult().GetPointer()), err
		}
		if err := s.redirect(ctx, &r, answer.Result); err != nil {
			return false, err
		}
	}
}

// linkStandIn returns ErrNotFound unless the file still lists the link.
func (s *Service) linkStandIn(ctx context.Context, link *catalog.Target) error {
	if err := s.checkBucket(ctx, bucketOf(link.Name)); err != nil {
		return err
	}
	request := &Request{Verb: catalog.Verb_VERB_LINK, Name: link.Name, Destination: standInName(link)}
	w := write{request: request, route: s.newRoute(link), key: s.hashKey(request), term: s.meta.NewTerm(ctx, "")}
	w.route.lost = link.Pointer
	_, err := s.committer.commit(ctx, &w)
	return w.explain(err)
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
