package roster

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// The audit trail is part of the rule set, so every shard has it once its change is answered.

// setAudit ends an attempt to delete the bucket, as a write would.
func (r *Roster) setAudit(bucket string) bool {
	before := r.RuleSet
	if !r.Allows(protocol.AuditTrail) || bucket == before.GetAudit().GetBucket() || bucket != "" && !r.HasBucket(bucket) {
		return false
	}
	r.RuleSet = before.With(bucket, before.In(bucket))
	r.RuleSet.Followed, r.RuleSet.Unannounced, r.RuleSet.Audit = before.GetFollowed(), before.GetUnannounced(), nil
	if bucket != "" {
		r.RuleSet.Audit = &entry.AuditTrail{Bucket: bucket, Since: r.RuleSet.Revision}
		r.cancelDelete(bucket)
	}
	return true
}

// LacksAuditLine reports whether a command must be refused until the trail has a line about it.
// What repairs the cluster, ends a key or changes the trail itself never waits for one.
func (r *Roster) LacksAuditLine(command *Command) bool {
	switch command.Kind.(type) {
	case *Command_PutBucket, *Command_DeleteBucket, *Command_AddKey:
		return r.RuleSet.GetAudit().Lacks(command.AuditedSince)
	default:
		return false
	}
}
