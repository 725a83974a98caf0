package repack

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/lease"
)

const (
	// mostAttempts bounds the looks that one copy of a file is given.
	mostAttempts = 64
	// Less than catchUpBytes of new appends is only digested, and left for the next
	// pass: copying it would hold the race open for an fsync longer.
	catchUpBytes = 1 << 20
)

// wholeCopy is a file on its way to one swap, under a digest of all of it. It is
// for files without holes; a shard refuses the swap of any other as malformed.
type wholeCopy struct {
	entry    *entry.Entry
	digester *entry.Digester
	// behind has been digested but not copied.
	behind []*entry.Extent
	slabs  []uint64
	parts  []*swap
}

// wholeFile copies a file's small pieces, catches up with the appends that came
// meanwhile, and proposes the swap. After a refusal it keeps its copy, and catches up again.
func (r *Repacker) wholeFile(ctx context.Context, shard uint32, file uint64) error {
	cover := r.session.BeginRead(shard)
	defer cover.End()
	c := &wholeCopy{digester: entry.NewDigester()}
	defer c.release()
	if found, err := r.catchUp(ctx, shard, cover, file, c); !found {
		return err
	}
	first := c.entry
	review := &catalog.Review{File: file, Round: first.Progress.Round, Marks: first.Progress.Marks, ContentVersion: first.ContentVersion}
	for len(c.behind) > 0 && large(c.behind[0]) && !c.behind[0].Chunk.Staged {
		c.behind = c.behind[1:]
	}
	review.Failed = slices.ContainsFunc(c.behind, func(x *entry.Extent) bool { return x.Chunk.Staged })
	for attempt := 0; review.Failed && attempt < mostAttempts; attempt++ {
		if len(c.parts) == 0 || len(c.behind) > 0 && Range(c.behind).Length() >= catchUpBytes {
			if err := r.copyBehind(ctx, shard, c); err != nil {
				return err
			}
		} else {
			s := c.swap(r.session.Holder())
			if err := r.propose(ctx, shard, []*swap{s}); err != nil {
				return err
			}
			if review.Failed = s.failed(); s.result.Outcome != catalog.Outcome_OUTCOME_INPUTS_CHANGED {
				break
			}
		}
		found, err := r.catchUp(ctx, shard, cover, file, c)
		if !found {
			return err
		}
		if c.entry.RewriteVersion != first.RewriteVersion {
			break // More than appends came, so the copy may be stale.
		}
	}
	_, err := r.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_Review{Review: review}})
	return err
}

// catchUp digests the extents that lie past the size last seen.
func (r *Repacker) catchUp(ctx context.Context, shard uint32, cover *lease.Read, file uint64, c *wholeCopy) (found bool, err error) {
	look := &catalog.Look{
		Target: byID(file), From: c.entry.GetSize(), To: entry.MaxSize, Reader: r.session.Holder(), Limit: catalog.MaxPage, Detail: true,
	}
	err = r.meta.Scan(ctx, shard, look, func(page *catalog.Answer) error {
		if found = page.Outcome() == catalog.Outcome_OUTCOME_DONE; found {
			c.digester.Add(page.Extents)
			c.entry, c.behind, c.slabs = page.Entry, append(c.behind, page.Extents...), append(c.slabs, entry.Slabs(page.Extents)...)
		}
		return nil
	})
	slices.Sort(c.slabs)
	c.slabs = slices.Compact(c.slabs)
	cover.Needs(slices.Clone(c.slabs))
	return found && err == nil, err
}

func (r *Repacker) copyBehind(ctx context.Context, shard uint32, c *wholeCopy) error {
	for len(c.behind) > 0 {
		count := 1
		for count < len(c.behind) && Range(c.behind[:count]).Length() < 2*chunks.MaxLength {
			count++
		}
		s := &swap{extents: c.behind[:count], remaining: c.entry.ExpiresAt() - c.entry.ModifiedAt}
		c.parts, c.behind = append(c.parts, s), c.behind[count:]
		if _, err := r.read(ctx, []*swap{s}); err != nil {
			return err
		}
		if err := r.write(ctx, shard, []*swap{s}); err != nil {
			return err
		}
		s.data = nil
	}
	return nil
}

func (c *wholeCopy) swap(writer uint64) *swap {
	e := c.entry
	s := &swap{request: &catalog.Swap{
		File: e.Id, From: c.parts[0].extents.From(), To: c.parts[len(c.parts)-1].extents.To(), Whole: true,
		Digest: c.digester.Sum(e, entry.MaxSize), Writer: writer, Until: e.Horizon, RewriteVersion: e.RewriteVersion,
	}}
	for _, part := range c.parts {
		s.written = append(s.written, part.written...)
	}
	return s
}

func (c *wholeCopy) release() {
	for _, part := range c.parts {
		for _, w := range part.written {
			w.Release()
		}
	}
}
