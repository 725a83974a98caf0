package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"fernhill.example/quarry/client/balance"
)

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

func (c *Client) inEachCell(entries []*batchEntry, send func([]*batchEntry)) {
	balance.InEachCell(c.balancer, entries, func(e *batchEntry) string { return e.name }, func(part []*batchEntry, name string) {
		for _, e := range part {
			e.goesWith = name
		}
		send(part)
	})
}
