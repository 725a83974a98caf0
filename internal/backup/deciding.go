package backup

import (
	"encoding/json"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

// PrepareFor makes sure that a cluster will keep the files by the rules and trashes that decided in their own.
func (s *Selection) PrepareFor(target client.Identity) error {
	rules, err := copying.RulesOf(s.point.state.Buckets)
	if err != nil {
		return err
	}
	if copying.SkipsMending(s.point.state.Protocol) {
		s.mendBy = rules
	}
	if s.intoOwn = target.ID == s.Cluster; !s.intoOwn { // In their own, such a bucket is missing only if somebody has deleted it.
		s.addDecidingBuckets(rules)
	}
	s.SlidRules = restore.SlideRules(s.Buckets, s.point.state.Protocol, target.Version)
	restore.CarryPipelines(s.Buckets, target.Version)
	return s.point.Err()
}

func (s *Selection) describe(f *file) client.Description {
	if s.mendBy == nil {
		return *f.Description
	}
	return copying.Mended(*f.Description, s.mendBy)
}

// describeBeside presumes no rename if it meets that very file, whose cluster has seen which links were renamed.
func (s *Selection) describeBeside(f selected, found *client.Exported) client.Description {
	if s.mendBy == nil || !s.intoOwn || found.FileID != f.id {
		return s.describe(f.file)
	}
	return copying.MendedKnowing(*f.Description, s.mendBy, found.RulingNames)
}

// addDecidingBuckets adds those in which the files get no name, but whose rules or trashes count for them. Without its rule, a file would be permanent.
func (s *Selection) addDecidingBuckets(rules *entry.RuleSet) {
	var longestTrash *entry.BucketSettings
	for _, settings := range rules.Settings {
		if settings.GetTrashSeconds() > longestTrash.GetTrashSeconds() {
			longestTrash = settings
		}
	}
	for f := range s.files() {
		d := s.describe(f.file)
		if d.TrashAs == entry.UnknownName {
			d.TrashAs = longestTrash.GetBucket() + "/"
		}
		for _, name := range append([]string{d.Lifetime.RuledAs, d.Lifetime.SlidesAs, d.TrashAs}, d.RulingNames...) {
			if document := s.point.state.Buckets[entry.BucketOf(name)]; document != nil {
				s.Buckets[entry.BucketOf(name)] = json.RawMessage(document)
			}
		}
	}
}
