package entry

import (
	"math"
	"time"
)

const (
	// Never is the expiry, the horizon and the lifetime of what is permanent.
	Never int64 = math.MaxInt64
	// MaxTTL and LatestExpiry keep the sums below from overflowing.
	MaxTTL = 100 * 365 * 24 * time.Hour
	// LatestExpiry is the start of the year 2200.
	LatestExpiry int64 = 7258118400 * int64(time.Second)

	// lifetimeMargin is added to an expiry before it is rounded up.
	lifetimeMargin = time.Second
	// leastSlack keeps the horizon of a busy file with a short sliding expiry
	// from moving, and so refusing swaps, more than twice a minute.
	leastSlack = 30 * time.Second
)

// ExpiresAt is the moment from which the file is gone. A retention outranks any expiry.
func (e *Entry) ExpiresAt() int64 { return e.ExpiresIfWrittenAt(e.ModifiedAt + e.ModifiedDoubt) }

// ExpiresIfWrittenAt is what ExpiresAt would be after a write.
func (e *Entry) ExpiresIfWrittenAt(moment int64) int64 {
	return e.end(e.CreatedAt+e.CreatedDoubt, moment)
}

// MayExpireAt is the moment from which the file is not served. It is ExpiresAt, unless the file's dates are in doubt.
func (e *Entry) MayExpireAt() int64 { return e.end(e.CreatedAt, e.ModifiedAt) }

func (e *Entry) end(createdAt, modifiedAt int64) int64 {
	return e.Trashed.limit(max(e.Expiry.Deadline(createdAt, modifiedAt), e.retainedFrom(modifiedAt)))
}

// DecidingExpiry is the expiry, or one that stands for the retention if that is what keeps the file.
func (e *Entry) DecidingExpiry() *Expiry {
	if e.Retention != 0 && e.RetainedUntil() == e.ExpiresAt() {
		return &Expiry{Ttl: e.Retention, Anchor: Anchor_ANCHOR_MODIFIED}
	}
	return e.Expiry
}

// Deadline is when a file with these settings and times expires.
func (x *Expiry) Deadline(createdAt, modifiedAt int64) int64 {
	switch {
	case x == nil:
		return Never
	case x.At != 0:
		return x.At
	case x.Slides():
		return max(later(modifiedAt, x.Ttl), x.leastDeadline(createdAt))
	default:
		return later(createdAt, x.Ttl)
	}
}

func (x *Expiry) leastDeadline(createdAt int64) int64 {
	if x.LeastLife == 0 {
		return 0
	}
	return later(createdAt, x.LeastLife)
}

// Slides reports whether each change of content moves the expiry.
func (x *Expiry) Slides() bool { return x.GetAt() == 0 && x.GetAnchor() == Anchor_ANCHOR_MODIFIED }

// NextHorizon is the horizon to set once the deadline has passed the old one. A
// sliding expiry gets slack, so that few of its writes have to raise holds.
func (x *Expiry) NextHorizon(deadline int64, granularity time.Duration) int64 {
	if x.Slides() {
		deadline = later(deadline, max(x.Ttl/4, int64(leastSlack)))
	}
	return Lifetime(deadline, granularity)
}

// Doubled is the deadline that is twice as far from now.
func Doubled(deadline, now int64) int64 { return later(deadline, max(deadline-now, 0)) }

// Lifetime is how long a chunk must be kept for a file that expires at the
// given moment: a little longer, and in whole units of the granularity.
func Lifetime(expiry int64, granularity time.Duration) int64 {
	unit := int64(granularity)
	padded := later(expiry, int64(lifetimeMargin))
	return later(padded, (unit-padded%unit)%unit)
}

// later adds a span to a moment, and stops at Never.
func later(moment, span int64) int64 {
	if moment > Never-span {
		return Never
	}
	return moment + span
}
