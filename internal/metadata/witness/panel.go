package witness

import (
	"slices"

	"fernhill.example/quarry/internal/base/timeline"
)

// First returns a group's first panel. State from before it asks a majority of all stores, so those are its former members.
func First(cell uint32, members, stores []string) *timeline.Panel {
	first := &timeline.Panel{Cell: cell, Epoch: 1, Members: members}
	if !slices.Equal(members, stores) {
		first.Former = stores
	}
	return first
}

// Recovered returns the panel that a recovery names. It needs nobody's consent, and outranks all earlier panels.
func Recovered(cell, recoveries uint32, members []string) *timeline.Panel {
	return &timeline.Panel{Cell: cell, Epoch: uint64(recoveries) << 32, Members: members}
}

// Enter begins a change of a panel that is not joint.
func Enter(current *timeline.Panel, cell uint32, members []string) *timeline.Panel {
	return &timeline.Panel{Cell: cell, Epoch: current.Epoch + 1, Members: members, Former: current.Members}
}

// Leave ends a change. It may be proposed only once the joint panel's quorum has saved the entry that named it.
func Leave(joint *timeline.Panel) *timeline.Panel {
	return &timeline.Panel{Cell: joint.Cell, Epoch: joint.Epoch + 1, Members: joint.Members}
}

// IsJoint reports whether a change has begun and not ended.
func IsJoint(p *timeline.Panel) bool { return len(p.GetFormer()) > 0 }

// Replaces reports whether a panel in the log takes effect. Of two that were made from the same one, only the first does.
func Replaces(proposed, current *timeline.Panel) bool {
	return proposed.GetEpoch() > current.GetEpoch()
}
