package roster

import (
	"cmp"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Apply returns the roster after a command. A command that cannot be carried
// out, such as a node claiming another's name, changes nothing.
func (r *Roster) Apply(command *Command) *Roster {
	next := r.WithNodes(r.Nodes)
	next.Version++
	next.ClusterVersion = max(cmp.Or(r.ClusterVersion, command.GetFoundingVersion()), command.GetLeastVersion())
	if basis := command.GetBasis(); basis != nil && !basis.EqualVT(r.Basis()) || !next.change(command) {
		return r
	}
	// A cluster without a version is new, or of a release that took no bulk requests.
	if !r.Allows(protocol.SlidingRules) && next.Allows(protocol.SlidingRules) {
		next.slideRules(command)
	}
	if r.ClusterVersion != 0 && !r.Allows(protocol.RefusedPipelines) && next.Allows(protocol.RefusedPipelines) && !command.SkipsFinish {
		next.keepIgnoringPipelines()
	}
	next.SealSalt = cmp.Or(command.SealSalt, r.SealSalt)
	if isEdit(command) {
		next.noteEdit()
	}
	return next
}

// Meets reports whether the roster is already as an operator's command would leave it.
func (r *Roster) Meets(command *Command) bool {
	switch c := command.GetKind().(type) {
	case *Command_Drain:
		return r.Node(c.Drain).Draining()
	case *Command_Undrain:
		return r.Node(c.Undrain) != nil && !r.Node(c.Undrain).Draining()
	case *Command_RaiseVersion:
		return r.Allows(c.RaiseVersion)
	case *Command_SetAudit:
		return r.RuleSet.GetAudit().GetBucket() == c.SetAudit
	default:
		return false
	}
}

// Recover returns the roster with which a cluster goes on from metadata that may be old. Its versions and
// counts skip those that the lost part of the log may have given out, so that every node and shard adopts it.
// It shares no node with the one before, so all count as changed and are sent again.
func (r *Roster) Recover(floor uint64) *Roster {
	next := r.CloneVT()
	next.Revocations, next.Rotations = max(r.Revocations, floor)+1, max(r.Rotations, floor)+1
	next.Version = max(r.Version, floor) + 1
	next.DrainsChangedAt, next.Gaps = next.Version, nil // The operator has been asked about all that was lost.
	next.RuleSet = cmp.Or(next.RuleSet, &entry.RuleSet{})
	next.RuleSet.Revision = max(next.RuleSet.Revision, floor) + 1
	next.noteEdit()
	return next
}

// change carries out a command on a roster that is not shared yet, though its lists
// are. If it reports false, the roster is thrown away.
func (r *Roster) change(command *Command) bool {
	switch c := command.GetKind().(type) {
	case *Command_Node:
		return r.record(c.Node)
	case *Command_Drain:
		return r.CheckDrain(c.Drain) == nil && r.Node(c.Drain).InService() && r.setDrainedAt(c.Drain, r.Version)
	case *Command_Undrain:
		return r.Node(c.Undrain).Draining() && r.setDrainedAt(c.Undrain, 0)
	case *Command_Remove:
		return r.remove(c.Remove)
	case *Command_RevokeIdentity:
		return r.revokeIdentity(c.RevokeIdentity)
	case *Command_Replicas:
		r.Replicas = c.Replicas
		return r.CheckReplicas(int(c.Replicas)) == nil
	case *Command_SetZones:
		return r.setZones(c.SetZones)
	case *Command_GiveUpZone:
		return r.giveUpZone(c.GiveUpZone)
	case *Command_RaiseVersion:
		return r.raiseVersion(c.RaiseVersion)
	case *Command_Moves:
		moved := false
		for _, m := range c.Moves.GetMoves() {
			moved = r.move(m) || moved
		}
		return moved
	case *Command_Progress:
		return r.progress(c.Progress)
	case *Command_Rebalance:
		follows := c.Rebalance.GetRound() == r.Rebalance.GetRound()+1
		r.Rebalance = c.Rebalance
		return follows
	case *Command_PutBucket:
		return r.putBucket(command)
	case *Command_BeginDeleteBucket:
		return r.beginDelete(c.BeginDeleteBucket)
	case *Command_CancelDeleteBucket:
		return r.cancelDelete(c.CancelDeleteBucket)
	case *Command_DeleteBucket:
		return r.deleteBucket(command)
	case *Command_ForgetLeftovers:
		return r.forgetLeftovers(c.ForgetLeftovers)
	case *Command_RulesAnnounced:
		return r.forgetRuleChanges(c.RulesAnnounced)
	case *Command_SetAudit:
		return r.setAudit(c.SetAudit)
	case *Command_AddKey:
		return r.addKey(c.AddKey)
	case *Command_SetClusterKey:
		return r.setClusterKey(c.SetClusterKey)
	case *Command_RevokeKey:
		return r.revokeKey(c.RevokeKey)
	case *Command_ExcuseWitnesses:
		r.ExcusedWitnesses, r.ToldFirst = c.ExcuseWitnesses.GetStores(), c.ExcuseWitnesses.GetToldFirst()
		return c.ExcuseWitnesses.GetVersion()+1 == r.Version
	case *Command_PlanPanel:
		return r.planPanel(c.PlanPanel)
	case *Command_PlanCells:
		return r.planCells(c.PlanCells)
	case *Command_KeepOut:
		return r.keepOut(command)
	default:
		return false
	}
}
