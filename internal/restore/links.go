package restore

import (
	"context"
	"slices"

	"fernhill.example/quarry/client"
)

// isNotedIn reports whether a file says that it is an unchanged copy of this version.
func (f *File) isNotedIn(found *client.Exported) bool {
	return f.CopyOf != "" && f.CopyOf == found.CopyOf
}

// resembles reports whether a file may be this version, as far as can be told without its bytes.
func (f *File) resembles(found *client.Exported) bool {
	return found.Size == f.Size && (f.isNotedIn(found) || found.Modified.Equal(f.Modified))
}

// mayBeTwins reports whether a file that resembles this one would also pass for another, under one of its further names.
// It cannot stand for both, as a write to one would then change the other.
func (f *File) mayBeTwins(ctx context.Context, found *client.Exported) (bool, error) {
	own := f.AllNames()
	others := slices.DeleteFunc(slices.Clone(found.AllNames()), func(name string) bool { return slices.Contains(own, name) })
	if len(others) == 0 || f.HasTwinAt == nil || f.isNotedIn(found) {
		return false, nil
	}
	twin, err := f.HasTwinAt(ctx, others)
	if err != nil {
		return false, unreadable{err}
	}
	return twin, nil
}

// staysBehind reports whether a copy would keep earlier times than the file has. Last-Modified and the rules of tiers go by those.
func staysBehind(file *File, found *client.Exported) bool {
	has := found.AllNames()
	getsLink := slices.ContainsFunc(file.AllNames(), func(name string) bool { return !slices.Contains(has, name) })
	return file.TierSet.After(found.TierSet) || file.Named.After(found.Named) && !getsLink
}

// leadWithPresentName puts a name first that seems to have the file already, so that the others are linked to that.
// A guest name cannot lead, as no link would give the file back its owner.
func (c *cluster) leadWithPresentName(ctx context.Context, file *File) error {
	if len(file.Names) < 2 {
		return nil
	}
	found, err := c.describe(ctx, file.Names...)
	present := slices.IndexFunc(found, func(there *client.Exported) bool {
		return isFile(there) && file.resembles(there) && (file.isNotedIn(there) || file.asKnownTo(there).CheckCopy(&there.Description) == nil)
	})
	if present > 0 {
		file.Names = slices.Concat(file.Names[present:present+1], file.Names[:present], file.Names[present+1:])
	}
	return err
}
