package files

import (
	"context"
	"fmt"
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Census is a page of all files, shard by shard.
type Census struct {
	Files []*catalog.Counted
	// Next is zero on the last page.
	Next uint64
}

// Census returns the files behind a place, which is zero or a page's Next.
func (s *Service) Census(ctx context.Context, after uint64) (page Census, err error) {
	permit, err := s.lister.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(MaxListed))
	if err != nil {
		return page, err
	}
	defer permit.Release()
	shard := max(entry.ShardOf(after), 1)
	if int(shard) > s.meta.Shards() {
		return page, fmt.Errorf(`%w: after must be the "next" of an earlier answer`, ErrInvalid)
	}
	for len(page.Files) <= MaxListed-catalog.MaxListPage {
		answer, err := s.meta.Ask(ctx, shard, catalog.CensusQuery(after))
		if err != nil {
			return page, err
		}
		page.Files, after = append(page.Files, answer.Counted...), answer.LastId
		if !answer.More {
			if shard++; int(shard) > s.meta.Shards() {
				return page, nil
			}
			after = entry.NewID(shard, 0)
		}
	}
	page.Next = after
	return page, nil
}

// Founding tells the cluster from all others, whose files have the same ids.
func (s *Service) Founding(ctx context.Context) (uint64, error) {
	answer, err := s.meta.Ask(ctx, 1, catalog.CensusQuery(math.MaxUint64-1))
	return answer.GetFounding(), err
}

// Wanted names a file for an export, and says how much of it the caller has.
type Wanted struct {
	// Name, if set, finds the file. Otherwise File does, under whatever names it has.
	Name                 string
	File, RewriteVersion uint64
	Size                 int64
	SkipBytes            bool
	// AllTimes asks for the times of the bytes that are not sent too. Those may be of a later version.
	AllTimes bool
	// The caller has the whole of a version of File with this rewrite version and Info.AsOf, unless that is zero.
	EarlierRewrite uint64
	EarlierAsOf    int64
}

// Exported is what a caller lacks of a file's current version, with the description of that version.
type Exported struct {
	*Reader
	Description *entry.Description
	Times       timeindex.Index
	// The caller has the bytes that were written before knownBefore.
	knownBefore int64
}

// export opens no more than the longest range.
func (s *Service) export(ctx context.Context, w Wanted, longest int64, open func(context.Context, *catalog.Target, Selection, asker) (*Reader, error)) (Exported, error) {
	shard := entry.ShardOf(w.File)
	if w.Size < 0 || w.Name == "" && (shard == 0 || int(shard) > s.meta.Shards()) {
		return Exported{}, fmt.Errorf("%w: give a name or a file's id, and no negative size", ErrInvalid)
	}
	if w.Name != "" {
		if err := s.checkName(ctx, w.Name); err != nil {
			return Exported{}, err
		}
	}
	describing := func(ctx context.Context, shard uint32, query *catalog.FileQuery) (*catalog.Answer, error) {
		query.Describe = true
		return s.finder.ask(ctx, shard, query)
	}
	if w.SkipBytes {
		w.Size = entry.MaxSize
	}
	for from := w.Size; ; from = 0 {
		target := &catalog.Target{Name: w.Name}
		if w.Name == "" {
			target.Pointer = &catalog.Pointer{File: w.File}
		}
		r, err := open(ctx, target, Range{From: from, To: min(from, entry.MaxSize-longest) + longest}, describing)
		if err != nil {
			return Exported{}, err
		}
		if from == 0 || w.SkipBytes || r.Info.File == w.File && r.Info.RewriteVersion == w.RewriteVersion && r.Info.Size >= from {
			return Exported{Reader: r, Description: r.version.first.Description, knownBefore: w.knownBefore(r.Info)}, nil
		}
		r.Close()
	}
}

// pastOfPut is nil for a link or a range, which has no dates of its own.
func (r *Request) pastOfPut() *entry.Past {
	if r.Verb != catalog.Verb_VERB_PUT && r.Verb != catalog.Verb_VERB_TRUNCATE && !r.continuesCopy() {
		return nil
	}
	return r.Past
}

// continuesCopy is true of an import that adds to a file what its original has gained.
func (r *Request) continuesCopy() bool {
	return r.Verb == catalog.Verb_VERB_OVERWRITE && r.Past.GetModifiedAt() != 0
}

// CheckImport refuses an import that an earlier version's shards would not understand. The request may be nil.
func (s *Service) CheckImport(r *Request) error {
	if r == nil || !r.Past.GetTrashAsGuest() {
		return nil
	}
	return s.needVersion("a file with trash_as_guest", protocol.PowerlessGuests)
}

func (s *Service) needVersion(what string, version uint32) error {
	if s.meta.Roster().Allows(version) {
		return nil
	}
	return fmt.Errorf(`%w: %s needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`, roster.ErrRefused, what, version)
}

// NoteBackup records how far a backup has come, in the first shard. It returns false if there was none to forget.
func (s *Service) NoteBackup(ctx context.Context, note *catalog.NoteBackup) (bool, error) {
	result, err := s.meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_NoteBackup{NoteBackup: note}})
	return result.GetOutcome() == catalog.Outcome_OUTCOME_DONE, err
}
