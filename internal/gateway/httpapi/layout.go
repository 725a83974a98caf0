package httpapi

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/codec"
)

type extentJSON struct {
	Offset     int64    `json:"offset"`
	Length     int64    `json:"length"`
	Chunk      string   `json:"chunk"`
	Stores     []string `json:"stores"`
	Expires    *string  `json:"expires"`
	Staged     bool     `json:"staged,omitempty"`
	Redundancy string   `json:"redundancy"`

	Encoding     string `json:"encoding"`
	StoredLength int64  `json:"stored_length"`
}

// conceal leaves out all that tells how well a staged record was compressed. That depends on what its writer has put into
// other files, so a key that may not read those could test guesses of their text.
// The places of its neighbours would tell its length too, and so would any digest of those.
// Hence both are hashed with the chunk's MACs, which have a random key.
func (line *extentJSON) conceal(chunk *entry.Chunk) {
	place := sha256.Sum256(append([]byte(line.Chunk), chunk.Macs...))
	line.Chunk, line.StoredLength = fmt.Sprintf("%x-%x", chunk.Slab, place[:8]), line.Length
}

// layout streams its JSON, as a layout may have millions of extents.
func (x *exchange) layout() error {
	encoder, separator, stagedMacs := json.NewEncoder(x.w), "", sha256.New()
	digest, err := x.Files.Layout(x.ctx, x.name, func(info *catalog.Info, e *entry.Entry) error {
		if err := x.admitRead(info); err != nil {
			return err
		}
		x.w.Header().Set("Content-Type", "application/json")
		x.answering = true
		_, err := fmt.Fprintf(x.w, `{"tier":%q,"links":%d,"extents":[`, tierNames[e.Tier], len(e.Links))
		return err
	}, func(extent files.PlacedExtent) error {
		line := extentJSON{
			Offset: extent.Offset, Length: extent.Length, Chunk: fmt.Sprintf("%x-%x", extent.Chunk.Slab, extent.Chunk.Offset),
			Stores: extent.Stores, Staged: extent.Chunk.Staged, Redundancy: extent.Chunk.Code.Label(),
			Encoding: "plain", StoredLength: extent.Length - extent.SavedBytes(),
		}
		if extent.Chunk.Staged && extent.Chunk.PlainLength() <= codec.MostPrimedBytes {
			line.Encoding = "staged" // Only its bytes tell which codec it has.
		} else if extent.Chunk.Compression != nil {
			line.Encoding = "zstd"
		}
		if extent.Chunk.Staged && x.caller.Scoped() {
			line.conceal(extent.Chunk)
			_, _ = stagedMacs.Write(extent.Chunk.Macs) // A hash takes all.
		}
		if extent.Until != entry.Never {
			line.Expires = new(formatTime(extent.Until))
		}
		_, _ = io.WriteString(x.w, separator) // A failed write fails the next too.
		separator = ","
		return encoder.Encode(line)
	})
	if err == nil {
		_, _ = stagedMacs.Write(digest)
		_, err = fmt.Fprintf(x.w, "],\"digest\":\"%x\"}\n", stagedMacs.Sum(nil))
	}
	return err
}
