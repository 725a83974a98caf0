package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// rewriteVersion is what readers are told. A recovery may have taken appends from any older file, and
// other bytes then take their place. The file's later versions all lie above that floor (raiseVersion).
func (c *core) rewriteVersion(e *entry.Entry) uint64 {
	return max(e.RewriteVersion, c.recoveredVersion(e))
}

func (c *core) recoveredVersion(e *entry.Entry) uint64 {
	if floor := c.summary.RecoveredFloor; e.Id <= entry.NewID(c.Shard, floor) {
		return floor
	}
	return 0
}

func (c *core) describe(e *entry.Entry) *Info { return c.describeAs(e, nil) }

// fillInfo is describeAs into the caller's memory.
func (c *core) fillInfo(info *Info, e *entry.Entry, link *entry.Link) *Info {
	*info = Info{
		NamedAt: link.GetNamedAt(), Guest: link.GetGuest(),
		File: e.Id, Version: e.Version, ContentVersion: e.ContentVersion, RewriteVersion: c.rewriteVersion(e),
		Size: e.Size, ModifiedAt: e.ModifiedAt, LastNamedAt: e.LastNamedAt, Extents: e.Extents, Tag: e.Attributes.GetTag(), Tier: e.Tier, SizedEtag: e.SizedEtag,
		RetainedUntil: e.RetainedUntil(),
	}
	if e.IsFreeMarker(c.summary.ClusterVersion) { // An earlier version may have given it a retention.
		info.RetainedUntil = 0
	}
	if expiry := e.ExpiresAt(); expiry != entry.Never {
		info.ExpiresAt = expiry
	}
	return info
}

// describeAs describes a file under one of its names.
func (c *core) describeAs(e *entry.Entry, link *entry.Link) *Info {
	if e == nil {
		return nil
	}
	info := c.fillInfo(&Info{}, e, link)
	info.ModifiedDoubt = c.datingDoubt(e.ModifiedDoubt)
	return info
}

// Confined returns what a key may know that has a right to the name's bucket only. Of a guest link that is
// when it was made, and nothing of its file: a size follows a log's growth, and an MD5 lets the key test guesses.
func (i *Info) Confined() *Info {
	if !i.GetGuest() {
		return i
	}
	return &Info{ContentVersion: uint64(i.NamedAt), ModifiedAt: i.NamedAt, NamedAt: i.NamedAt, Guest: true}
}

// ChangedAt is the time that clients see: that of the file's last write, link or rename. A new name counts because it may have
// led to newer content before. It counts under all names, unless it was given before entries had LastNamedAt.
func (i *Info) ChangedAt() int64 { return max(i.ModifiedAt, i.LastNamedAt, i.NamedAt) }

// ETag names the content of this version.
func (i *Info) ETag() string {
	if i.Tag != "" {
		return `"` + i.Tag + `"`
	}
	if i.SizedEtag {
		return entry.SizedETag(i.File, i.ContentVersion, i.Size)
	}
	return entry.ETag(i.File, i.ContentVersion)
}

// AppendETag is ETag, and allocates nothing for the version that an append has made.
func (i *Info) AppendETag(to []byte) []byte {
	if i.Tag == "" && i.SizedEtag {
		return entry.AppendSizedETag(to, i.File, i.ContentVersion, i.Size)
	}
	return append(to, i.ETag()...)
}

// Met reports whether a file meets the conditions; it is nil if there is none. A
// missing file has size zero.
func (c *Conditions) Met(info *Info) bool {
	if c == nil {
		return true
	}
	names := func(tags []string) bool {
		return info != nil && (slices.Contains(tags, "*") || slices.Contains(tags, info.ETag()))
	}
	return (len(c.Match) == 0 || names(c.Match)) && !names(c.NoneMatch) &&
		(c.Size == nil || *c.Size == info.GetSize()) &&
		(c.File == nil || info != nil && *c.File == info.File) &&
		(c.SameBytesAs == nil || info != nil && *c.SameBytesAs == info.RewriteVersion) &&
		(info == nil || !slices.Contains(c.OtherThan, info.File))
}

// labelsMet checks the condition that an Info cannot answer.
func (c *Conditions) labelsMet(e *entry.Entry) bool {
	return c.GetLabels() == 0 || c.Labels == e.GetAttributes().LabelsDigest(e.GetTier())
}

// Any reports whether there is a condition.
func (c *Conditions) Any() bool { return c.SizeVT() > 0 }

// Asked leaves out what the gateway has added to a client's conditions.
func (c *Conditions) Asked() *Conditions {
	if len(c.GetOtherThan()) == 0 && c.GetLabels() == 0 {
		return c
	}
	return &Conditions{Match: c.Match, NoneMatch: c.NoneMatch, Size: c.Size, File: c.File}
}
