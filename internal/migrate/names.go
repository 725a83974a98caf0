package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/copying"
)

// A file's names are found one by one, perhaps hours apart. A version is copied only under those that it still has.

// gatherLinks returns the files whose last name has now been listed.
func (c *copier) gatherLinks(ctx context.Context, found []*original) (whole []*original, _ error) {
	for _, file := range joinByID(found) {
		if earlier := c.partial[file.id]; earlier != nil {
			file.join(earlier)
		}
		if err := c.dropLostNames(ctx, file); err != nil {
			return nil, err
		}
		if c.partial[file.id] = file; len(file.listed) >= file.links {
			delete(c.partial, file.id)
			whole = append(whole, file)
		}
	}
	return whole, nil
}

// filesOf returns the files that some names lead to now.
func (c *copier) filesOf(ctx context.Context, names []string) ([]*original, error) {
	found, err := c.from.describe(ctx, names)
	if err != nil {
		return nil, fromSource(err)
	}
	files := joinByID(found)
	for _, file := range files {
		if err := c.dropLostNames(ctx, file); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// joinByID keeps the last description of each file, and leaves out the names that have gone.
func joinByID(found []*original) (files []*original) {
	places := map[string]int{}
	for _, file := range found {
		if file == nil {
			continue
		} else if i, seen := places[file.id]; seen && file.err == nil {
			file.join(files[i])
			files[i] = file
			continue
		}
		places[file.id], files = len(files), append(files, file)
	}
	return files
}

// dropLostNames leaves the names that a file no longer has to the end of the run.
func (c *copier) dropLostNames(ctx context.Context, file *original) error {
	lost, err := c.from.lostNames(ctx, file, file.listed[:len(file.listed)-1]) // It was described under the last.
	file.listed = slices.DeleteFunc(file.listed, func(name string) bool { return slices.Contains(lost, name) })
	c.postponed = append(c.postponed, lost...)
	return fromSource(err)
}

// confirmPublicNames is for a source that does not show whether a prefix was closed when a file was described.
// A name that it still has, now that the prefix has been found open, is public. Reading the bytes proves that only of the first.
func (c *copier) confirmPublicNames(ctx context.Context, file *original) error {
	if c.from.version >= protocol.Safeguards || file.err != nil || file.size > 0 && len(file.listed) == 1 {
		return nil
	}
	for _, name := range file.listed {
		if !c.from.isPublic(name) {
			continue
		}
		info, err := copying.FileOf(c.from.client, name).Stat(ctx)
		if errors.Is(err, client.ErrNotFound) || err == nil && !c.from.holds(info, file) {
			file.err = client.ErrChanged
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isPublic goes by the settings at the start of the run. What is opened later stays private in the copy.
func (s *Source) isPublic(name string) bool {
	bucket, key, _ := strings.Cut(name, "/")
	var settings client.BucketSettings
	err := json.Unmarshal(s.documents[bucket], &settings)
	return err != nil || slices.ContainsFunc(settings.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// lostNames returns those of some names that a version lacks. A release without exports can only say where they lead now.
func (s *Source) lostNames(ctx context.Context, file *original, names []string) (lost []string, _ error) {
	if s.exports() {
		own := file.AllNames()
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(own, name) }), nil
	}
	for _, name := range names {
		if id, err := s.idAt(ctx, name); err != nil {
			return nil, err
		} else if id != file.id {
			lost = append(lost, name)
		}
	}
	return lost, nil
}

// hasTwinAt is for restore.File.HasTwinAt.
func (s *Source) hasTwinAt(ctx context.Context, file *original, names []string) (bool, error) {
	if !s.exports() { // Each of its files is given a time of its own.
		return false, nil
	}
	found, err := s.describe(ctx, names)
	return slices.ContainsFunc(found, func(other *original) bool {
		return other != nil && other.id != file.id && (other.err != nil || other.size == file.size && other.Modified.Equal(file.Modified))
	}), fromSource(err)
}

// idAt returns nothing for a name that is free.
func (s *Source) idAt(ctx context.Context, name string) (string, error) {
	info, err := copying.FileOf(s.client, name).Stat(ctx)
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	}
	return info.FileID, err
}
