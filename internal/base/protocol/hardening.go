package protocol

// RefusedRepeats has a shard remember when a refused attempt began, and stop the earlier attempts with its idempotency key.
const RefusedRepeats = Hardening

// SentFingerprints tells the repeat of a change of a bucket by what its client has sent, and not by the rules that a gateway makes of that.
const SentFingerprints = Hardening

// SharedScans has a gateway name the access key of each long layout that it reads, so that a meta node can share its views between keys.
const SharedScans = Hardening
