package entry

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxSettingsBytes bounds the settings of all buckets together, which are sent whole.
const MaxSettingsBytes = 512 << 10

func (s *RuleSet) findSettings(bucket string) (int, bool) {
	return slices.BinarySearchFunc(s.GetSettings(), bucket, func(b *BucketSettings, bucket string) int { return cmp.Compare(b.Bucket, bucket) })
}

// SettingsOf returns nil for a bucket that has never been given any.
func (s *RuleSet) SettingsOf(bucket string) *BucketSettings {
	if i, found := s.findSettings(bucket); found {
		return s.Settings[i]
	}
	return nil
}

// SettingsWith returns all settings, with those of one bucket replaced, or removed by nil.
func (s *RuleSet) SettingsWith(bucket string, settings *BucketSettings) []*BucketSettings {
	all := slices.Clone(s.GetSettings())
	i, found := s.findSettings(bucket)
	if found {
		all = slices.Delete(all, i, i+1)
	}
	if settings != nil {
		all = slices.Insert(all, i, settings)
	}
	return all
}

// Changed returns a bucket's settings after a change. Those that the change lacks stay.
func (s *RuleSet) Changed(bucket string, change *BucketSettings) *BucketSettings {
	next := cmp.Or(s.SettingsOf(bucket).CloneVT(), &BucketSettings{})
	change.ProtoReflect().Range(func(setting protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		next.ProtoReflect().Set(setting, value)
		return true
	})
	next.Bucket = bucket
	return next
}

// HasRoomFor reports whether a change of a bucket's settings keeps to MaxSettingsBytes.
func (s *RuleSet) HasRoomFor(bucket string, change *BucketSettings) bool {
	next := &RuleSet{Settings: s.SettingsWith(bucket, s.Changed(bucket, change))}
	for i, settings := range next.Settings {
		if len(settings.PublicSince) > 0 { // It is added after this check, and must not keep a prefix from being closed.
			next.Settings[i] = settings.CloneVT()
			next.Settings[i].PublicSince = nil
		}
		if settings.IgnorePipelines != nil { // Nor must this, which an upgrade adds to all buckets.
			next.Settings[i] = next.Settings[i].CloneVT()
			next.Settings[i].IgnorePipelines = nil
		}
	}
	next.Settings = slices.DeleteFunc(next.Settings, func(s *BucketSettings) bool { return s.EqualVT(&BucketSettings{Bucket: s.Bucket}) })
	return next.SizeVT() <= MaxSettingsBytes
}

// PublicPrefixOf returns the shortest public prefix that a key begins with. It may be called on nil.
func (s *BucketSettings) PublicPrefixOf(key string) (shortest string, public bool) {
	for _, prefix := range s.GetPublicPrefixes().GetItems() {
		if strings.HasPrefix(key, prefix) && (!public || len(prefix) < len(shortest)) {
			shortest, public = prefix, true
		}
	}
	return shortest, public
}

// IsPublic reports whether anyone may read all keys that begin so. It may be called on nil.
func (s *BucketSettings) IsPublic(key string) bool {
	_, public := s.PublicPrefixOf(key)
	return public
}

// OpenedAt returns the revision since which a prefix has been public without a break, or next if it is not public. It may be called on nil.
func (s *BucketSettings) OpenedAt(prefix string, next uint64) uint64 {
	for i, wider := range s.GetPublicPrefixes().GetItems() {
		switch {
		case !strings.HasPrefix(prefix, wider):
		case i >= len(s.PublicSince):
			return 0
		default:
			next = min(next, s.PublicSince[i])
		}
	}
	return next
}
