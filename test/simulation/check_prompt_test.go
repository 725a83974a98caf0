package simulation

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/meta"
)

func TestALostPanelExcusesOnlyTheRequestsThatItHasStopped(t *testing.T) {
	r := &record{disturbances: []*disturbance{{during: interval{0, 2 * time.Minute}, stopsGroups: true}}}
	for o, want := range map[*operation]bool{
		{during: interval{time.Second, time.Minute}}:                                           false,
		{during: interval{time.Second, time.Minute}, answer: answer{err: meta.ErrUnavailable}}: true,
		{during: interval{time.Second, 3 * time.Minute}}:                                       true,
	} {
		if r.mayBeSlow(o) != want {
			t.Errorf("%v is excused: %v", o, !want)
		}
	}
}
