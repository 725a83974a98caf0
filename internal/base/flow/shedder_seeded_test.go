package flow_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

var seeds = flag.Uint64("seeds", 8, "how many clusters each seeded test of the Shedder draws")

// plant describes gateways in front of shared nodes, and their clients.
type plant struct {
	gateways int
	// capacity is in writes a second for each gateway, and a request has so many writes.
	capacity, writes int
	// The round trip grows by growth times itself up to the capacity. In spells of up to a second, it is up to jitter times as long.
	roundTrip      time.Duration
	growth, jitter float64
	// A write takes cpuShare of the time that a gateway has for it at the capacity. A refusal takes a tenth of that.
	cpuShare float64
}

func drawPlant(random *rand.Rand) plant {
	return plant{
		gateways: pick(random, 1, 1, 3), capacity: pick(random, 20_000, 50_000), writes: pick(random, 32, 64),
		roundTrip: pick[time.Duration](random, 5, 15, 30) * time.Millisecond, growth: pick(random, 0, 0.5, 1.5), jitter: pick(random, 1, 1.5, 3), cpuShare: 0.5,
	}
}

func pick[T time.Duration | int | float64](random *rand.Rand, from ...T) T {
	return from[random.IntN(len(from))]
}

// running is a plant in virtual time.
type running struct {
	plant
	rt     task.Runtime
	random *rand.Rand
	// The nodes serve in order of arrival, slowdown times as slowly as they could.
	busyUntil time.Duration
	slowdown  float64
	// traffic is the share of the capacity that has lately been used, and spell the present factor of the round trip.
	traffic, spell float64
	sent           int
	seconds        []second
}

// second has the writes that ended in it, and those that were refused. waited is their time beyond the round trip, since they were due.
type second struct {
	served, refused int
	waited          time.Duration
}

func (r *running) sleepUntil(when time.Duration) {
	task.Sleep(context.Background(), r.rt, max(when-r.rt.Elapsed(), 0))
}

func (r *running) occupy(busyUntil *time.Duration, writes, perSecond float64) {
	*busyUntil = max(*busyUntil, r.rt.Elapsed()) + time.Duration(writes/perSecond*float64(time.Second))
	r.sleepUntil(*busyUntil)
}

func (r *running) weather(until time.Duration) {
	const step = 50 * time.Millisecond
	for spellEnds := time.Duration(0); r.rt.Elapsed() < until; r.sleepUntil(r.rt.Elapsed() + step) {
		r.traffic, r.sent = (r.traffic+float64(r.sent)/step.Seconds()/float64(r.capacity*r.gateways))/2, 0
		if r.rt.Elapsed() >= spellEnds {
			r.spell = 1 + (r.jitter-1)*r.random.Float64()*r.random.Float64()
			spellEnds = r.rt.Elapsed() + time.Duration(r.random.Int64N(int64(time.Second)))
		}
	}
}

// front is a gateway and its clients, which repeat a few refused requests at a time, as the Go client does.
type front struct {
	*running
	shedder     *flow.Shedder
	connections *flow.Limit
	cpuUntil    time.Duration
	repeating   int
}

func (f *front) connect() flow.Claim {
	connection, _ := f.connections.Acquire(context.Background(), flow.NoKey, int64(f.writes))
	return connection
}

func (f *front) attempt(due time.Duration, connection flow.Claim) (served bool) {
	writes, cpuRate := float64(f.writes), float64(f.capacity)/f.cpuShare
	defer connection.Release()
	f.occupy(&f.cpuUntil, writes/10, cpuRate)
	permit, err := f.shedder.Acquire(context.Background(), "busy", f.writes, 1)
	if err != nil {
		f.now().refused += f.writes
		return false
	}
	f.occupy(&f.cpuUntil, writes*9/10, cpuRate)
	f.occupy(&f.busyUntil, writes*f.slowdown, float64(f.capacity*f.gateways))
	f.sent += f.writes
	trip := time.Duration(float64(f.roundTrip) * (1 + f.growth*f.traffic) * f.spell)
	f.sleepUntil(f.rt.Elapsed() + trip)
	permit.Release()
	f.now().served += f.writes
	f.now().waited += time.Duration(f.writes) * (f.rt.Elapsed() - due - trip)
	return true
}

func (r *running) now() *second {
	return &r.seconds[min(int(r.rt.Elapsed().Seconds()), len(r.seconds)-1)]
}

func (f *front) request(due time.Duration, connection flow.Claim) {
	const mostRepeated = 1024
	if f.attempt(due, connection) || f.repeating >= mostRepeated {
		return
	}
	f.repeating += f.writes
	for served := false; !served; served = f.attempt(f.rt.Elapsed(), f.connect()) {
		f.sleepUntil(f.rt.Elapsed() + time.Second + time.Duration(f.random.Int64N(int64(time.Second))))
	}
	f.repeating -= f.writes
}

