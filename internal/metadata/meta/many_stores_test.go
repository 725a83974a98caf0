package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/test/rig"
)

func TestAFoundingDoesNotCostTheSquareOfItsStores(t *testing.T) {
	t.Parallel()
	callsToEach := func(stores int) int {
		calls := 0
		count := func(_ string, _, response rpc.Message) {
			if _, ofWitness := response.(*timeline.Points); ofWitness {
				calls++
			}
		}
		rig.Play(t, rig.Shape{Stores: stores, Racks: 5, Overhear: count}, func(c *rig.Cluster) {
			c.Must(c.Append("default/first", []byte("1")))
			c.Sleep(3 * time.Second)
		})
		return calls / stores
	}
	few, many := callsToEach(40), callsToEach(160)
	if t.Logf("each of 40 stores got %d calls as a witness, and each of 160 got %d", few, many); many == 0 || many > 2*few {
		t.Fail()
	}
	if most := callsToEach(320); most > many*4/3 {
		t.Errorf("each of 320 stores got %d calls, so they do not level off", most)
	}
}
