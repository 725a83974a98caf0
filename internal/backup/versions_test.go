package backup

import (
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
)

func TestADoubtIsStoredAsLifeBeforeTheFinish(t *testing.T) {
	before, after := &chain{state: newState()}, &chain{state: newState()}
	must(t, before.adopt(t.Context(), protocol.Safeguards-1))
	must(t, after.adopt(t.Context(), protocol.Safeguards))
	must(t, after.adopt(t.Context(), protocol.Safeguards-1)) // The answer of a gateway that lags.
	for life, want := range map[client.Lifetime]client.Lifetime{
		{}:                                       {},
		{TTL: 100}:                               {TTL: 101},
		{TTL: 100, Slides: true}:                 {TTL: 102, Slides: true},
		{TTL: 100, Slides: true, LeastLife: 200}: {TTL: 102, Slides: true, LeastLife: 201},
	} {
		life.CreatedDoubt, life.ModifiedDoubt = 1, 2
		if got := before.storable(client.Description{Lifetime: life}).Lifetime; got != want {
			t.Errorf("before the finish, %+v is stored as %+v", life, got)
		}
		if got := after.storable(client.Description{Lifetime: life}).Lifetime; got != life {
			t.Errorf("after the finish, %+v is stored as %+v", life, got)
		}
	}
}
