package flow_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// The flood's requests wait to be decoded, so none of its writes has reached the Shedder yet.
func TestASteadyKeyIsNotRefusedForAFloodThatIsStillBeingDecoded(t *testing.T) {
	const writes, gap = 4, 400 * time.Microsecond
	runCell(t, func(c *cell) {
		task.All(c.rt, func() { c.send("steady", writes, every(gap, 3)...) }, func() {
			c.sleep(2500 * time.Millisecond)
			for range 30 {
				c.shedder.ShedsBulk("flood", 1000)
				c.shedder.NoteBacklog(connections, time.Second)
				c.sleep(10 * time.Millisecond)
			}
			c.shedder.NoteBacklog(0, 0)
		})
		if all := c.between(0, time.Hour, ""); all.refused > 0 || c.shedder.Limit.Usage().LastRefused != "flood" {
			t.Errorf("the steady key: %+v; %+v", all, c.shedder.Limit.Usage())
		}
	})
}

// On slow machines everything waits longer, also to be read.
func TestABacklogThatIsShortBesideTheUsualLatencyIsNotShed(t *testing.T) {
	m := runModel(t, func(m *model) {
		m.elsewhere = func(int) time.Duration { return 150 * time.Millisecond }
		m.offer("busy", append(steady(usualRate/4, 4), steady(usualRate/2, 2)...)...)
		m.sleep(4 * time.Second)
		m.shedder.NoteBacklog(2000, 50*time.Millisecond)
	})
	if all := m.between(0, time.Hour, ""); all.refused > 0 {
		t.Errorf("%+v", all)
	}
}

// Each long request is more than the limit, and most writes are then slow.
func TestAFewClientsOfLongRequestsAreNotRefusedBesideManyShortOnes(t *testing.T) {
	const clients, longClients, longWrites = 50, 4, 7000
	runCell(t, func(c *cell) {
		task.Each(c.rt, clients, clients, func(client int) {
			key, writes := flow.Key("other"), 1
			if client < longClients {
				key, writes = "shipper", longWrites
				c.sleep(3 * time.Second)
				c.writeCost = 4 * writeCost
			}
			for c.rt.Elapsed() < 10*time.Second {
				c.write(key, writes)
				c.sleep(time.Millisecond)
			}
		})
		if all := c.between(0, time.Hour, ""); all.refused > 0 {
			t.Errorf("%+v", all)
		}
	})
}
