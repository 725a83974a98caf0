package workload

import (
	"context"
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// bothAPIs is scramble with two of the three clients at the S3 door.
func bothAPIs(ctx context.Context, c *client) {
	s3 := doing(ctx, (*client).anythingInS3)
	c.together(doing(ctx, (*client).anything), s3, s3)
}

// anythingInS3 returns one of the requests of anything that S3 can express.
func (c *client) anythingInS3(name string, seen history.Version) history.Request {
	kinds := []history.Kind{history.Put, history.Append, history.Rename, history.Delete, history.Get, history.Head, history.List}
	for {
		r := c.anything(name, seen)
		condition := r.Condition
		expressible := condition.Size == 0 && condition.FileID == "" && (!condition.Absent || r.Kind == history.Put || r.Kind == history.Rename)
		if !expressible || !slices.Contains(kinds, r.Kind) {
			continue
		}
		r.API, r.Expiry = history.S3, history.Expiry{}
		if r.Kind == history.Append {
			r.Offset = seen.Size
		}
		return r
	}
}
