package catalog

import "fernhill.example/quarry/internal/base/entry"

// An append leaves every earlier version in place, as the start of the file. To read one takes only its size.

// keepReadable precedes an append. It notes the size of the present version, unless that version's ETag tells it.
func (s *Shard) keepReadable(e *entry.Entry, c *Change) {
	if !c.SizedEtag {
		return
	}
	if e.ContentVersion != 0 && (!e.SizedEtag || e.Attributes.GetTag() != "") {
		e.BeforeAppends = &entry.Content{Etag: s.describe(e).ETag(), ContentVersion: e.ContentVersion, Size: e.Size}
	}
	e.SizedEtag = true
}

// Earlier describes the version that had an ETag, or returns nil unless only appends have followed it.
// That version's time and metadata are not kept, so it has the present ones.
func (i *Info) Earlier(etag string) *Info {
	content := i.BeforeAppends
	if content.GetEtag() != etag {
		content = entry.ParseSizedETag(i.File, etag)
	}
	if content == nil || content.ContentVersion < i.RewriteVersion || content.ContentVersion > i.ContentVersion || content.Size > i.Size {
		return nil
	}
	earlier := i.CloneVT()
	earlier.Tag, earlier.ContentVersion, earlier.Size = etag[1:len(etag)-1], content.ContentVersion, content.Size
	earlier.Attributes = i.Attributes.AfterChange()
	return earlier
}
