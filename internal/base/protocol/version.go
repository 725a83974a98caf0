// Package protocol says which messages this program understands: the versions that it
// speaks with other nodes, and a strict check of encoded messages against their schema.
package protocol

// A version numbers all that nodes say to each other, put into a Raft log, and write to their disks. A cluster has one
// version, which only rises, and a program speaks several. It uses nothing of a version that its cluster has not reached,
// so it can run beside older programs, and give way to one again. CONTRIBUTING.md says how to add a version.
const (
	// First is the version of a cluster that has recorded none.
	First = 8 + iota
	// Trash lets buckets keep what is deleted or replaced.
	Trash
	// Safeguards changes how commands are applied where the version before it could lose data or answer wrongly.
	Safeguards
	// LiveArchive is the version of the last release. Each of its features is asked for by a name of its own.
	LiveArchive
	// Hardening is the version after the last release. Each of its changes is asked for by a name of its own.
	Hardening

	// afterNewest stays last.
	afterNewest
)

const (
	// Version is the newest that this program speaks.
	Version = afterNewest - 1
	// Oldest is the oldest. A cluster of an earlier one must stop all its nodes to move to this program.
	Oldest = LiveArchive
)

// Other features have come with the version Trash. Each is asked for by its own name.
const (
	// LimitedKeys lets a key have a prefix, an expiry, or the right to create.
	LimitedKeys = Trash
	// Quotas has shards count what each bucket has, and refuse to add to one that is full.
	Quotas = Trash
	// ObjectTags lets files have S3's tags.
	ObjectTags = Trash
	// CompressedRows lets appends be rows of one command although they are compressed differently.
	CompressedRows = Trash
)

// These features come with the version LiveArchive.
const (
	// RecoveryQuestions has a recovery ask the operator about the removals that only one store speaks of.
	RecoveryQuestions = LiveArchive

	// SingleRepacks lets a busy file gather a large extent's worth of appends, so that they are repacked only once.
	SingleRepacks = LiveArchive

	// ConfinedToAName ends a follow through one file's shared URL at any rename, also to a name that begins with the old one.
	ConfinedToAName = LiveArchive

	// KeptRefusals has a 412 bind every attempt with the same idempotency key and conditions.
	KeptRefusals = LiveArchive

	// MassExpiries has a shard tell its reclaimer that very many files have expired.
	MassExpiries = LiveArchive

	// AuditTrail lets a cluster refuse the changes that have no line in its audit trail.
	AuditTrail = LiveArchive

	// GuardedMoves refuses an S3 delete by a key that was served an earlier version of the file.
	GuardedMoves = LiveArchive

	// SlidingRules has a rule without an anchor count from a file's last append.
	SlidingRules = LiveArchive

	// Zones lets racks stand in zones.
	Zones = LiveArchive

	// Retention lets rules make files append-only for a time.
	Retention = LiveArchive

	// PrefixFeeds has shards note the names that files lose, and tell what has changed under a prefix.
	PrefixFeeds = LiveArchive

	// PublicAccessBlocks lets a bucket store S3's public access block.
	PublicAccessBlocks = LiveArchive

	// CORSRules lets a bucket limit the methods and headers of its web origins.
	CORSRules = LiveArchive

	// S3Documents lets a bucket keep S3's settings as they were put.
	S3Documents = LiveArchive

	// RefusedPipelines refuses a bulk request that names a pipeline, unless its bucket ignores them.
	RefusedPipelines = LiveArchive

	// HotFiles lets a replica keep the files that are being appended to out of its key-value store, and save them in a side file.
	HotFiles = SideFiles

	// LargeSlabs has holds record when their bytes came, will go and began to die, and lets an operator ask for deleted bytes to leave the disks.
	LargeSlabs = LiveArchive

	// SelfScrub has each store scrub its own copies, and name the damaged ones beside its inventory digests.
	SelfScrub = LiveArchive

	// PagedLayouts has a shard send a file's extents as one encoded page.
	PagedLayouts = LiveArchive

	// WholeLines has ingest stage lines of over a MiB, store Loki's without the escapes of their senders, and take more spellings of a record in JSON.
	WholeLines = LiveArchive

	// PrimedStaging lets a staged record be compressed against a primer in its slab.
	PrimedStaging = LiveArchive

	// LineIndexes has repacks write an index for searches into their chunks, and lets rules ask for one.
	LineIndexes = LiveArchive

	// SharedSearches lets a gateway ask the others for help with a large search.
	SharedSearches = LiveArchive

	// FormerAccess has a store tell a recovery which keys and nodes had ended in the timeline that it has witnessed.
	FormerAccess = LiveArchive

	// SideFiles lets a shard keep parts of its state, such as its receipts, in files beside the key-value store.
	SideFiles = LiveArchive

	// FollowerLag has a follower tell its leader how far it is behind with applying.
	FollowerLag = LiveArchive

	// ResultRows has a shard answer the appends that came as rows in rows.
	ResultRows = LiveArchive

	// ShortRows leaves out of an append's row what the last foretells, and lets rows differ in their conditions and expiries.
	ShortRows = LiveArchive

	// BriefWitnesses lets a store answer that it has just what it was told, and not repeat that.
	BriefWitnesses = LiveArchive

	// ShortRings lets a store leave out of its ring the entries that it has just saved. It learns of that by a request that allows a brief answer.
	ShortRings = BriefWitnesses

	// ComparedLeaders has followers tell their leader how their own machines fare.
	ComparedLeaders = LiveArchive

	// CommonGrid has a gateway tell a leader that other gateways start their batches at the same moments.
	CommonGrid = LiveArchive
)

// raisingTheFormat lists the versions that have each raised disk.FormatVersion by one.
var raisingTheFormat = []uint32{Trash, LiveArchive}
