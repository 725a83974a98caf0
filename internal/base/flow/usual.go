package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A Shedder remembers mostSamples, which take ten seconds, and knows little of the load with under fewestSamples.
	mostSamples, fewestSamples = 200, 30
	// recentSamples take two seconds.
	recentSamples = 40
	// A load of under a restShare of the present one tells little about it.
	restShare = 0.1
	// A write is late after lateFactor times the usual latency, and slow after slowFactor times. It is neither before targetLatency.
	// A limit begins by making writes just late, so that a key which is not refused waits at most twice as long as usual.
	lateFactor, slowFactor = 1.5, 2.5
	targetLatency          = 25 * time.Millisecond
	// A surge has surgeFactor times the usual rate.
	surgeFactor = 1.1
	// The writes that a pause of up to longestPause has kept away are no surge when they come.
	longestPause = 10 * time.Second
)

// history has a figure for each of the latest samples, oldest first.
type history[T cmp.Ordered] []T

func (h *history[T]) add(figure T) { *h = append(h.latest(mostSamples-1), figure) }

func (h history[T]) latest(count int) history[T] { return h[max(len(h)-count, 0):] }

// median is used since a mean would follow the start of a surge, and every hiccup.
func (h history[T]) median() T { return slices.Sorted(slices.Values(h))[len(h)/2] }

// usual is the rate and the latency that writes have had lately, without a queue.
type usual struct {
	rate, smoothed float64
	latency        time.Duration
	rates          history[float64]
	latencies      history[time.Duration]
	// credit is how many more writes could have come without being a surge. It grows in a pause, while those wait in their clients.
	credit float64
}

// learn takes a higher rate for usual after a second, or the next hiccup would pass for a surge.
func (u *usual) learn(rate float64, latency time.Duration) {
	u.smoothed += (rate - u.smoothed) / 3 // The median of a few large requests in each sample would be too low.
	u.rates.add(u.smoothed)
	u.latencies.add(latency)
	u.rate, u.latency = max(u.rates.median(), u.rates.latest(recentSamples).median()), u.latencies.median()
}

// setLatency replaces what has been learnt by what a probe has measured.
func (u *usual) setLatency(latency time.Duration) {
	u.latency, u.latencies = latency, slices.Repeat(history[time.Duration]{latency}, recentSamples)
}

// makeLate lowers the latency, if need be, so that a limit lets writes take no longer than this.
func (u *usual) makeLate(latency time.Duration) {
	u.setLatency(min(scaled(latency, 1/lateFactor), u.latency))
}

func (u *usual) late() time.Duration { return max(targetLatency, scaled(u.latency, lateFactor)) }

func (u *usual) slow() time.Duration { return max(targetLatency, scaled(u.latency, slowFactor)) }

// explains is how many writes could have come in a sample without being a surge.
func (u *usual) explains(s sample) float64 { return surgeFactor * u.rate * s.lasted.Seconds() }

func (u *usual) charge(s sample) {
	u.credit = min(u.credit+u.explains(s)-float64(s.begun), u.rate*longestPause.Seconds())
}

// settle is charge for a sample without a queue. That forgives a debt. And clients that send no more than usual have no backlog, so their credit fades.
func (u *usual) settle(s sample) {
	const keptShare = 0.9
	if float64(s.begun) <= u.explains(s) {
		u.credit *= keptShare
	}
	u.charge(s)
	u.credit = max(u.credit, 0)
}

// wasIdle reports whether a load of this rate has only just begun.
func (u *usual) wasIdle(rate float64) bool {
	return len(u.rates) < fewestSamples || u.rates.median() < restShare*rate
}
