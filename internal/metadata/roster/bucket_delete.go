package roster

import "slices"

// The root group decides whether a bucket is deleted; buckets/delete.go has the whole protocol.

// DeleteIntentOf returns nil unless someone is trying to delete a bucket.
func (r *Roster) DeleteIntentOf(bucket string) *DeleteIntent {
	if i := slices.IndexFunc(r.DeleteIntents, func(d *DeleteIntent) bool { return d.Bucket == bucket }); i >= 0 {
		return r.DeleteIntents[i]
	}
	return nil
}

func (r *Roster) beginDelete(bucket string) bool {
	if bucket == DefaultBucket || bucket == r.RuleSet.GetAudit().GetBucket() || !r.HasBucket(bucket) || r.DeleteIntentOf(bucket) != nil {
		return false
	}
	r.DeleteIntents = append(slices.Clone(r.DeleteIntents), &DeleteIntent{Bucket: bucket, Version: r.Version})
	return true
}

func (r *Roster) cancelDelete(bucket string) bool {
	deleteIntent := r.DeleteIntentOf(bucket)
	r.DeleteIntents = slices.DeleteFunc(slices.Clone(r.DeleteIntents), func(d *DeleteIntent) bool { return d == deleteIntent })
	return deleteIntent != nil
}

func (r *Roster) deleteBucket(command *Command) bool {
	deleteIntent := command.GetDeleteBucket()
	if standing := r.DeleteIntentOf(deleteIntent.GetBucket()); standing == nil || standing.Version != deleteIntent.Version {
		return false
	}
	if deleteIntent.HasUploads {
		r.Leftovers = append(slices.Clone(r.Leftovers), deleteIntent)
	}
	r.Buckets = slices.DeleteFunc(slices.Clone(r.Buckets), func(name string) bool { return name == deleteIntent.Bucket })
	if len(r.RuleSet.In(deleteIntent.Bucket)) > 0 {
		r.setRules(command, deleteIntent.Bucket, nil)
	}
	if r.RuleSet.SettingsOf(deleteIntent.Bucket) != nil {
		r.setSettings(command, deleteIntent.Bucket, nil)
	}
	return r.cancelDelete(deleteIntent.Bucket)
}

// LeftoversOf returns the deletion whose unfinished uploads keep a name from being used again, or nil.
func (r *Roster) LeftoversOf(bucket string) *DeleteIntent {
	if i := slices.IndexFunc(r.Leftovers, func(d *DeleteIntent) bool { return d.Bucket == bucket }); i >= 0 {
		return r.Leftovers[i]
	}
	return nil
}

func (r *Roster) forgetLeftovers(deletion *DeleteIntent) bool {
	before := len(r.Leftovers)
	r.Leftovers = slices.DeleteFunc(slices.Clone(r.Leftovers), deletion.EqualVT)
	return len(r.Leftovers) < before
}
