package buckets

import (
	"context"
	"errors"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
)

// WouldBePublic reports whether anyone could read what is written to a name. The root group is asked only
// to confirm that, so a prefix that was opened within the last second counts as opened after the write.
func (s *Service) WouldBePublic(ctx context.Context, name string) (bool, error) {
	cached := s.CachedRules()
	if !slices.ContainsFunc(cached.GetSettings(), HasPublicPrefix) {
		return false, nil
	}
	bucket, names, err := s.files.OwnNames(ctx, name)
	if errors.Is(err, files.ErrNotFound) {
		bucket, _, _ = strings.Cut(name, "/")
		names, err = []string{name}, nil
	}
	if err != nil || !OpensAny(cached.SettingsOf(bucket), bucket, names) {
		return false, err
	}
	_, settings, err := s.Describe(ctx, bucket)
	return err == nil && OpensAny(settings, bucket, names), err
}

// HasPublicPrefix reports whether a bucket has any.
func HasPublicPrefix(settings *entry.BucketSettings) bool {
	return len(settings.GetPublicPrefixes().GetItems()) > 0
}

// OpensAny reports whether any of a bucket's names is public.
func OpensAny(settings *entry.BucketSettings, bucket string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return settings.IsPublic(strings.TrimPrefix(name, bucket+"/")) })
}
