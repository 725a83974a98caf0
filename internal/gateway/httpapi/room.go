package httpapi

import "net/http"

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
	if usage != nil && x.caller.Prefix() == "" {
		room.UsedBytes = usage.Charged()
	}
	return x.answerJSON(http.StatusOK, room)
}
