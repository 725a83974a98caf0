package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// file is what the contract says a file is. It is never changed.
type file struct {
	// creator tells files apart; id is zero until an answer has shown it.
	creator *operation
	id      uint64
	// version is the last one shown, and unseen is set after a change that showed none.
	version uint64
	unseen  bool
	content content
	// A file has an expiry of its own, or none, unless rules decide.
	expiry *entry.Expiry
	ruled  ruled
	// namedAs orders its names by when it got them, while that matters to rules.
	namedAs [familyNames]int
	// The anchors, as far as they are known.
	created, modified interval
	// doubt is how much later than its expiry it may say that it is kept. It is not served for any longer.
	doubt time.Duration
	// edited is set unless one change has both created and last modified the file.
	edited bool
}

type family struct {
	// files has the file behind each name, or nil.
	files [familyNames]*file
	// rules has those of the shard in which each name makes its files.
	rules [familyNames]*ruling
}

func (f family) equal(other family) bool {
	return f.rules == other.rules && slices.EqualFunc(f.files[:], other.files[:], func(a, b *file) bool {
		return a == b || a != nil && b != nil && a.creator == b.creator && a.id == b.id && a.version == b.version && a.unseen == b.unseen &&
			a.content.fingerprint == b.content.fingerprint && a.expiry == b.expiry && a.created == b.created && a.modified == b.modified &&
			a.ruled == b.ruled && a.namedAs == b.namedAs && a.edited == b.edited && a.doubt == b.doubt
	})
}

// with replaces a file under all its names.
func (f family) with(old, replacement *file) family {
	for i := range f.files {
		if f.files[i] == old {
			f.files[i] = replacement
		}
	}
	return f
}

func (f *file) expires() interval {
	anchor := f.created
	switch l := f.ruled.life; {
	case l != life{} && l != forEver():
		if anchor = (interval{anchor.from + l.fromCreation, anchor.to + l.fromCreation}); l.fromChange == 0 {
			return anchor
		}
		return interval{max(anchor.from, f.modified.from+l.fromChange), max(anchor.to, f.modified.to+l.fromChange)}
	case f.expiry == nil:
		return interval{never + 1, never + 1}
	case f.expiry.At != 0:
		return interval{trueTime(f.expiry.At), trueTime(f.expiry.At)}
	case f.expiry.Anchor == entry.Anchor_ANCHOR_MODIFIED:
		anchor = f.modified
	}
	return interval{anchor.from + time.Duration(f.expiry.Ttl), anchor.to + time.Duration(f.expiry.Ttl)}
}

// step is an operation, with the times that its shards' clocks may have shown.
type step struct {
	*operation
	clock interval
	doubt time.Duration
}

// outcomes returns each state in which the operation can leave a family while
// getting the answer that it got, or for a change without one, while taking
// effect. Expiry is the only freedom.
func (s step) outcomes(before family) (after []family) {
	if s.kind == kindRule {
		return s.outcomesOfRule(before)
	}
	for _, f := range s.expire(before, s.name) {
		for _, f := range s.expire(f, s.destination) {
			after = append(after, s.outcomesWithoutExpiry(f)...)
		}
	}
	return after
}

func (s step) expire(f family, name int) []family {
	switch subject := f.files[name]; {
	case subject == nil || subject.expires().from > s.clock.to:
		return []family{f}
	case subject.expires().to < s.clock.from:
		return []family{f.with(subject, nil)}
	default:
		return []family{f, f.with(subject, nil)}
	}
}

func (s step) outcomesWithoutExpiry(f family) []family {
	subject, refusals := f.files[s.name], s.refusals(f)
	switch {
	case errors.Is(s.err, files.ErrExpiryInPast) && (subject != nil || s.creates()):
		return onlyIf(s.changed(subject, f).expires().from <= s.clock.to, f)
	case s.refused():
		return onlyIf(slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(s.err, refusal) }), f)
	case len(refusals) > 0:
		return nil
	case s.kind != kindChange:
		seen := *subject
		complete := s.kind != kindRead || s.err != nil || s.read == seen.content.fingerprint
		return onlyIf(seen.shows(s.info) && complete, f.with(subject, &seen))
	}
	changed := s.changed(subject, f)
	if s.info == nil {
		return []family{s.rebind(f, changed)}
	}
	landed := s.request.Verb != catalog.Verb_VERB_APPEND || s.info.Offset+int64(len(s.data)) == changed.content.size
	return onlyIf(landed && s.info.Version > changed.version && changed.shows(s.info), s.rebind(f, changed))
}

