package hot

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTheIndexOfNamesIsAMap(t *testing.T) {
	var table Table
	model, random := map[string]*file{}, rand.New(rand.NewPCG(1, 1))
	for step := range 50_000 {
		name := fmt.Sprint(random.IntN(10 + step/100))
		switch random.IntN(4) {
		case 0:
			model[name] = &file{}
			model[name].name = name
			table.byName.set(model[name])
		case 1:
			delete(model, name)
			table.byName.remove(name)
		case 2:
			table.Expect([]byte(name))
			table.Prefetch()
		default:
			if table.byName.get(name) != model[name] || table.byName.used != len(model) {
				t.Fatalf("step %d: the index is wrong about %s, or has %d names and not %d", step, name, table.byName.used, len(model))
			}
		}
	}
}
