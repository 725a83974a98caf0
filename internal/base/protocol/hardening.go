package protocol

// RefusedRepeats has a group remember when a refused attempt began, and stop the earlier attempts with its idempotency key.
const RefusedRepeats = Hardening

// SentFingerprints tells the repeat of a change of a bucket by what its client has sent, and not by the rules that a gateway makes of that.
const SentFingerprints = Hardening

// ComparedReach lets a gateway that reaches too few stores for a write ask the others whether they do, before it says that it is not ready.
const ComparedReach = Hardening

// SharedVitals has a meta node under load send its measures of itself to its peers, for the choice of leaders.
const SharedVitals = Hardening

// SharedScans has a gateway name the access key of each long layout that it reads, so that a meta node can share its views between keys.
const SharedScans = Hardening

// ListedRetention keeps a retained file's life and type, frees the markers of folders, and lets a copy in parts change a retained file's labels.
const ListedRetention = Hardening

// PowerlessGuests keeps a bucket that has only a link to a file from locking it, changing how it is stored, or reading it through a trash.
const PowerlessGuests = Hardening

// NamedClients refuses a client that does not name itself whatever could make it drop a retention or an index setting.
const NamedClients = Hardening

// BackupHistories has each index of a backup say which history of its cluster it belongs to.
const BackupHistories = Hardening

// CountedDoubts has a census say which files may have had an ambiguous record before Safeguards.
const CountedDoubts = Hardening

// Refills lets an admin put a file's lost bytes back, even into a retained one, if they match its chunks' records.
const Refills = Hardening

// ConfirmedReclaims has a reclaim wait for all that was deleted before it, and end only once each store has confirmed that those bytes are gone.
const ConfirmedReclaims = Hardening

// MostOfAZone ends the wait for a zone, or its loss, when most of its stores are up.
const MostOfAZone = Hardening

// JudgedChanges refuses a drain or a change of replicas if another has come since a gateway checked it.
const JudgedChanges = Hardening

// NamedRestripes has a shard's leader report the stripes that await a narrower code.
const NamedRestripes = Hardening

// NotedDownloads refuses an S3 delete by a key that has lately been served less of a growing file than it has now.
const NotedDownloads = Hardening

// SecondIndexEdition has an index know the fields within messages and more forms of time, and lets gateways share the searches that go by those.
const SecondIndexEdition = Hardening

// ByteSwaps lets a swap consume only a file's bytes, and take the file's expiry, links and tier as it finds them.
const ByteSwaps = Hardening

// NotedSilences has a shard record for how long its leaders have watched a lease go unrenewed.
const NotedSilences = Hardening

// DoubtedTimes dates the bytes that are written while a shard doubts the time by both bounds, and tells a listing of that doubt.
const DoubtedTimes = Hardening

// StagedLateness has a shard tell how late the staged bytes are that a long repack has yet to reach.
const StagedLateness = Hardening

// SkippedVersions has the roster list the versions that its timelines have skipped, so that a store knows when its own was lost.
const SkippedVersions = Hardening

// UnreadFiles has a backup's point list the ids of the files with lost bytes, so that the next round needs no scan to find them.
const UnreadFiles = Hardening

// KeptText has ingest decode a declared charset, read more forms of a record's time, and keep the unknown fields that stand in place of an OTLP value.
const KeptText = Hardening

// EntriesOnce has a leader send a witness only the stamps of the entries that it has sent before.
const EntriesOnce = Hardening

// CarriedReads lets a leader's call with entries also ask a witness what it has of other groups.
const CarriedReads = EntriesOnce

// GridClock has a leader tell its clock with the answer to a round, so that gateways whose own clocks differ still meet on one grid.
const GridClock = Hardening

// ShortHeads has a leader log a gateway's first append as a row, if the entry has one like it from another gateway.
const ShortHeads = Hardening
