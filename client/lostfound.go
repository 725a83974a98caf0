package client

import (
	"context"
	"net/http"
)

// LostName is a name that a recovery has taken from a file.
type LostName struct {
	Name string `json:"name"`
	// LinkedAs is the name that the file has got instead. It is empty if the recovery has taken the bucket too.
	LinkedAs string `json:"linked_as,omitempty"`
}

// LostAndFound says what [Client.LinkLostNames] has found.
type LostAndFound struct {
	Linked int64 `json:"linked"`
	// WithoutBucket counts the names that can be linked only once their buckets have been created again.
	WithoutBucket int64 `json:"without_bucket"`
	// Names has the first 1,000 of either kind.
	Names []LostName `json:"names"`
}

// LinkLostNames is the last step of a recovery. If only some shards have gone back, files may have lost names,
// and this links them as BUCKET/lost+found/NUMBER/KEY. It deletes nothing, and can be repeated.
func (c *Client) LinkLostNames(ctx context.Context) (LostAndFound, error) {
	r := c.adminRequest(http.MethodPost, "/v1/recover")
	r.query, r.slowAnswer = "lost-names", true
	return decode[LostAndFound](ctx, c, r)
}
