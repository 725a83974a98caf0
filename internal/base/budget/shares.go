package budget

import "fmt"

// role sums up the shares of one kind of node.
type role struct{ mibPerGiB int64 }

var gateway, meta role

// A gateway's shares. docs/limits.md has the names under which operators see them.
var (
	Connections = gateway.share(128, 512)
	Writes      = gateway.share(32, 256)
	Batches     = gateway.share(32, 256)
	Ingest      = gateway.share(64, 512)
	Decoding    = gateway.share(32, 256)
	Reads       = gateway.share(64, 512)
	Uploads     = gateway.share(48, 512)
	ReadAhead   = gateway.share(24, 256)
	Follows     = gateway.share(16, 128)
	// Searches is all that they hold: segments, decoders, surroundings and results.
	Searches = gateway.share(128, 1024)
	// AuditTrail is the lines that wait to be written.
	AuditTrail = gateway.share(16, 32)
	// Documents is the XML bodies of S3 requests, once parsed.
	Documents = gateway.share(32, 128)
	// HeldAnswers wait for earlier ones on their connection.
	HeldAnswers = gateway.share(8, 32)
	// RequestedRepacks is the rounds of the repacks and rescues that a gateway makes itself.
	RequestedRepacks = gateway.share(64, 512)
)

// A meta node's shares.
var (
	// StoreCache is the key-value store's blocks and memtables.
	StoreCache = meta.share(56, 200)
)

// share adds a row to a role's table, and asserts that the table still fits.
func (r *role) share(mibPerGiB, mostMiB int64) Share {
	if r.mibPerGiB += mibPerGiB; r.mibPerGiB*mib > sharedPerGiB {
		panic(fmt.Sprintf("a role's shares add up to %d MiB in each GiB", r.mibPerGiB))
	}
	return Share{mibPerGiB, mostMiB}
}
