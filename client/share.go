package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// Share is a URL that reads one file, or the files under a prefix, without a token.
type Share struct {
	// URL is at the cluster's first gateway. That of a prefix reads a file once the rest of its key is added, percent-encoded.
	URL string `json:"url"`
	// Path is the URL without its scheme and host. It works at any gateway or load balancer.
	Path    string    `json:"path"`
	Expires time.Time `json:"expires"`
}

// Share signs a URL for all keys that begin with a prefix, those written later too. It lasts for up to
// a year, and ends sooner if the client's key is revoked or rotated. It allows no listing or search.
func (c *Client) Share(ctx context.Context, bucket, prefix string, life time.Duration) (Share, error) {
	return c.share(ctx, bucket+"/"+prefix, "", life)
}

// Share is [Client.Share] for this name alone. The URL reads whichever file has the name at the time.
func (f File) Share(ctx context.Context, life time.Duration) (Share, error) {
	return f.client.share(ctx, f.String(), "file&", life)
}

func (c *Client) share(ctx context.Context, name, query string, life time.Duration) (Share, error) {
	share, err := decode[Share](ctx, c, &request{
		method: http.MethodPost, path: "/v1/shares/" + name, query: query + "seconds=" + strconv.FormatInt(wholeSeconds(life), 10),
		token: c.cluster.Token, header: http.Header{},
	})
	if err == nil {
		share.URL = c.gateways[0] + share.Path
	}
	return share, err
}
