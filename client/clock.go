package client

import (
	"context"
	"net/http"
	"time"
)

// Time returns the cluster's, rounded down to a second, or zero if the gateway cannot tell it. It takes the admin token.
func (c *Client) Time(ctx context.Context) (time.Time, error) {
	r := c.adminRequest(http.MethodGet, "/v1/census")
	r.query, r.wholeAnswer = "cluster", true
	response, err := c.do(ctx, r)
	if err != nil {
		return time.Time{}, err
	}
	told, _ := http.ParseTime(response.Header.Get("Quarry-Time"))
	return told, response.Body.Close()
}
