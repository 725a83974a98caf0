package catalog

// Encode returns the batch as it goes into a shard's log.
func (b *Batch) Encode() []byte { return appendEncoded(nil, b) }

// Decode undoes Encode. A replica uses a Decoder instead.
func (b *Batch) Decode(encoded []byte) error { return b.UnmarshalVT(encoded) }
