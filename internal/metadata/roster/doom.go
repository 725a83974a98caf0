package roster

import "slices"

// The root group decides whether a bucket is deleted; files/doom.go has the whole protocol.

// DoomOf returns nil unless someone is trying to delete a bucket.
func (r *Roster) DoomOf(bucket string) *Doom {
	if i := slices.IndexFunc(r.Dooms, func(d *Doom) bool { return d.Bucket == bucket }); i >= 0 {
		return r.Dooms[i]
	}
	return nil
}

func (r *Roster) doom(bucket string) bool {
	if bucket == DefaultBucket || !r.HasBucket(bucket) || r.DoomOf(bucket) != nil {
		return false
	}
	r.Dooms = append(slices.Clone(r.Dooms), &Doom{Bucket: bucket, Version: r.Version})
	return true
}

func (r *Roster) spare(bucket string) bool {
	doom := r.DoomOf(bucket)
	r.Dooms = slices.DeleteFunc(slices.Clone(r.Dooms), func(d *Doom) bool { return d == doom })
	return doom != nil
}

func (r *Roster) deleteBucket(doom *Doom) bool {
	if doom == nil || !doom.EqualVT(r.DoomOf(doom.Bucket)) {
		return false
	}
	r.Buckets = slices.DeleteFunc(slices.Clone(r.Buckets), func(name string) bool { return name == doom.Bucket })
	if len(r.Rulebook.In(doom.Bucket)) > 0 {
		r.Rulebook = r.Rulebook.With(doom.Bucket, nil)
	}
	return r.spare(doom.Bucket)
}
