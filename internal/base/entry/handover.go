package entry

import "time"

// Handover is how long a change of rules may take from the root group to a shard. Its request is not answered sooner,
// unless all shards have it. So a write that a shard takes in that time overlaps the request, and may count as the earlier.
const Handover = 5 * time.Second

// wasWrittenAfterItsEnd is true if a shard that had missed a change has taken a write to a file which that change would have
// ended before. The write would then have begun a new file, or failed. As it was acknowledged, the change must spare the file.
func (e *Entry) wasWrittenAfterItsEnd(c *LifetimeChange) bool {
	return c.DueAt != 0 && e.ModifiedAt > max(c.DueAt, e.anchored(c.After.forFile()).Deadline(e.CreatedAt, e.ModifiedAt))
}
