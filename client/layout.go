package client

import (
	"context"
	"net/http"
	"time"
)

// Tier is the class of storage that a file's bytes belong on.
type Tier string

// The tiers.
const (
	Hot  Tier = "hot"
	Cold Tier = "cold"
)

// Layout says how a file is stored.
type Layout struct {
	Extents []Extent `json:"extents"`
	Tier    Tier     `json:"tier"`
	Links   int      `json:"links"`
	// Digest covers everything that a repack of the whole file would consume.
	Digest string `json:"digest"`
}

// Extent is a range of a file that lies in one chunk.
type Extent struct {
	Offset int64    `json:"offset"`
	Length int64    `json:"length"`
	Chunk  string   `json:"chunk"`
	Stores []string `json:"stores"`
	// Staged is set for a small write that no repack has moved yet.
	Staged bool `json:"staged,omitempty"`
	// Redundancy is "3 copies", or the data and parity fragments of a stripe, as in "6+3".
	Redundancy string `json:"redundancy"`
	// Expires is the end of the chunk's lifetime, or nil if it has none.
	Expires *time.Time `json:"expires"`
	// Encoding is "zstd" or "plain". StoredLength is the extent's share of its chunk, in one copy.
	// A Staged write of up to 64 KiB has "staged". A key that is limited to some buckets or a prefix is told only a Staged extent's Length.
	Encoding     string `json:"encoding"`
	StoredLength int64  `json:"stored_length"`
}

// Layout returns the layout of the current version.
func (f File) Layout(ctx context.Context) (Layout, error) {
	return decode[Layout](ctx, f.client, f.request(http.MethodGet, "layout"))
}

// SetTier sets the tier. The bytes follow in the background.
func (f File) SetTier(ctx context.Context, tier Tier, options ...WriteOption) (Info, error) {
	return f.describe(ctx, f.change(http.MethodPost, "tier="+escape(string(tier)), options))
}

// Repack merges the file's pieces now, and returns when that is done. If the
// file changes meanwhile other than by appends, it fails with [ErrInputsChanged].
func (f File) Repack(ctx context.Context) (Info, error) {
	r := f.request(http.MethodPost, "repack")
	r.slowAnswer = true
	return f.describe(ctx, r)
}
