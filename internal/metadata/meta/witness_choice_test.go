package meta

import (
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestAStoreWhoseUpdateFailedIsAskedAgainIfItObjectsOrIsFull(t *testing.T) {
	latest := []*timeline.Point{{Group: 1, Timeline: 7, Index: 10}}
	ahead := &timeline.Points{Points: []*timeline.Point{{Group: 1, Timeline: 6, Index: 20}}}
	for name, of := range map[string]struct {
		store *roster.Node
		seen  *timeline.Points
		asked bool
	}{
		"it objects":             {&roster.Node{Disk: roster.Disk_DISK_FOREIGN}, ahead, true},
		"it objected, and died":  {&roster.Node{Disk: roster.Disk_DISK_FOREIGN, Down: true}, ahead, false},
		"its disk has failed":    {&roster.Node{Disk: roster.Disk_DISK_FAILED}, ahead, false},
		"its points are unsaved": {&roster.Node{Disk: roster.Disk_DISK_FULL}, &timeline.Points{Points: latest, Unsaved: true}, true},
	} {
		chosen := (&Server{}).chooseWitnesses([]*informed{{store: of.store, Contact: commit.Contact{Seen: of.seen}, failed: true}}, latest)
		if asked := len(chosen) == 1; asked != of.asked {
			t.Errorf("%s: asked again is %v", name, asked)
		}
	}
}
