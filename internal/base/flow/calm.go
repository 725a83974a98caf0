package flow

import "slices"

const (
	// A Shedder remembers mostSamples, and knows little of the load with under fewestSamples.
	mostSamples, fewestSamples = 200, 30
	// recentSamples take two seconds.
	recentSamples = 40
	// A load of under a restShare of the present one tells little about it.
	restShare = 0.1
)

// calmRates are the requests a second in the latest samples without a queue, oldest first.
type calmRates []float64

func (c *calmRates) add(rate float64) { *c = append(c.latest(mostSamples-1), rate) }

func (c calmRates) latest(count int) calmRates { return c[max(len(c)-count, 0):] }

// usual is a median. A mean would follow the start of a surge, and lag behind a load that has only just begun.
// A higher rate is usual as soon as it has been served for a second, or the next hiccup would pass for a surge.
func (c calmRates) usual() float64 { return max(c.median(), c.latest(recentSamples).median()) }

func (c calmRates) median() float64 {
	if len(c) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(c))[len(c)/2]
}

// wasIdle reports whether a load of this rate has only just begun.
func (c calmRates) wasIdle(rate float64) bool {
	return len(c) < fewestSamples || c.usual() < restShare*rate
}
