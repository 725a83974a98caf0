package client

import "time"

// Description is all that a version of a file is, but for its bytes and its size. An export returns it, and an import takes it.
type Description struct {
	// Names are those in the file's own bucket, and GuestNames its links in others. Each is BUCKET/KEY.
	// An import gives the file one name, and heeds only whether it has none but guest names.
	Names      []string `json:"names,omitempty"`
	GuestNames []string `json:"guest_names,omitempty"`
	// RulingNames are the guest names whose buckets' rules count for the file's life, because a rename has taken it there.
	RulingNames []string `json:"ruling_names,omitempty"`
	// RulingPresumed says that an upgrade has only presumed such a rename. Those rules then never shorten the file's life.
	RulingPresumed bool `json:"ruling_presumed,omitzero"`
	// TrashAs is the last name that the file had in a bucket whose trash still takes it, or "?" if that is unknown.
	TrashAs string `json:"trash_as,omitempty"`
	// TrashAsGuest says that this name was a guest, so that its trash gets no right to the file.
	TrashAsGuest bool `json:"trash_as_guest,omitzero"`
	// Created is the time of the last put, and Modified that of the last change of content.
	Created  time.Time `json:"created"`
	Modified time.Time `json:"modified"`
	// Named is the time of the last link or rename, if there was one.
	Named time.Time `json:"named,omitzero"`
	// Lifetime is zero for a file that a request has made permanent.
	Lifetime Lifetime `json:"lifetime,omitzero"`
	Cold     bool     `json:"cold,omitzero"`
	// TierSet is when a request last set the tier.
	TierSet time.Time `json:"tier_set,omitzero"`
	// Headers are those that are kept with the file, such as content-type and S3's x-amz-meta-, in lower case.
	Headers map[string]string `json:"headers,omitempty"`
	// Tags are S3's.
	Tags map[string]string `json:"tags,omitempty"`
	// ETag, Checksums and Parts are those of content that was put through S3. The ETag has no quotes.
	ETag      string            `json:"etag,omitempty"`
	Checksums map[string]string `json:"checksums,omitempty"`
	Parts     []Parts           `json:"parts,omitempty"`
	// MD5, in hexadecimal, is that of content which was put through the HTTP API.
	MD5 string `json:"md5,omitempty"`
}

// Lifetime is what decides when a file expires. Without At and TTL it never does.
type Lifetime struct {
	At time.Time `json:"at,omitzero"`
	// TTL counts from the file's creation, or if it Slides from its last change of content.
	// It then also lives for LeastLife from its creation.
	TTL       time.Duration `json:"ttl_nanoseconds,omitzero"`
	Slides    bool          `json:"slides,omitzero"`
	LeastLife time.Duration `json:"least_life_nanoseconds,omitzero"`
	// Ruled says that the bucket's rules decide, so that a longer rule keeps the file. RuledAs is the name
	// whose rule counts, if the file has been linked or renamed. Ingested has rules count from the last write.
	Ruled    bool   `json:"ruled,omitzero"`
	RuledAs  string `json:"ruled_as,omitempty"`
	Ingested bool   `json:"ingested,omitzero"`
	// SlidesAs is a second name whose rule counts: it gave the TTL, and that of RuledAs gave LeastLife.
	SlidesAs string `json:"slides_as,omitempty"`
	// Retention counts from the last change of content, and outranks all of the above.
	Retention time.Duration `json:"retention_nanoseconds,omitzero"`
	// CreatedDoubt and ModifiedDoubt say how much later those moments may have been, if the cluster's clocks disagreed. The file is kept that much longer.
	CreatedDoubt  time.Duration `json:"created_doubt_nanoseconds,omitzero"`
	ModifiedDoubt time.Duration `json:"modified_doubt_nanoseconds,omitzero"`
}

// Parts is some consecutive parts of an upload that have one length.
type Parts struct {
	Count  int64 `json:"count"`
	Length int64 `json:"length"`
}

// AllNames returns the file's own names, and then its guest names.
func (d *Description) AllNames() []string {
	if len(d.GuestNames) == 0 {
		return d.Names
	}
	return append(d.Names[:len(d.Names):len(d.Names)], d.GuestNames...)
}
