package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// ChangesPage is a part of the feed of changes. A file or a name may come more than once.
type ChangesPage struct {
	// Files are as they are now, which may be as they were at the first cursor.
	Files []Counted `json:"files,omitempty"`
	Gone  []Gone    `json:"gone,omitempty"`
	// Names have the form bucket/key.
	Names []string `json:"names,omitempty"`
	// Next takes the place of the first cursor for the following page. It is "" at the end.
	Next string `json:"next"`
	// Stale means that the feed no longer reaches back to the cursor. Only a [Client.Census] can then tell what has changed.
	Stale bool `json:"stale,omitempty"`
	// Restarted comes with Stale if all replicas of some shard have started anew since. They may have gone back to a copy
	// of their folders, so a file that was read before may since have grown by other bytes.
	Restarted bool `json:"restarted,omitempty"`
}

// Gone is a file that has been deleted, or has expired.
type Gone struct {
	FileID uint64 `json:"file_id,string"`
}

// ChangesCursor returns a cursor in the feed of changes, behind all that has been committed. It needs the admin token, as does reading the feed.
func (c *Client) ChangesCursor(ctx context.Context) (string, error) {
	r := c.adminRequest(http.MethodPost, "/v1/changes")
	r.query = "cursor"
	answer, err := decode[struct{ Cursor string }](ctx, c, r)
	return answer.Cursor, err
}

// Changes returns a page of the files of all buckets that have changed or gone between two cursors.
func (c *Client) Changes(ctx context.Context, from, to string) (ChangesPage, error) {
	return c.readChanges(ctx, "", map[string]string{"from": from, "to": to})
}

// Takeovers returns a page of the names that have passed from one file to another since a cursor, as by a rename.
func (c *Client) Takeovers(ctx context.Context, from string) (ChangesPage, error) {
	return c.readChanges(ctx, "takeovers", map[string]string{"from": from})
}

func (c *Client) readChanges(ctx context.Context, query string, cursors map[string]string) (ChangesPage, error) {
	body, err := json.Marshal(cursors)
	if err != nil {
		return ChangesPage{}, err
	}
	r := c.adminRequest(http.MethodPost, "/v1/changes")
	r.query, r.body = query, bytesPayload(body)
	return decode[ChangesPage](ctx, c, r)
}