func onlyIf(possible bool, f family) []family {
	if possible {
		return []family{f}
	}
	return nil
}

func (s step) creates() bool {
	return s.kind == kindChange && (s.request.Verb == catalog.Verb_VERB_APPEND || s.request.Verb == catalog.Verb_VERB_PUT)
}

// refusals lists the reasons for which the operation cannot be done.
func (s step) refusals(f family) (reasons []error) {
	r, exists, taken := s.request, f.files[s.name] != nil, f.files[s.destination] != nil
	if !exists && !s.creates() {
		reasons = append(reasons, files.ErrNotFound)
	}
	if exists && r.Conditions.GetNoneMatch() != nil || !exists && r.Conditions.GetMatch() != nil || r.DestinationConditions != nil && taken {
		reasons = append(reasons, files.ErrConditionFailed)
	}
	if s.kind == kindChange && r.Verb == catalog.Verb_VERB_LINK && taken {
		reasons = append(reasons, files.ErrExists)
	}
	return reasons
}

// changed returns a file, or a new one for nil, after the change.
func (s step) changed(old *file, in family) *file {
	r := s.request
	f := file{creator: s.operation, expiry: r.Expiry, created: s.clock}
	if old != nil {
		f = *old
	}
	if old == nil || r.Verb == catalog.Verb_VERB_PUT {
		if f.ruled = (ruled{}); r.Expiry == nil {
			f.ruled.life = cmp.Or(in.rules[f.creator.name].of(s.name), forEver())
		}
		if names := in.namesOf(old); len(names) > 1 {
			for _, name := range names {
				f.ruled = f.ruled.named(s.name, name, in.rules[f.creator.name])
			}
		}
	}
	f.unseen, f.doubt = true, max(f.doubt, s.doubt)
	switch r.Verb {
	case catalog.Verb_VERB_APPEND:
		f.content, f.modified, f.edited = f.content.overwritten(f.content.size, s.data), s.clock, old != nil
	case catalog.Verb_VERB_PUT:
		f.content, f.modified, f.created, f.expiry = content{}.overwritten(0, s.data), s.clock, s.clock, r.Expiry
		f.edited = false
	case catalog.Verb_VERB_OVERWRITE:
		f.content, f.modified, f.edited = f.content.overwritten(r.Offset, s.data), s.clock, true
	case catalog.Verb_VERB_TRUNCATE:
		f.content, f.modified, f.edited = f.content.truncated(r.Offset), s.clock, true
	case catalog.Verb_VERB_SET_EXPIRY:
		f.expiry, f.ruled = r.Expiry, ruled{}
	case catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		if f.ruled = f.ruled.named(s.name, s.destination, in.rules[f.creator.name]); s.family == ruledFamily {
			f.namedAs[s.destination] = slices.Max(f.namedAs[:]) + 1
		}
	default:
	}
	return &f
}

// rebind puts the changed file under the names that it has after the change.
func (s step) rebind(f family, changed *file) family {
	if old := f.files[s.name]; old != nil {
		f = f.with(old, changed)
	}
	if replaced := f.files[s.destination]; replaced != nil && replaced != changed {
		lostName := *replaced
		lostName.unseen = true
		f = f.with(replaced, &lostName)
	}
	f.files[s.destination] = changed
	if verb := s.request.Verb; verb == catalog.Verb_VERB_DELETE || verb == catalog.Verb_VERB_RENAME {
		f.files[s.name] = nil
	}
	return f
}

// shows reports whether an answer describes the file, and learns from it.
func (f *file) shows(info *catalog.Info) bool {
	modified, expires := trueTime(info.ModifiedAt), never+1
	if info.ExpiresAt != 0 {
		expires = trueTime(info.ExpiresAt)
	}
	fits := (f.id == 0 || f.id == info.File) && info.Size == f.content.size &&
		(info.Version == f.version && !f.unseen || info.Version > f.version && f.unseen) &&
		f.modified.overlaps(interval{modified, modified}) && f.expires().overlaps(interval{expires - f.doubt, expires})
	if !f.edited {
		f.created = interval{modified, modified}
	}
	f.id, f.version, f.unseen, f.modified = info.File, info.Version, false, interval{modified, modified}
	return fits
}
