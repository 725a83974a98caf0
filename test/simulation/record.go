package simulation

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const never = time.Duration(math.MaxInt64 / 2)

// interval is a span of true time, both ends included.
type interval struct{ from, to time.Duration }

func (i interval) overlaps(other interval) bool { return i.from <= other.to && other.from <= i.to }

// trueTime converts a time that a shard has named.
func trueTime(unixNanos int64) time.Duration { return time.Unix(0, unixNanos).Sub(sim.Epoch()) }

// kind is what an operation asks for.
type kind string

const (
	kindChange kind = "change"
	kindRead   kind = "read"
	kindLayout kind = "layout"
	kindRepack kind = "repack"
	kindRule   kind = "change of rules"
)

// operation is one request as its client saw it, over all its attempts.
type operation struct {
	kind kind
	// Links and renames stay within a family of names.
	family, name, destination int
	request                   files.Request
	data                      []byte
	// A change of rules is one operation for each shard. The homes are the names that make their files there.
	ruling *ruling
	homes  []int

	gateway string
	during  interval
	// sent and answered order events, also those of one instant.
	sent, answered int64
	// dawdled is how much of its time the client took itself.
	dawdled  time.Duration
	attempts int
	answer
	// repeats are the answers that the same key got after its success, or after a refusal that binds.
	repeats []answer
}

// answer is what came back. A read that broke has both an info and an error.
type answer struct {
	info *catalog.Info
	// opened is the event at which a read had its version.
	opened int64
	read   fingerprint
	pieces []files.PlacedExtent
	tier   entry.Tier
	err    error
}

// refused reports whether the answer promises that nothing changed, and would
// be the same if asked again at once.
func (a answer) refused() bool {
	return slices.ContainsFunc([]error{files.ErrNotFound, files.ErrExists, files.ErrConditionFailed, files.ErrExpiryInPast, files.ErrRetained},
		func(refusal error) bool { return errors.Is(a.err, refusal) })
}

func (a answer) conclusive() bool { return a.err == nil || a.refused() }

// unsure reports whether a change with this answer may take effect, now or later.
func (a answer) unsure() bool {
	return !a.conclusive() && !errors.Is(a.err, errGatewayDown) && !errors.Is(a.err, files.ErrOverloaded)
}

func (o *operation) String() string {
	what := fmt.Sprintf("%s %s", o.kind, o.request.Name)
	if r := o.request; o.kind == kindChange {
		what = fmt.Sprintf("%v %s %s offset=%d length=%d key=%s expiry={%v} if={%v}",
			r.Verb, r.Name, r.Destination, r.Offset, len(o.data), r.IdempotencyKey, r.Expiry, r.Conditions)
	}
	if r := o.ruling; r != nil {
		what += fmt.Sprintf(" wide={%v} narrow={%v} existing=%v", r.wide.expiry(), r.narrow.expiry(), r.existing)
	}
	return fmt.Sprintf("%s, %v to %v, %d attempts, last at %s: {%v} read=%x error=%v",
		what, o.during.from, o.during.to, o.attempts, o.gateway, o.info, o.read, o.err)
}

// disturbance is a time in which a fault excuses slow and failed requests.
type disturbance struct {
	during interval
	// cutOff names the nodes that it may have kept from renewing their leases.
	cutOff []string
	// stopsGroups is set if it only keeps some groups from answering at all, and is no reason for the others to be slow.
	stopsGroups bool
	// skew is how far it has put a meta node's clock off.
	skew time.Duration
}

// record is all that the checkers know. None of it comes from inside a node.
type record struct {
	granularity  time.Duration
	operations   []*operation
	disturbances []*disturbance
	events       int64
	exercised    map[string]int
	// finishing is when the shards may have adopted this release's version. It is zero if they began with it.
	finishing interval
	// wholeAt are the times at which the status showed that the cluster had got over a lost disk.
	wholeAt []time.Duration
}

func (r *record) nextEvent() int64 {
	r.events++
	return r.events
}

// aftermath is how long a cluster may take to get over a fault.
const aftermath = 30 * time.Second

func (r *record) disturbed(during interval) bool {
	during.from -= aftermath
	return slices.ContainsFunc(r.disturbances, func(d *disturbance) bool { return d.during.overlaps(during) })
}

// doubt returns how far a shard may have been unable to tell the time. That takes a wrong clock and another fault
// at once, which hides which clock is right (docs/guarantees.md).
func (r *record) doubt(during interval) (most time.Duration) {
	faults := 0
	for _, d := range r.disturbances {
		if d.during.overlaps(during) {
			faults, most = faults+1, max(most, d.skew.Abs())
		}
	}
	if faults < 2 {
		return 0
	}
	return most
}

func (r *record) check() error {
	return errors.Join(r.checkLinearizable(), r.checkRepeats(), r.checkReadsFinish(), r.checkLifetimes(), r.checkPrompt())
}
