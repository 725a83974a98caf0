package files

import "time"

// A shipper's request touches several shards, so a round of its own costs the cluster more CPU than its bytes do. And
// shippers gather records for a second before they send, so a few more milliseconds are nothing to them.
const (
	// Between these two rates, in steps a second, the pace rises from nothing to ingestPace. A request takes one or two steps.
	lightIngest, heavyIngest = 100, 300
	ingestPace               = 8 * time.Millisecond
)

func ingestPaceAt(load float64, _ time.Duration) time.Duration {
	return time.Duration(shareOfWay(load, lightIngest, heavyIngest) * float64(ingestPace))
}
