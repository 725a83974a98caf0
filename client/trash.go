package client

import (
	"context"
	"iter"
	"net/http"
	"strconv"
	"time"
)

// Trashed is a file that was deleted or replaced in a bucket with [BucketSettings.TrashSeconds].
type Trashed struct {
	// ID names this one deletion.
	ID      string    `json:"id"`
	Key     string    `json:"key"`
	Size    int64     `json:"size"`
	Deleted time.Time `json:"deleted"`
	// Expires is when it goes for good: at the end of its time in the trash, or at its own expiry if that is sooner.
	Expires time.Time `json:"expires,omitzero"`
}

// Trash yields the files in a bucket's trash whose keys begin with prefix, by key
// and then from the oldest deletion to the newest. An error ends it.
func (c *Client) Trash(ctx context.Context, bucket, prefix string) iter.Seq2[Trashed, error] {
	return walkPages(func(after string, limit int) ([]Trashed, string, error) {
		query := "prefix=" + escape(prefix) + "&after=" + escape(after) + "&limit=" + strconv.Itoa(limit)
		page, err := decode[struct {
			Files []Trashed `json:"files"`
			Next  string    `json:"next"`
		}](ctx, c, &request{method: http.MethodGet, path: trashPath + bucket, query: query, token: c.cluster.Token, header: http.Header{}})
		return page.Files, page.Next, err
	})
}

const trashPath = "/v1/trash/"

// Undelete brings a file back from a bucket's trash, under the name that it had. It fails
// with [ErrExists] if that is taken. Like [Client.Purge], it needs the admin right.
func (c *Client) Undelete(ctx context.Context, bucket, id string) (Info, error) {
	return c.undelete(ctx, bucket, id, "restore")
}

// UndeleteAs is Undelete under another name.
func (c *Client) UndeleteAs(ctx context.Context, bucket, id string, name File) (Info, error) {
	return c.undelete(ctx, bucket, id, "restore="+escape(name.String()))
}

func (c *Client) undelete(ctx context.Context, bucket, id, query string) (Info, error) {
	r := c.adminChange(http.MethodPost, trashPath+bucket+"/"+id)
	r.query = query
	return c.File(bucket, "").describe(ctx, r)
}

// Purge deletes a file in a bucket's trash for good.
func (c *Client) Purge(ctx context.Context, bucket, id string) error {
	return c.confirm(ctx, c.adminChange(http.MethodDelete, trashPath+bucket+"/"+id))
}
