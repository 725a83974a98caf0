package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/client/balance"
)

// appendsWorthARequest is how many appends a batch must have for each cell before it is split by cell.
const appendsWorthARequest = 16

// CellStatus is a group of meta nodes that has its own shards and its own panel of stores.
type CellStatus struct {
	MetaNodes []string `json:"meta_nodes"`
	Panel     []string `json:"panel"`
	Shards    int      `json:"shards"`
	// ShardsAway of those have a replica in another cell, as they are on their way here or make up for a lost node.
	ShardsAway int `json:"shards_away"`
}

// pick leaves reads to any gateway, because the readers of one busy file could fill the links of a few.
func (c *Client) pick(r *request) *balance.Gateway {
	if r.writes() {
		return c.balancer.PickFor(r.writesTo)
	}
	return c.balancer.Pick()
}

func (c *Client) askCells(ctx context.Context, read func(io.Reader) error) error {
	gateway, began, result := c.pickAndAttempt(ctx, &request{method: http.MethodGet, path: balance.CellsPath, token: c.cluster.Token, header: http.Header{}})
	if result.report(gateway, time.Since(began)); result.err != nil {
		return result.err
	}
	defer result.response.Body.Close()
	return read(result.response.Body)
}

// inEachCell sends the entries of all cells side by side, and keeps the order within each. A few are sent together.
func (c *Client) inEachCell(entries []*batchEntry, send func([]*batchEntry)) {
	cells := c.balancer.Cells()
	if cells.Count() == 1 || len(entries) < appendsWorthARequest*cells.Count() {
		send(entries)
		return
	}
	parts := make([][]*batchEntry, cells.Count())
	for _, e := range entries {
		cell := cells.Of(e.name)
		parts[cell] = append(parts[cell], e)
	}
	var sending sync.WaitGroup
	for _, part := range parts {
		if len(part) > 0 {
			sending.Go(func() { send(part) })
		}
	}
	sending.Wait()
}

// nameForAll returns a name that shares its cell with all the entries, or "".
func (c *Client) nameForAll(entries []*batchEntry) string {
	cells := c.balancer.Cells()
	first := cells.Of(entries[0].name)
	if slices.ContainsFunc(entries, func(e *batchEntry) bool { return cells.Of(e.name) != first }) {
		return ""
	}
	return entries[0].name
}
