package workload

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// avoidFor is how long clients avoid a gateway that failed one of them. It is
// short, because a gateway that is cut off or just woke up must be asked too.
const avoidFor = 3 * time.Second

type gateway struct {
	url      string
	failedAt atomic.Pointer[time.Time]
}

func (g *gateway) avoid() {
	now := time.Now()
	g.failedAt.Store(&now)
}

type gateways []*gateway

// pick returns a gateway that has not failed lately, or any if all have.
func (all gateways) pick(random *rand.Rand) *gateway {
	order := random.Perm(len(all))
	for _, i := range order {
		if failedAt := all[i].failedAt.Load(); failedAt == nil || time.Since(*failedAt) > avoidFor {
			return all[i]
		}
	}
	return all[order[0]]
}
