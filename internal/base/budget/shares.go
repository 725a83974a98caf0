package budget

import "fmt"

// role sums up the shares of one kind of node.
type role struct{ mibPerGiB int64 }

var gateway, meta, repacker, store role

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
	Searches = gateway.share(128, 1536)
	// AuditTrail is the lines that wait to be written.
	AuditTrail = gateway.share(16, 32)
	// Documents is the XML bodies of S3 requests, once parsed.
	Documents = gateway.share(32, 128)
	// HeldAnswers wait for earlier ones on their connection.
	HeldAnswers = gateway.share(8, 64)
	// RequestedRepacks is the windows and the rounds of the repacks and rescues that a gateway makes itself.
	RequestedRepacks = gateway.share(64, 1280)
)

// A meta node's shares.
var (
	// StoreCache is the key-value store's blocks and memtables.
	StoreCache = meta.share(48, 200)
	// RecordCache is the names, entries and holds that the shards have used lately.
	RecordCache = meta.share(16, 64)
	// DecodedRecords is the latest of those, decoded.
	DecodedRecords = meta.share(32, 2048)
	// RecentChanges is the names that have lately changed, for those who follow a prefix.
	RecentChanges = meta.share(16, 1024)
	// HotFiles is the files that are being appended to. Half of it is for the versions of them that open views keep alive.
	HotFiles = meta.share(80, 384)
	// Applying is the records that long runs of commands have decoded, as in a replay.
	Applying = meta.share(64, 4096)
	// WriteBack is what has been applied, and has yet to reach the store.
	WriteBack = meta.share(96, 2048)
	// UnflushedLog is the committed entries that the store would lack after a crash, so it bounds a replay too.
	UnflushedLog = meta.share(96, 1024)
	// KeptLog is the entries before those, which each replica keeps in case a peer lags.
	KeptLog = meta.share(32, 384)
	// AbsentLog is what a leader keeps beyond that for replicas that lag or are down, and CatchUpLog for those that it has sent a snapshot.
	AbsentLog  = meta.share(32, 1024)
	CatchUpLog = meta.share(96, 2048)
	// Receipts is their index. The rest of it lies in files, which the kernel caches as it can.
	Receipts = meta.share(48, 16<<10)
	// Watches is the gateways' calls that wait for a file to change. Beyond it, they ask again and again.
	Watches = meta.share(48, 512)
)

// A repacker's shares.
var (
	// Windows is the extents of the files that wait for their round.
	Windows = repacker.share(256, 2048)
	// Rounds is the bytes that are being read, compressed and written.
	Rounds = repacker.share(320, 1280)
)

// Transfers is a store's one share: the bytes that wait to be written, and those that its readers have yet to take.
var Transfers = store.share(512, 16<<10)

// share adds a row to a role's table, and asserts that the table still fits.
func (r *role) share(mibPerGiB, mostMiB int64) Share {
	if r.mibPerGiB += mibPerGiB; r.mibPerGiB*mib > sharedPerGiB {
		panic(fmt.Sprintf("a role's shares add up to %d MiB in each GiB", r.mibPerGiB))
	}
	return Share{mibPerGiB, mostMiB}
}
