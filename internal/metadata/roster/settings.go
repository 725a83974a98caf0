package roster

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A bucket's settings are part of the rule set, so every shard has their revision once their change is answered.

func (r *Roster) changeSettings(command *Command) bool {
	c := command.GetPutBucket()
	if len(c.Settings.S3Documents) > 0 && r.RuleSet.SettingsOf(c.Bucket) == nil &&
		r.RuleSet.Changed(c.Bucket, c.Settings).EqualVT(&entry.BucketSettings{Bucket: c.Bucket}) {
		return true // It only removes documents that are not there, as most lifecycles do. That needs no room and no revision.
	}
	if !r.RuleSet.HasRoomFor(c.Bucket, c.Settings) || r.RuleSet.BreaksBlock(c.Bucket, c.Settings) {
		return false
	}
	if next := r.RuleSet.Changed(c.Bucket, c.Settings); !next.EqualVT(r.RuleSet.SettingsOf(c.Bucket)) {
		r.setSettings(command, c.Bucket, next)
	}
	return true
}

func (r *Roster) setSettings(command *Command, bucket string, settings *entry.BucketSettings) {
	if r.Allows(protocol.Safeguards) { // The command's Existing is for its new rules, and must not reach these.
		command = &Command{FilesFollow: command.FilesFollow}
	}
	r.setRules(command, bucket, r.RuleSet.In(bucket)) // This makes the next revision.
	if before := r.RuleSet.SettingsOf(bucket); settings != nil && settings.TrashSeconds != nil &&
		(before == nil || before.TrashSeconds == nil) && r.Allows(protocol.Safeguards) {
		settings.TrashSince = r.RuleSet.Revision
	}
	if settings != nil && r.Allows(protocol.Safeguards) {
		settings.PublicSince = nil
		for _, prefix := range settings.PublicPrefixes.GetItems() {
			settings.PublicSince = append(settings.PublicSince, r.RuleSet.SettingsOf(bucket).OpenedAt(prefix, r.RuleSet.Revision))
		}
	}
	r.RuleSet.Settings = r.RuleSet.SettingsWith(bucket, settings)
}

// keepIgnoringPipelines replays the finish that c42108a5 made to protocol.RefusedPipelines.
func (r *Roster) keepIgnoringPipelines() {
	before := r.RuleSet
	r.RuleSet = &entry.RuleSet{Revision: before.GetRevision() + 1, Rules: before.GetRules(), Followed: before.GetFollowed(), Unannounced: before.GetUnannounced()}
	for _, bucket := range r.Buckets {
		r.RuleSet.Settings = append(r.RuleSet.Settings, before.Changed(bucket, &entry.BucketSettings{IgnorePipelines: new(true)}))
	}
}
