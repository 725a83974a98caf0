package flow_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// The model gateway can serve 20,000 requests a second, and usually gets four fifths of that.
	serveCost   = 50 * time.Microsecond
	usualRate   = 16_000
	connections = 8192
	warmUp      = 3 * time.Second
)

// model is a gateway in virtual time, with one core that serves in order of arrival. Every request takes
// readCost of it before it can be refused. One that is let in waits for the other nodes, and then takes the rest.
type model struct {
	rt       task.Runtime
	shedder  *flow.Shedder
	readCost time.Duration
	// elsewhere is how long the other nodes take for the request with this number.
	elsewhere func(number int) time.Duration

	// entry, if set, keeps new requests in front of the core, so that those in flight go first. waiting has the times at which they came.
	entry   *flow.Limit
	waiting []time.Duration

	busyUntil time.Duration
	pending   int
	outcomes  []outcome
}

type outcome struct {
	key        flow.Key
	due, ended time.Duration
	refused    bool
}

func runModel(t *testing.T, script func(m *model)) *model {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates millions of requests")
	}
	m := &model{readCost: serveCost / 10, elsewhere: func(int) time.Duration { return 5 * time.Millisecond }}
	err := sim.NewWorld(1).Run(func(rt *sim.Process) {
		m.rt, m.shedder = rt, flow.NewShedder(rt, waitForever)
		if strings.Contains(t.Name(), withBacklog) {
			m.entry = flow.NewSemaphore(rt, 1)
		}
		script(m)
		for m.pending > 0 {
			m.sleep(time.Second)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if usage := m.shedder.Limit.Usage(); usage.Held != 0 || usage.Refusals != int64(m.between(0, time.Hour, "").refused) {
		t.Errorf("it left %+v", usage)
	}
	return m
}

func (m *model) sleep(d time.Duration) { task.Sleep(context.Background(), m.rt, max(d, 0)) }

func (m *model) compute(cost time.Duration) {
	m.busyUntil = max(m.busyUntil, m.rt.Elapsed()) + cost
	m.sleep(m.busyUntil - m.rt.Elapsed())
}

// offer is an open loop over a bounded number of connections. Each rate lasts for a second.
func (m *model) offer(key flow.Key, rates ...int) { m.offerSince(m.rt.Elapsed(), key, rates) }

func (m *model) offerSince(due time.Duration, key flow.Key, rates []int) {
	free := flow.NewSemaphore(m.rt, connections)
	m.pending++
	m.rt.Go(func() {
		for _, rate := range rates {
			for number := range rate {
				due += time.Second / time.Duration(rate)
				if due > m.rt.Elapsed() {
					m.sleep(time.Millisecond)
				}
				connection, _ := free.Acquire(context.Background(), flow.NoKey, 1)
				o := outcome{key: key, due: due}
				m.pending++
				m.rt.Go(func() {
					defer connection.Release()
					m.request(o, number)
				})
			}
		}
		m.pending--
	})
}

// begin returns what is left of a request's cost.
func (m *model) begin(key flow.Key) (_ flow.Permit, rest time.Duration, _ error) {
	if rest = serveCost - m.readCost; m.entry != nil {
		m.waiting = append(m.waiting, m.rt.Elapsed())
		turn, _ := m.entry.Acquire(context.Background(), flow.NoKey, 1)
		defer turn.Release()
		m.shedder.NoteBacklog(len(m.waiting)-1, m.rt.Elapsed()-m.waiting[0])
		m.waiting = m.waiting[1:]
	}
	m.compute(m.readCost)
	permit, err := m.shedder.Acquire(context.Background(), key, 1, 1)
	if err == nil && m.entry != nil { // In the event loop, only a third comes after the other nodes.
		m.compute(rest - serveCost/3)
		rest = serveCost / 3
	}
	return permit, rest, err
}

func (m *model) request(o outcome, number int) {
	permit, rest, err := m.begin(o.key)
	if o.refused = err != nil; err == nil {
		m.sleep(m.elsewhere(number))
		m.compute(rest)
		permit.Release()
	}
	o.ended = m.rt.Elapsed()
	m.outcomes, m.pending = append(m.outcomes, o), m.pending-1
}

type summary struct {
	// perSecond counts successes by their end, and all else counts requests by their due time.
	perSecond, refused int
	slowest            time.Duration
}

// between sums up the requests of one key, or of all.
func (m *model) between(from, to time.Duration, key flow.Key) (s summary) {
	served := 0
	for _, o := range m.outcomes {
		if key != "" && o.key != key {
			continue
		}
		if !o.refused && o.ended >= from && o.ended < to {
			served++
		}
		if o.due >= from && o.due < to {
			if s.slowest = max(s.slowest, o.ended-o.due); o.refused {
				s.refused++
			}
		}
	}
	s.perSecond = int(float64(served) / (to - from).Seconds())
	return s
}

func steady(rate, seconds int) []int { return slices.Repeat([]int{rate}, seconds) }

// surge has twice the usual rate from second 3 to 6.
func surge() []int {
	return slices.Concat(steady(usualRate, 3), steady(2*usualRate, 3), steady(usualRate, 2))
}

func TestASurgeIsShedQuicklyAndLeavesNoQueue(t *testing.T) {
	m := runModel(t, func(m *model) { m.offer("busy", surge()...) })
	if during := m.between(warmUp+time.Second, 2*warmUp, ""); during.perSecond < usualRate || during.slowest > 150*time.Millisecond {
		t.Errorf("during the surge: %+v", during)
	}
	if after := m.between(2*warmUp+time.Second, time.Hour, ""); after.refused > 0 || after.slowest > 10*time.Millisecond {
		t.Errorf("a second after it: %+v", after)
	}
}

func TestASurgeIsShedThoughTheGatewayWasSaturatedBefore(t *testing.T) {
	t.Parallel()
	const rate = int(time.Second/serveCost) * 97 / 100
	m := runModel(t, func(m *model) {
		m.offer("busy", slices.Concat(steady(rate, 4), steady(2*rate, 1), steady(rate, 2))...)
		m.sleep(warmUp)
		m.compute(600 * time.Millisecond) // All connections are still busy when the surge begins.
	})
	if after := m.between(4*time.Second, 7*time.Second, ""); after.refused == 0 {
		t.Errorf("since the surge began: %+v", after)
	}
}

func TestDearRefusalsDoNotCrowdOutTheUsualLoad(t *testing.T) {
	t.Parallel()
	m := runModel(t, func(m *model) {
		m.readCost = serveCost * 2 / 3 // Refusing everything would take more than the core.
		m.offer("busy", surge()...)
	})
	if during := m.between(warmUp, 2*warmUp, ""); during.perSecond < usualRate*9/10 || during.refused == 0 {
		t.Errorf("during the surge: %+v", during)
	}
}

func TestOnlyTheKeyThatSurgesIsRefused(t *testing.T) {
	m := runModel(t, func(m *model) {
		m.offer("busy", surge()...)
		m.offer("quiet", steady(1000, 8)...)
	})
	if busy, quiet := m.between(0, time.Hour, "busy"), m.between(0, time.Hour, "quiet"); busy.refused == 0 || quiet.refused > 0 {
		t.Errorf("the busy key: %+v; the quiet one: %+v", busy, quiet)
	}
}

func TestTheUsualLoadIsNotRefusedBecauseOfAFault(t *testing.T) {
	t.Parallel()
	// stall holds up one request in so many until the end of a pause.
	stall := func(m *model, oneIn int, pause time.Duration) {
		until := m.rt.Elapsed() + pause
		m.elsewhere = func(number int) time.Duration {
			if number%oneIn != 0 {
				return 5 * time.Millisecond
			}
			return max(until-m.rt.Elapsed(), 5*time.Millisecond)
		}
	}
	for name, fault := range map[string]func(m *model){
		"all shards pause":      func(m *model) { stall(m, 1, 1500*time.Millisecond) },
		"a third of them pause": func(m *model) { stall(m, 3, 1500*time.Millisecond) },
		"one is down for long":  func(m *model) { stall(m, 64, 12*time.Second) },
		"the gateway freezes":   func(m *model) { m.compute(time.Second) },
		"the disks slow down":   func(m *model) { m.elsewhere = func(int) time.Duration { return 150 * time.Millisecond } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := runModel(t, func(m *model) {
				m.offer("busy", steady(usualRate, 16)...)
				m.sleep(warmUp + 20*time.Millisecond)
				fault(m)
			})
			if all := m.between(0, time.Hour, ""); all.refused > 0 || all.slowest < 150*time.Millisecond {
				t.Errorf("%+v", all)
			}
		})
	}
}

func TestDistantNodesAreNotTakenForAQueue(t *testing.T) {
	m := runModel(t, func(m *model) {
		m.elsewhere = func(int) time.Duration { return 100 * time.Millisecond }
		m.offer("busy", slices.Concat(steady(100, 12), steady(usualRate, 3))...)
	})
	if all := m.between(0, time.Hour, ""); all.refused > 0 {
		t.Errorf("%+v", all)
	}
}

func TestASlowStartFromIdleIsNotShed(t *testing.T) {
	for _, before := range [][]int{nil, steady(100, 3)} {
		m := runModel(t, func(m *model) {
			m.offer("busy", append(before, steady(usualRate, 3)...)...)
			m.sleep(time.Duration(len(before))*time.Second + 100*time.Millisecond)
			m.compute(300 * time.Millisecond) // As when connections are opened and the heap grows.
		})
		if all := m.between(0, time.Hour, ""); all.refused > 0 {
			t.Errorf("after %v: %+v", before, all)
		}
	}
}

func TestClientsThatFellBehindMayCatchUp(t *testing.T) {
	m := runModel(t, func(m *model) {
		m.offer("busy", steady(usualRate/8, 5)...)
		m.offer("busy", steady(usualRate, 3)...)
		m.sleep(warmUp + 400*time.Millisecond)
		m.offerSince(warmUp, "busy", steady(usualRate, 2))
	})
	if all := m.between(0, time.Hour, ""); all.refused > 0 {
		t.Errorf("%+v", all)
	}
}

// The backlog waits in the clients, and comes so much faster than usual that the gateway is now prompt and now slow.
func TestABacklogIsNoSurgeThoughSomeOfItIsServedPromptly(t *testing.T) {
	const rate = usualRate / 2
	catchUp := func(pause time.Duration) summary {
		return runModel(t, func(m *model) {
			m.offer("busy", steady(rate, 5)...)
			m.sleep(5*time.Second + pause)
			m.offer("busy", 2*rate, 3*rate, rate)
		}).between(0, time.Hour, "")
	}
	if all := catchUp(3 * time.Second); all.refused > 0 || all.slowest < 150*time.Millisecond {
		t.Errorf("after a pause: %+v", all)
	}
	if all := catchUp(0); all.refused == 0 {
		t.Errorf("without a pause: %+v", all)
	}
}

// When one gateway of four fails, the others get a third more. Over a network, latencies are spread wide and rise with the load.
func TestMoreLoadThatOnlyTakesLongerIsNotShed(t *testing.T) {
	m := runModel(t, func(m *model) {
		spread := func(over time.Duration) {
			m.elsewhere = func(number int) time.Duration { return 15*time.Millisecond + over*time.Duration(number%16)/16 }
		}
		m.readCost = 0
		spread(60 * time.Millisecond)
		m.offer("busy", slices.Concat(steady(1000, 8), steady(usualRate*3/4, 3), steady(usualRate, 6))...)
		m.sleep(11 * time.Second)
		spread(150 * time.Millisecond)
	})
	if all := m.between(0, time.Hour, ""); all.refused > 0 {
		t.Errorf("%+v", all)
	}
}

// withBacklog in a test's name gives its model a queue in front of the Shedder, as an event loop has.
const withBacklog = "with-backlog"

func TestAQueueInFrontCountsAsOneWithin(t *testing.T) {
	t.Parallel()
	t.Run(withBacklog+" surge", TestASurgeIsShedQuicklyAndLeavesNoQueue)
	t.Run(withBacklog+" two keys", TestOnlyTheKeyThatSurgesIsRefused)
	t.Run(withBacklog+" slow start", TestASlowStartFromIdleIsNotShed)
}

// No other request is ever in flight here, so only the past shows whose the backlog is.
func TestAQuietKeyIsNotRefusedForAnothersBacklog(t *testing.T) {
	refused := map[flow.Key]int{}
	err := sim.NewWorld(1).Run(func(rt *sim.Process) {
		shedder := flow.NewShedder(rt, waitForever)
		shedder.NoteBacklog(connections, time.Second)
		keys := slices.Concat(slices.Repeat([]flow.Key{"busy"}, 40), slices.Repeat([]flow.Key{"quiet"}, 10))
		for rt.Elapsed() < 5*time.Second {
			for _, key := range slices.Backward(keys) {
				task.Sleep(context.Background(), rt, 200*time.Microsecond)
				if permit, err := shedder.Acquire(context.Background(), key, 1, 1); err != nil {
					refused[key]++
				} else {
					permit.Release()
				}
			}
		}
	})
	if err != nil || refused["busy"] == 0 || refused["quiet"] > 0 {
		t.Errorf("refused: %v; error: %v", refused, err)
	}
}
