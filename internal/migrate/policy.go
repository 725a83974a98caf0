package migrate

import (
	"context"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

// noteOn returns the CopyOf of a version's copies, which names the cluster and those very bytes.
func (s *Source) noteOn(file *original) string {
	return restore.NoteOn(s.id, idOf(file.id), file.version, file.size, file.Modified.UnixNano())
}

// noteOf returns the note of a copy that nobody has changed, or nothing.
func noteOf(found *client.Exported) string {
	if _, version := entry.SplitNote(found.CopyOf); version == entry.ChangedCopy || version == entry.RelabelledCopy {
		return ""
	}
	return found.CopyOf
}

// isCopy reports whether a file is a copy of one of the source's, which nobody has changed since.
func (c *copier) isCopy(found *client.Exported) bool {
	return strings.HasPrefix(noteOf(found), c.from.id+"/")
}

// spare keeps a run that comes after the writers have moved from undoing their work. It returns nothing if the file may be replaced.
// Times alone cannot tell such work, as the source may have renamed an old file over a young one.
func (c *copier) spare(ctx context.Context, a *attempt, found *client.Exported) restore.Result {
	later := found.Modified.After(a.Modified) || found.Named.After(a.Modified) && found.Named.After(a.Named)
	switch {
	case found.CopyOf == c.from.id+"/"+entry.RelabelledCopy, !c.isCopy(found) && (later || a.isRelabelledIn(found) && !c.isAsImported(ctx, a.original, found)):
		return Newer
	case c.Overwrite, slices.Contains(a.written, noteOf(found)), c.isCopy(found) && slices.ContainsFunc(found.AllNames(), c.account.hasWritten):
		return ""
	}
	return restore.Taken
}

// isRelabelledIn reports whether a file began as a copy of this one, and differs in what a request can change without moving its times.
func (o *original) isRelabelledIn(found *client.Exported) bool {
	sameVersion := found.Modified.Equal(o.Modified)
	if !sameVersion && !found.Created.Equal(o.Created) {
		return false
	}
	ours, theirs := o.Lifetime, found.Lifetime
	ownExpiry := !theirs.Ruled && (!theirs.At.Equal(ours.At) || theirs.TTL != ours.TTL || theirs.Slides != ours.Slides || ours.Ruled)
	return ownExpiry || !maps.Equal(found.Tags, o.Tags) || found.TierSet.After(o.TierSet) || sameVersion && !maps.Equal(found.Headers, o.Headers)
}

// isAsImported reports whether a copy without a note has had no request but those that made its names, so that it is the source that has changed.
// One that would outlive the source's file never counts, as a restore may have brought back a client's expiry.
func (c *copier) isAsImported(ctx context.Context, o *original, found *client.Exported) bool {
	names := found.AllNames()
	if len(names) == 0 || found.CopyOf != "" || !outlasts(o.Lifetime, found.Lifetime) {
		return false
	}
	info, err := copying.Pin(ctx, copying.FileOf(c.to, names[0]), found.Content)
	return err == nil && info.Version == int64(len(names))
}

// outlasts is false if that depends on the file's times.
func outlasts(a, b client.Lifetime) bool {
	switch {
	case a.TTL != 0:
		return b.TTL != 0 && a.TTL >= max(b.TTL, b.LeastLife) && (a.Slides || !b.Slides)
	case !a.At.IsZero():
		return !b.At.IsZero() && !a.At.Before(b.At)
	}
	return true
}

func (c *copier) makeBuckets(ctx context.Context) (err error) {
	existing := restore.Keep
	if c.Overwrite {
		existing = restore.Overwrite
	}
	if c.buckets, err = restore.MakeBuckets(ctx, c.to, c.from.documents, func(string) restore.Existing { return existing }); err != nil {
		return err
	}
	for _, bucket := range c.buckets.Sorted() {
		if !isPlaced(bucket) {
			c.report.Outcome(bucket)
		}
	}
	return nil
}