// run offers a share of the capacity in each second.
func (p plant) run(t *testing.T, random *rand.Rand, loads []float64, disturb func(*running)) *running {
	t.Helper()
	r := &running{plant: p, random: random, slowdown: 1, spell: 1, seconds: make([]second, len(loads)+1)}
	err := sim.NewWorld(random.Uint64()).Run(func(rt *sim.Process) {
		r.rt = rt
		rt.Go(func() { r.weather(time.Duration(len(loads)) * time.Second) })
		rt.Go(func() { disturb(r) })
		task.Each(rt, p.gateways, p.gateways, func(int) {
			f := &front{running: r, shedder: flow.NewShedder(rt, waitForever), connections: flow.NewSemaphore(rt, 2*connections)}
			for due := 0.0; int(due) < len(loads); due += 2 * random.Float64() * float64(p.writes) / (loads[int(due)] * float64(p.capacity)) {
				at := time.Duration(due * float64(time.Second))
				r.sleepUntil(at)
				connection := f.connect()
				rt.Go(func() { f.request(at, connection) })
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// stretch sums up some seconds. The first two figures are shares of the capacity.
func (r *running) stretch(from, to int) (served, refused float64, wait time.Duration) {
	var sum second
	for _, s := range r.seconds[from:to] {
		sum = second{sum.served + s.served, sum.refused + s.refused, sum.waited + s.waited}
	}
	all := float64(r.capacity * r.gateways * (to - from))
	return float64(sum.served) / all, float64(sum.refused) / all, sum.waited / time.Duration(max(sum.served, 1))
}

func (r *running) wantWhole(t *testing.T, from, to int, within time.Duration) {
	t.Helper()
	if _, refused, wait := r.stretch(from, to); refused > 0 || wait > within {
		t.Errorf("from second %d to %d, %.2f %% of the capacity were refused, and writes queued for %v", from, to, 100*refused, wait)
	}
}

func (r *running) wantBusy(t *testing.T, from, to int, capacity float64, within time.Duration) {
	t.Helper()
	served, _, wait := r.stretch(from, to)
	if t.Logf("from second %d to %d, %.0f %% of the capacity were served, and queued for %v", from, to, 100*served/capacity, wait); served < 0.9*capacity || wait > within {
		t.Fail()
	}
}

func forSeeds(t *testing.T, test func(t *testing.T, random *rand.Rand, p plant)) {
	t.Helper()
	rig.SkipUnderRaceDetector(t)
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, uint64(len(t.Name()))))
			p := drawPlant(random)
			t.Logf("%+v", p)
			test(t, random, p)
		})
	}
}

// loads takes pairs of a share of the capacity and its seconds.
func loads(pairs ...float64) (each []float64) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		for range int(pairs[1]) {
			each = append(each, pairs[0])
		}
	}
	return each
}

// promptly is how long writes queue, on average, under a load that is served whole.
const promptly = 20 * time.Millisecond

func TestNoSurgeOutlastsItsCause(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand, p plant) {
		usual, surge := pick(random, 0.5, 0.7, 0.85), pick(random, 1.2, 2, 5)
		lull := pick(random, usual, usual/4)
		t.Logf("usual %v, lull %v, surge %v", usual, lull, surge)
		r := p.run(t, random, loads(usual, 6, lull, 11, surge, 10, usual, 20), func(*running) {})
		r.wantWhole(t, 2, 17, promptly)
		r.wantBusy(t, 18, 27, 1, time.Second/2)
		r.wantWhole(t, 37, 47, promptly)
	})
}

func TestNoPauseIsShedOrOutlasted(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand, p plant) {
		usual, pause := pick(random, 0.1, 0.4, 0.7), pick[time.Duration](random, 300, 1000, 2500)*time.Millisecond
		t.Logf("usual %v, pause %v", usual, pause)
		r := p.run(t, random, loads(usual, 25), func(r *running) {
			r.sleepUntil(10*time.Second - pause)
			r.busyUntil = 10 * time.Second
		})
		r.wantWhole(t, 0, 25, pause)
		r.wantWhole(t, 20, 25, promptly)
	})
}

func TestNoSlowSpellOfTheNodesOutlastsItsCause(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand, p plant) {
		slowdown := pick(random, 2.0, 3)
		r := p.run(t, random, loads(0.7, 45), func(r *running) {
			r.sleepUntil(5 * time.Second)
			r.slowdown = slowdown
			r.sleepUntil(30 * time.Second)
			r.slowdown = 1
		})
		r.wantBusy(t, 20, 30, 1/slowdown, 2*time.Second) // Without refusals, clients would be 4 to 13 s behind.
		r.wantWhole(t, 40, 45, promptly)
	})
}

// On separate busy machines an append takes 30 to 150 ms, at 15,000 a second for each gateway.
func TestASteadyLoadOnJitteryMachinesIsNeitherRefusedNorHeldUp(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand, p plant) {
		p.capacity, p.roundTrip, p.jitter = 30_000, pick[time.Duration](random, 30, 30, 100, 400)*time.Millisecond, pick(random, 1.0, 2, 5, 5)
		if p.roundTrip > 100*time.Millisecond { // The clients' connections must suffice.
			p.growth, p.jitter = 0, 2
		}
		t.Logf("%+v", p)
		r := p.run(t, random, loads(0.01, pick(random, 0.0, 12), 0.5, 100), func(*running) {})
		r.wantWhole(t, 0, 100, max(time.Duration(p.jitter*float64(p.roundTrip))/20, promptly/2))
	})
}
