package entry

// These take the place of an import's CopyOf once a client has changed the file.
const (
	// ChangedCopy has been written to, or given a name.
	ChangedCopy = "changed"
	// RelabelledCopy has been given an expiry, tags, metadata or a tier.
	RelabelledCopy = "relabelled"
)
