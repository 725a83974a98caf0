package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// Share is a URL that reads the files under a prefix without a token.
type Share struct {
	// URL is at the cluster's first gateway. With the rest of a key added, percent-encoded, it reads that file.
	URL string `json:"url"`
	// Path is the URL without its scheme and host. It works at any gateway or load balancer.
	Path    string    `json:"path"`
	Expires time.Time `json:"expires"`
}

// Share signs a URL for all keys that begin with a prefix, those written later too. It lasts for up to
// a year, and ends sooner if the client's key is revoked or rotated. It allows no listing or search.
func (c *Client) Share(ctx context.Context, bucket, prefix string, life time.Duration) (Share, error) {
	share, err := decode[Share](ctx, c, &request{
		method: http.MethodPost, path: "/v1/shares/" + bucket + "/" + prefix, query: "seconds=" + strconv.FormatInt(wholeSeconds(life), 10),
		token: c.cluster.Token, header: http.Header{},
	})
	if err == nil {
		share.URL = c.gateways[0] + share.Path
	}
	return share, err
}
