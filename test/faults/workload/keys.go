package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
)

// secret is what the cluster tells of a new key.
type secret struct{ ID, Token, Secret string }

// useKeys makes one key after another. Each is used through every gateway and
// both doors from its first instant until well after it was revoked.
func (c *client) useKeys(ctx context.Context) {
	abroad := c.run + "-abroad"
	if c.command(ctx, http.MethodPut, "/v1/buckets/"+abroad, "", nil) != nil {
		return
	}
	for sleep(ctx, c.upTo(time.Second)) {
		key := history.Key{Right: []string{"read", "append", "write"}[c.random.IntN(3)]}
		var s secret
		if c.command(ctx, http.MethodPost, "/v1/keys", fmt.Sprintf(`{"name": "faults", "right": %q, "buckets": ["default"]}`, key.Right), &s) != nil {
			continue
		}
		key.ID = s.ID
		using, used := context.WithCancel(ctx)
		var mutex sync.Mutex
		parts := []func(*client){func(c *client) {
			defer used()
			c.revoke(ctx, &key)
		}}
		for _, gateway := range c.gateways {
			parts = append(parts, func(c *client) {
				for again := true; again; again = sleep(using, c.upTo(400*time.Millisecond)) {
					use := c.useKey(ctx, gateway.url, s, abroad)
					mutex.Lock()
					key.Uses = append(key.Uses, use)
					mutex.Unlock()
				}
			})
		}
		c.together(parts...)
		c.recorder.Record(history.Event{Key: &key})
	}
}

func (c *client) revoke(ctx context.Context, key *history.Key) {
	sleep(ctx, time.Second+c.upTo(4*time.Second))
	key.Revoking = c.recorder.Now()
	// A repeat finds the key gone.
	if err := c.command(ctx, http.MethodDelete, "/v1/keys/"+key.ID, "", nil); err == nil || errors.Is(err, statusError(http.StatusNotFound)) {
		key.Revoked = c.recorder.Now()
	}
	sleep(ctx, promise.RevocationLimit+3*time.Second)
}

// useKey tries something on a file outside all families.
func (c *client) useKey(ctx context.Context, gateway string, s secret, abroad string) history.Use {
	use := history.Use{
		Gateway: gateway, API: []history.API{history.Native, history.S3}[c.random.IntN(2)],
		Kind: []history.Kind{history.Get, history.Put, history.Append}[c.random.IntN(3)], Abroad: c.random.IntN(5) == 0,
	}
	bucket := "default"
	if use.Abroad {
		bucket = abroad
	}
	// The wait is short, so that a gateway which wakes from a pause finds recent requests too.
	exchange, hangUp := context.WithTimeout(ctx, firstTimeout)
	defer hangUp()
	request, err := c.newKeyRequest(exchange, use, s, "/"+bucket+"/"+c.prefix("keys")+s.ID)
	if err != nil {
		return use
	}
	use.Call = c.recorder.Now()
	response, err := c.http.Do(request)
	use.Return = c.recorder.Now()
	if err != nil {
		return use
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // the status was the answer
	if doubt(response.StatusCode, "") == nil {
		use.Status = response.StatusCode
	}
	return use
}

func (c *client) newKeyRequest(ctx context.Context, use history.Use, s secret, file string) (*http.Request, error) {
	method, body, query, header := http.MethodPut, "a record", "", http.Header{}
	switch {
	case use.Kind == history.Get:
		method, body = http.MethodGet, ""
	case use.Kind == history.Append && use.API == history.S3:
		header.Set("X-Amz-Write-Offset-Bytes", "0")
	case use.Kind == history.Append:
		method, query = http.MethodPost, "?append"
	}
	if use.API == history.S3 {
		return Credentials{AccessKey: s.ID, SecretKey: s.Secret}.signed(ctx, use.Gateway, method, file, header, []byte(body))
	}
	request, err := http.NewRequestWithContext(ctx, method, use.Gateway+"/v1/files"+file+query, strings.NewReader(body))
	if err == nil {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	return request, err
}
