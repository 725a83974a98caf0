package keyring

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

type idempotencyKeyOfContext struct{}

// WithIdempotencyKey gives an operator's command its key, for NewReceipt to find.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, idempotencyKeyOfContext{}, key)
}

// NewReceipt returns what a command to the root group carries so that it takes effect
// once. It ties an idempotency key to the context's sender and to all that a URL says. A
// request without a key gets a random one, which makes the gateway's own retries safe.
func NewReceipt(ctx context.Context, rt task.Runtime, request, idempotencyKey string, body []byte) *roster.Receipt {
	given, _ := ctx.Value(idempotencyKeyOfContext{}).(string)
	if idempotencyKey = cmp.Or(idempotencyKey, given); idempotencyKey == "" {
		idempotencyKey = fmt.Sprint(rt.Random(), rt.Random())
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", From(ctx).Namespace(), request, idempotencyKey))
	return &roster.Receipt{Key: key[:], Fingerprint: xxhash.Sum64(body)}
}
