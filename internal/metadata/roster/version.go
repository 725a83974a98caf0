package roster

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/protocol"
)

// A node's account of its program and the raising of the cluster's version go through one log. So an
// old program either comes first, and the version stays, or second, and is not taken in.

// Allows reports whether the cluster has reached a version, so that what is new in that may be used.
func (r *Roster) Allows(version uint32) bool { return version <= max(r.ClusterVersion, protocol.First) }

// PredatesVersions tells a cluster of a release that recorded no version from one that is being founded: its nodes have run.
func (r *Roster) PredatesVersions() bool {
	return r.ClusterVersion == 0 && slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Incarnation != 0 })
}

// CheckRaise says why the cluster cannot move to a version.
func (r *Roster) CheckRaise(version uint32) error {
	var old, unheard, causes []string
	for _, n := range r.Nodes {
		switch {
		case r.WasRemoved(n.Name):
		case n.Down || n.NewestVersion == 0:
			unheard = append(unheard, n.Name)
		case n.NewestVersion < version:
			old = append(old, n.Name)
		}
	}
	if len(old) > 0 {
		causes = append(causes, "first replace the program of "+strings.Join(old, ", "))
	}
	if len(unheard) > 0 {
		causes = append(causes, "nothing is heard of "+strings.Join(unheard, ", ")+": start each with the new program, or remove it")
	}
	if len(causes) > 0 {
		return fmt.Errorf("%w: not every node is known to speak version %d; %s", ErrRefused, version, strings.Join(causes, "; "))
	}
	return nil
}

func (r *Roster) raiseVersion(version uint32) bool {
	if r.Allows(version) || r.CheckRaise(version) != nil {
		return false
	}
	r.ClusterVersion, r.SlidRules = version, nil
	return true
}

// hasOutgrown is true of a node's own word that it runs too old a program.
func (r *Roster) hasOutgrown(account *Node) bool {
	return !account.Down && account.NewestVersion != 0 && account.NewestVersion < r.ClusterVersion
}
