package restore

import (
	"fmt"
	"maps"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// CheckCopy says in what a copy's description falls short of the file's. It allows for what the rules do
// by themselves: they make files cold, and lengthen the lives that they decide.
func (f *File) CheckCopy(found *client.Description) error {
	for _, check := range []struct {
		what string
		same bool
	}{
		{"type or metadata", maps.Equal(f.Headers, found.Headers) && f.ETag == found.ETag && maps.Equal(f.Checksums, found.Checksums) && slices.Equal(f.Parts, found.Parts)},
		{"tags", maps.Equal(f.Tags, found.Tags)},
		{"its owner", f.sameOwner(found)},
		{"tier", found.Cold || !f.Cold},
		{"expiry", f.isOutlastedBy(found)},
		{"retention", found.Lifetime.Retention >= f.Lifetime.Retention},
		{"the rules that it follows", f.sameRules(found)},
		{"the trash that takes it", f.TrashAs == "" || entry.BucketOf(f.TrashAs) == entry.BucketOf(found.TrashAs) || f.sameTrash(found)},
	} {
		if !check.same {
			return fmt.Errorf("its copy differs in %s", check.what)
		}
	}
	return nil
}

func (f *File) asKnownTo(found *client.Exported) *File {
	known := *f
	if f.AsKnownTo != nil {
		known.Description = f.AsKnownTo(found)
		known.Names, known.GuestNames = f.Names, f.GuestNames
	}
	return &known
}

// sameAttributes is for a run that may replace the copy, and allows for nothing that another copy would not have too.
func (f *File) sameAttributes(found *client.Description) bool {
	ours, theirs := f.Lifetime, found.Lifetime
	hasSlid := f.RuleSlides && ours.Ruled && theirs.Slides && max(ours.TTL, ours.LeastLife) == max(theirs.TTL, theirs.LeastLife)
	return f.CheckCopy(found) == nil && f.Cold == found.Cold && (sameSpans(ours, theirs) || hasSlid) && f.sameTrash(found)
}

// hasPart reports whether a copy has only names of the file's, and nobody has changed its description.
func (f *File) hasPart(found *client.Exported) bool {
	isOther := func(name string) bool { return !slices.Contains(f.AllNames(), name) }
	return f.CheckCopy(&found.Description) == nil && found.TierSet.Equal(f.TierSet) && !slices.ContainsFunc(found.AllNames(), isOther)
}

// sameOwner reports whether none of the file's own names is a guest in a copy, nor the other way round.
func (f *File) sameOwner(found *client.Description) bool {
	overlap := func(a, b []string) bool {
		return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
	}
	return !overlap(f.Names, found.GuestNames) && !overlap(f.GuestNames, found.Names)
}

// sameTrash is also true of a copy that has yet to lose the name.
func (f *File) sameTrash(found *client.Description) bool {
	return f.TrashAs == found.TrashAs && (found.TrashAsGuest || !f.TrashAsGuest) || slices.Contains(found.Names, f.TrashAs) || slices.Contains(found.RulingNames, f.TrashAs)
}

func sameSpans(a, b client.Lifetime) bool {
	return a.TTL == b.TTL && a.Slides == b.Slides && max(a.TTL, a.LeastLife) == max(b.TTL, b.LeastLife)
}

// isOutlastedBy compares the lives from the creation, and those from the last change.
func (f *File) isOutlastedBy(found *client.Description) bool {
	ours, theirs := f.Lifetime, found.Lifetime
	switch {
	case !ours.At.Equal(theirs.At), ours.Ruled != theirs.Ruled, ours.Ingested != theirs.Ingested:
		return false
	case found.Created.Before(f.Created) && found.Created.Before(found.Modified): // An import takes both for the present if they lie in its future.
		return false
	case !ours.Ruled || ours.TTL == 0:
		return sameSpans(ours, theirs)
	}
	return theirs.TTL == 0 || max(theirs.TTL, theirs.LeastLife) >= max(ours.TTL, ours.LeastLife) && (!ours.Slides || theirs.Slides && theirs.TTL >= ours.TTL)
}

// sameRules reports whether a change of rules would do to a copy what it does to the file.
func (f *File) sameRules(found *client.Description) bool {
	for _, name := range f.GuestNames {
		if slices.Contains(found.GuestNames, name) && slices.Contains(f.RulingNames, name) != slices.Contains(found.RulingNames, name) {
			return false
		}
	}
	if len(found.RulingNames) > 0 && f.RulingPresumed && !found.RulingPresumed {
		return false
	}
	ours, theirs := f.Lifetime, found.Lifetime
	isPresent := func(name string) bool { return name == "" || slices.Contains(found.AllNames(), name) }
	switch {
	case !ours.Ruled || ours.TTL == 0, !sameSpans(ours, theirs): // A longer rule takes the place of the one that gave the expiry.
		return true
	case ours.RuledAs == "": // A file that has never been linked or renamed follows the name that it has.
		return f.RuleIsGuessed || isPresent(theirs.RuledAs) && isPresent(theirs.SlidesAs)
	case theirs.RuledAs == "":
		return isPresent(ours.RuledAs) && isPresent(ours.SlidesAs)
	}
	return ours.RuledAs == theirs.RuledAs && ours.SlidesAs == theirs.SlidesAs
}
