package client

import (
	"context"
	"net/http"
	"time"
)

// Reclaiming is how far a cluster has come with the last [Client.Reclaim].
type Reclaiming struct {
	// AskedAt is zero if nobody has asked.
	AskedAt time.Time `json:"asked_at,omitzero"`
	// Done says that each store has confirmed that it has no byte which was deleted by then.
	Done bool `json:"done"`
	// Slabs may have such bytes and are still held, and MovingBytes in those live and have to be moved.
	Slabs       int64 `json:"slabs"`
	MovingBytes int64 `json:"moving_bytes"`
	// Paused says that no byte will move until [Client.ResumeRepacking].
	Paused bool `json:"paused"`
	// WaitsFor names what keeps it from being done, such as "a repacker".
	WaitsFor string `json:"waits_for,omitempty"`
}

// Reclaim has all bytes that are deleted, overwritten or expired by now removed from the disks. It returns once the cluster has taken that on.
func (c *Client) Reclaim(ctx context.Context) error {
	return c.confirm(ctx, c.adminRequest(http.MethodPost, "/v1/reclaim"))
}

// Reclaiming reads the records of all slabs, which takes a while in a large cluster.
func (c *Client) Reclaiming(ctx context.Context) (Reclaiming, error) {
	r := c.adminRequest(http.MethodGet, "/v1/reclaim")
	r.slowAnswer = true
	return decode[Reclaiming](ctx, c, r)
}
