package model

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// write returns the states that a write and its answer can lead to.
func (s state) write(op *history.Op) []state {
	grounds := s.groundsToRefuse(op)
	switch {
	case op.Answer.Status == 0 && grounds.certain:
		return []state{s}
	case op.Answer.Status == 0:
		return []state{s, s.apply(op)}
	case !op.Succeeded():
		return s.only(slices.Contains(grounds.statuses, op.Answer.Status))
	case grounds.certain:
		return nil
	case op.Kind == history.Append && op.Answer.Offset != s[slot(op.Name)].content.Size():
		return nil
	case op.Kind == history.Delete, op.Kind == history.Rename && op.API == history.S3:
		return []state{s.apply(op)}
	case op.Kind == history.Rename:
		return s.apply(op).reveal(op.Target, op)
	default:
		return s.apply(op).reveal(op.Name, op)
	}
}

// apply carries out a write that is not refused.
func (s state) apply(op *history.Op) state {
	if op.Upload != "" {
		s = s.unbind(op.Name) // it takes over the one name, where a put writes under all
	}
	f := s[slot(op.Name)]
	f.exact = false
	switch op.Kind {
	case history.Delete:
		return s.unbind(op.Name)
	case history.Link:
		s[slot(op.Target)] = f
	case history.Rename:
		s = s.unbind(op.Name).unbind(op.Target)
		s[slot(op.Target)] = f
	case history.SetTier:
	case history.SetExpiry:
		if f.expiry != op.Expiry {
			f.version++
		}
		f = f.withExpiry(op.Expiry)
	default:
		f = f.withContent(op)
		s[slot(op.Name)] = f
	}
	return s.replace(f.birth, f)
}

func (f file) withContent(op *history.Op) file {
	now := during(op)
	if op.Kind == history.Put || !f.exists() {
		f.created, f.modified = now, now
		f = f.withExpiry(op.Expiry)
	}
	if !f.exists() {
		f.birth = op.ID
	}
	f.content, f.asPut = op.Applied(f.content), op.Kind == history.Put && !op.Assembled
	if digest := f.content.Digest(); digest != f.digest {
		f.digest, f.formerETag, f.modified = digest, f.etag, now
		f.version++
	} else {
		// A truncation to the present size may or may not count as a change.
		f.modified.latest = max(f.modified.latest, now.latest)
	}
	f.etag = ""
	if f.expiry.Sliding {
		f = f.withExpiry(f.expiry)
	}
	return f
}
