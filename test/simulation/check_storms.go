package simulation

import (
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
)

const stormWindow = 30 * time.Second

// A budget bounds some work within a stormWindow. Sound clusters use up to about three quarters of each:
// journal/bugs/simulation-storms.md has the measurements, and the loops that these catch.
type budget struct{ idle, perRequest uint64 }

var (
	// A loop soon stands out in the node that runs it, and in the calls that it makes.
	metaSteps, otherSteps = budget{20_000, 30}, budget{13_000, 8}
	callsOnARoute         = budget{2_800, 4}
)

// clusterSteps is for a loop that is spread thinly over all nodes. Heartbeats grow with the replicas, and so does each commit.
func (c *cluster) clusterSteps() budget {
	metas, groups := uint64(len(c.with(config.Meta))), uint64(c.config.Shards+1)
	return budget{50_000 + 3_200*metas*groups, 40 + 10*metas}
}

// stormWatch counts the work of one stormWindow.
type stormWatch struct {
	*cluster
	stepsBefore, requestsBefore, backlogBefore uint64

	counts map[work]uint64
	// closest is the largest share of a budget that has been used, in percent.
	closest uint64
}

// work is a node's calls on a route, or else its steps.
type work struct{ node, route string }

// watchForStorms fails a cluster in which nodes answer each other as fast as
// the network allows, without end. That would burn cores in a real one.
func (c *cluster) watchForStorms() {
	const looks = 300 // Many, as time all but stops in a storm that grows.
	for {
		w := &stormWatch{cluster: c, stepsBefore: c.world.Steps(), requestsBefore: c.requests, backlogBefore: c.backlogSteps(), counts: map[work]uint64{}}
		c.world.Worked = w.count
		var all budget
		for range looks {
			if now := c.clusterSteps(); now.idle > all.idle {
				all = now
			}
			c.sleep(stormWindow / looks)
			w.judge(work{node: "the cluster"}, c.world.Steps()-w.stepsBefore, all)
		}
		if w.closest >= 70 {
			c.record.exercised[fmt.Sprintf("storms: over %d %% of a budget used", w.closest/10*10)]++
		}
	}
}

func (w *stormWatch) count(node, route string) {
	allowed := otherSteps
	if route != "" {
		allowed = callsOnARoute
	} else if strings.HasPrefix(node, string(config.Meta)) {
		allowed = metaSteps
	}
	what := work{node, route}
	w.counts[what]++
	w.judge(what, w.counts[what], allowed)
}

func (w *stormWatch) judge(what work, count uint64, allowed budget) {
	requests := w.requests - w.requestsBefore
	most := allowed.idle + allowed.perRequest*requests + w.backlogSteps() - w.backlogBefore
	if w.closest = max(w.closest, 100*count/most); count <= most {
		return
	}
	unit := "steps"
	if what.route != "" {
		unit = "calls of " + what.route
	}
	w.world.Fail(fmt.Errorf("a storm of messages: %s made %d %s for %d requests within %v", what.node, count, unit, requests, stormWindow))
}

// backlogSteps allows for what was sent to a node while it was frozen for minutes. The simulated network
// keeps all of that, and the node then works it off at once: each message, its answer, and one more message.
func (c *cluster) backlogSteps() uint64 {
	if !c.long {
		return 0
	}
	return 3 * c.world.Thawed()
}
