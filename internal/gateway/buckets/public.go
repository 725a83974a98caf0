package buckets

import (
	"context"
	"errors"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/roster"
)

// WouldBePublic reports whether anyone could read what is written to a name. While the root group is
// out of reach it goes by the gateway's copy of the rules, as some tools send a private ACL with every write.
func (s *Service) WouldBePublic(ctx context.Context, name string) (bool, error) {
	if s.meta.CheckUp(roster.RootGroup) == nil {
		if _, err := files.RosterWith(ctx, s.meta, entry.BucketOf(name)); err != nil {
			return false, err
		}
	}
	rules := s.CachedRules()
	if !slices.ContainsFunc(rules.GetSettings(), HasPublicPrefix) {
		return false, nil
	}
	bucket, names, err := s.files.OwnNames(ctx, name)
	if errors.Is(err, files.ErrNotFound) {
		bucket, names, err = entry.BucketOf(name), []string{name}, nil
	}
	return err == nil && OpensAny(rules.SettingsOf(bucket), bucket, names), err
}

// HasPublicPrefix reports whether a bucket has any.
func HasPublicPrefix(settings *entry.BucketSettings) bool {
	return len(settings.GetPublicPrefixes().GetItems()) > 0
}

// OpensAny reports whether any of a bucket's names is public.
func OpensAny(settings *entry.BucketSettings, bucket string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return settings.IsPublic(strings.TrimPrefix(name, bucket+"/")) })
}
