package inspect

import (
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// "quarry recover" is refused if the objection of any group is that of a replica which is not founded.
func TestAFoundedReplicaSpeaksForItsGroup(t *testing.T) {
	voters := []uint64{1, 2}
	known := &roster.Roster{Groups: []*roster.Group{{Replicas: voters}, {Replicas: voters}}, Nodes: []*roster.Node{{Id: 1}, {Id: 2}}}
	founded := &Report{Groups: []*GroupReport{
		{Group: 0, Voters: voters, Founded: true, Objection: timeline.Objection_OBJECTION_OTHER_GROUP},
		{Group: 1, Voters: voters, Founded: true, Objection: timeline.Objection_OBJECTION_OUTDATED},
	}}
	blank := &Report{Groups: []*GroupReport{{Group: 1, Voters: voters, Objection: timeline.Objection_OBJECTION_OTHER_FOUNDING}}}
	for _, reports := range [][]*Report{{founded, blank}, {blank, founded}} {
		objections := Objections(known, reports)
		for group := range uint32(2) {
			if got := objections[group]; !got.GetFounded() || got.Objection != timeline.Objection_OBJECTION_OUTDATED {
				t.Errorf("group %d: %v", group, got)
			}
		}
	}
}
