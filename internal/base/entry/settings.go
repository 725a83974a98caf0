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
	if next.DropsCorsRules || len(next.CorsOrigins.GetItems()) == 0 {
		next.CorsRules, next.DropsCorsRules = nil, false
	}
	next.S3Documents = changedDocuments(s.SettingsOf(bucket).GetS3Documents(), change.S3Documents)
	return next
}

func changedDocuments(before, change []*Field) []*Field {
	all := slices.Concat(change, before)
	slices.SortStableFunc(all, func(a, b *Field) int { return cmp.Compare(a.Name, b.Name) })
	all = slices.CompactFunc(all, func(a, b *Field) bool { return a.Name == b.Name })
	return slices.DeleteFunc(all, func(document *Field) bool { return document.Value == "" })
}

// S3Document returns one of S3's settings as it was put, or "". It may be called on nil.
func (s *BucketSettings) S3Document(name string) string {
	return (&Attributes{Fields: s.GetS3Documents()}).Field(name)
}

// IsOn reports whether any switch is. A public prefix is neither an ACL nor a policy, so each of them covers it. It may be called on nil.
func (b *PublicAccessBlock) IsOn() bool {
	return b.GetBlockPublicAcls() || b.GetIgnorePublicAcls() || b.GetBlockPublicPolicy() || b.GetRestrictPublicBuckets()
}

// BreaksBlock reports whether a change would leave a bucket with both a public prefix and a block on public access.
func (s *RuleSet) BreaksBlock(bucket string, change *BucketSettings) bool {
	next := s.Changed(bucket, change)
	return next.PublicAccessBlock.IsOn() && len(next.PublicPrefixes.GetItems()) > 0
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
