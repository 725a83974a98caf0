package httpapi

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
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

// layout streams its JSON, as a layout may have millions of extents.
func (x *exchange) layout() error {
	encoder, separator := json.NewEncoder(x.w), ""
	digest, err := x.Files.Layout(x.ctx, x.name, func(info *catalog.Info, e *entry.Entry) error {
		if err := x.admitRead(info); err != nil {
			return err
		}
		x.w.Header().Set("Content-Type", "application/json")
		x.answering = true
		_, err := fmt.Fprintf(x.w, `{"tier":%q,"links":%d,"extents":[`, tierNames[e.Tier], len(e.Links))
		return err
	}, func(piece files.PlacedExtent) error {
		line := extentJSON{
			Offset: piece.Offset, Length: piece.Length, Chunk: fmt.Sprintf("%x-%x", piece.Chunk.Slab, piece.Chunk.Offset),
			Stores: piece.Stores, Staged: piece.Chunk.Staged, Redundancy: piece.Chunk.Code.Label(),
			Encoding: "plain", StoredLength: piece.Length - piece.SavedBytes(),
		}
		if piece.Chunk.Compression != nil {
			line.Encoding = "zstd"
		}
		if piece.Until != entry.Never {
			line.Expires = new(formatTime(piece.Until))
		}
		_, _ = io.WriteString(x.w, separator) // A failed write fails the next too.
		separator = ","
		return encoder.Encode(line)
	})
	if err == nil {
		_, err = fmt.Fprintf(x.w, "],\"digest\":\"%x\"}\n", sha256.Sum256(digest))
	}
	return err
}
