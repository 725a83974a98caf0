package httpapi

import (
	"math/bits"
	"net/http"
)

type roomJSON struct {
	FreeBytes int64 `json:"free_bytes"`
	UsedBytes int64 `json:"used_bytes,omitempty"`
}

// describeRoom says how much more a bucket takes: the less of what its quota and the stores leave.
func (x *exchange) describeRoom() error {
	_, settings, err := x.Buckets.Describe(x.ctx, x.name)
	if err != nil {
		return err
	}
	usage, err := x.Buckets.Usage(x.ctx, x.name)
	if err != nil {
		return err
	}
	turn, err := x.statuses.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	room := roomJSON{FreeBytes: x.Inspector.Room(x.ctx)}
	turn.Release()
	if quota := settings.GetQuotaBytes(); quota > 0 && usage == nil {
		room.FreeBytes = 0 // None of the quota is known to be left.
	} else if quota > 0 {
		room.FreeBytes = min(room.FreeBytes, max(quota-usage.Charged(), 0))
	}
	if x.caller.Prefix() != "" {
		room.FreeBytes = roughly(room.FreeBytes) // An exact count would show each write under the other prefixes, and its length.
	} else if usage != nil {
		room.UsedBytes = usage.Charged()
	}
	return x.answerJSON(http.StatusOK, room)
}

// roughly rounds down by less than an eighth.
func roughly(count int64) int64 {
	const keptBits = 4
	dropped := max(bits.Len64(uint64(count))-keptBits, 0)
	return count >> dropped << dropped
}
