package s3api

import (
	"slices"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// noteServed comes before the caller gets a reader's bytes, of its version or an earlier one. The prefix is that of the request's conditions on them.
// The present version makes up for an earlier one by a request for all of it, or by the last range of a download that names its ETag.
func (x *exchange) noteServed(name string, reader *files.Reader, version *catalog.Info, prefix string) error {
	switch part := reader.Range; {
	case version.Size < reader.Info.Size:
		return x.Files.NoteEarlierRead(x.ctx, name)
	case part.To == version.Size && (part.From == 0 || part.From < part.To && slices.Contains(x.conditions(prefix).Match, version.ETag())):
		x.Files.NotePresentRead(x.ctx, name, reader)
	case part.From == part.To:
		return nil
	}
	return x.Files.NoteServed(x.ctx, name, reader)
}

// noteGet is noteServed for a GetObject, unless that is about to be answered without bytes, or only looks at the last ones.
func (x *exchange) noteGet(reader *files.Reader) error {
	s, err := x.selectBytes(reader.Info)
	if s.From < 0 && reader.Range.From > 0 && s.info == reader.Info {
		return nil
	}
	if c := httpheader.ParseReadConditions(x.r.Header, ""); err == nil && c.Unmet(s.info) == "" && c.Unchanged(s.info) == "" {
		return x.noteServed(x.name(), reader, s.info, "")
	}
	return nil
}

// namesAVersion reports whether a deletion's conditions would notice an append.
func namesAVersion(c *catalog.Conditions) bool {
	return c.Size != nil || len(c.Match) > 0 && !slices.Contains(c.Match, "*")
}
