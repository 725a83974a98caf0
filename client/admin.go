package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strings"
)

// Status is the state of a cluster.
type Status struct {
	// Healthy says that every node is up and caught up, and that all data has its full redundancy.
	Healthy      bool         `json:"healthy"`
	Problems     []Problem    `json:"problems"`
	Nodes        []NodeStatus `json:"nodes"`
	Files        int64        `json:"files"`
	LogicalBytes int64        `json:"logical_bytes"`
	StoredBytes  int64        `json:"stored_bytes"`
	// WrittenBytes is all that users ever committed.
	WrittenBytes int64 `json:"written_bytes"`
	// CompressionSavedBytes is how much less than LogicalBytes one copy of all files takes.
	CompressionSavedBytes int64 `json:"compression_saved_bytes"`
	// GarbageBytes are needed by no file, and lie in slabs that are still held.
	GarbageBytes int64 `json:"garbage_bytes"`
	// TrashFiles counts those of the Files that are in a trash. TrashBytes is the part of StoredBytes that purging them would free.
	TrashFiles int64 `json:"trash_files"`
	TrashBytes int64 `json:"trash_bytes"`
	// SilentShards did not answer, and are missing from the totals.
	SilentShards int `json:"silent_shards"`
	// EndangeredSlabs have fewer than three good copies, or lack a fragment.
	EndangeredSlabs int64 `json:"endangered_slabs"`
	// OutdatedGroups counts the metadata groups that do not start, because the meta nodes'
	// folders are older than the stores', or another founding's. See [Client.AcceptLoss].
	OutdatedGroups int            `json:"outdated_groups"`
	Buckets        []string       `json:"buckets"`
	Repack         RepackStatus   `json:"repack"`
	Cold           ColdStatus     `json:"cold"`
	Backups        []BackupStatus `json:"backups"`
	// Cells has one element unless the cluster has ten meta nodes or more.
	Cells   []CellStatus  `json:"cells"`
	Version VersionStatus `json:"version"`
	// Zones is nil in a cluster without any.
	Zones *ZonesStatus `json:"zones,omitempty"`
}

// ColdStatus is the state of the cold tier.
type ColdStatus struct {
	// Redundancy is what cold data is given now. Reason says why, unless that is "6+3".
	Redundancy string `json:"redundancy"`
	Reason     string `json:"reason,omitempty"`
	// StripedBytes is the live data in stripes, and SavedBytes how much more three copies of it would take.
	StripedBytes int64 `json:"striped_bytes"`
	SavedBytes   int64 `json:"saved_bytes"`
	// WaitingFiles are cold, but kept in copies until there are stores enough.
	WaitingFiles int64 `json:"waiting_files"`
}

// Problem is something wrong, what the cluster is doing about it, and what its operator should do.
type Problem struct {
	What   string `json:"what"`
	Doing  string `json:"doing"`
	Advice string `json:"advice"`
}

// NodeStatus is the state of one node.
type NodeStatus struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	Rack  string `json:"rack"`
	Zone  string `json:"zone,omitempty"`
	Class string `json:"class,omitempty"` // A store's: "ssd" or "hdd".
	Up    bool   `json:"up"`
	// Leads is how many metadata shards the node leads.
	Leads       int     `json:"leads"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes int64   `json:"memory_bytes"`
	StoredBytes int64   `json:"stored_bytes"`
	FreeBytes   int64   `json:"free_bytes"`
	ServedBytes int64   `json:"served_bytes,omitempty"` // What a store has sent to readers since it started.
	// Disk is "full", "failed", "unusable", "stalled", "slow", "foreign" or empty.
	Disk     string        `json:"disk,omitempty"`
	Draining bool          `json:"draining,omitempty"`
	Appends  *AppendCounts `json:"appends,omitempty"`
	// Release names the node's program, which speaks the versions from the oldest to the newest. They are empty if it is not up.
	Release       string `json:"release,omitempty"`
	OldestVersion uint32 `json:"oldest_version,omitempty"`
	NewestVersion uint32 `json:"newest_version,omitempty"`
}

// AppendCounts is what a gateway has acknowledged in the seconds since it started.
type AppendCounts struct {
	Seconds float64 `json:"seconds"`
	Count   int64   `json:"count"`
	// Requests counts those that took up to each bound, and last those that took longer.
	BoundsSeconds []float64 `json:"bounds_seconds"`
	Requests      []uint64  `json:"requests"`
}

// RepackStatus is the state of background repacking.
type RepackStatus struct {
	Paused       bool  `json:"paused"`
	BacklogFiles int64 `json:"backlog_files"`
	// OverdueSeconds is how late the longest-waiting due file is.
	OverdueSeconds float64          `json:"overdue_seconds"`
	Committed      int64            `json:"committed"`
	Refused        int64            `json:"refused"`
	RefusedByCause map[string]int64 `json:"refused_by_cause"`
	BytesWritten   int64            `json:"bytes_written"`
}

// FsckReport compares the metadata with what the stores really hold.
type FsckReport struct {
	Files         int64 `json:"files"`
	MissingChunks int64 `json:"missing_chunks"`
	// ShortLivedChunks would expire before a file that needs them.
	ShortLivedChunks      int64 `json:"short_lived_chunks"`
	UnderReplicatedChunks int64 `json:"under_replicated_chunks"`
	// OrphanChunks are stored but named by no file. Young ones are routine.
	OrphanChunks        int64 `json:"orphan_chunks"`
	OrphanBytes         int64 `json:"orphan_bytes"`
	OldestOrphanSeconds int64 `json:"oldest_orphan_seconds"`
	// DeadBytes lie unused between live chunks; PinnedBytes are kept only for readers.
	DeadBytes   int64 `json:"dead_bytes"`
	PinnedBytes int64 `json:"pinned_bytes"`
	// Unreadable is nil if no file was found so.
	Unreadable *Unreadable `json:"unreadable,omitempty"`
}

// Unreadable is a page of the files of which some bytes cannot be read.
type Unreadable struct {
	Files []UnreadableFile `json:"files"`
	// Next is empty on the last page, and otherwise for [Client.FsckAfter].
	Next string `json:"next,omitempty"`
	// DoubtfulStores are down or may have other folders, and so may yet have those bytes. While there are any, no file counts as lost.
	DoubtfulStores []string `json:"doubtful_stores"`
}

// UnreadableFile is one of them.
type UnreadableFile struct {
	FileID string   `json:"file_id"`
	Names  []string `json:"names"`
	// Trashed says that it is in the trash, under its FileID, and that its name may be another file's by now.
	Trashed bool `json:"trashed,omitempty"`
	// Lost says that some of its bytes are on no store for certain, and not merely out of reach.
	Lost bool `json:"lost"`
	// Ranges cover all of its bytes that were found unreadable.
	Ranges []ByteRange `json:"ranges"`
}

// ByteRange is a part of a file.
type ByteRange struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Status needs the admin token, as do all requests about the cluster itself.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return decode[Status](ctx, c, c.adminRequest(http.MethodGet, "/v1/status"))
}

// Fsck checks every file, and changes nothing.
func (c *Client) Fsck(ctx context.Context) (FsckReport, error) { return c.FsckAfter(ctx, "") }

// FsckAfter is another [Client.Fsck], with the page of unreadable files that an earlier one's [Unreadable.Next] leads to.
func (c *Client) FsckAfter(ctx context.Context, next string) (FsckReport, error) {
	r := c.adminRequest(http.MethodPost, "/v1/fsck")
	if next != "" {
		r.query = "after=" + url.QueryEscape(next)
	}
	r.slowAnswer = true
	return decode[FsckReport](ctx, c, r)
}

// AcceptLoss has a cluster go on from outdated metadata, and gives up all that was written
// since. It returns once the meta nodes have been told; [Client.Status] shows when they are back.
// It is [ErrRefused], and does nothing, while one store speaks of a removal that this would undo. The message names each.
func (c *Client) AcceptLoss(ctx context.Context) error { return c.AcceptLossWith(ctx, Removals{}) }

// Removals answer a refusal of [Client.AcceptLoss], with the names from its message. The confirmed ones are made again, which cannot be undone.
type Removals struct{ Confirmed, Denied []string }

// AcceptLossWith is [Client.AcceptLoss] with those answers.
func (c *Client) AcceptLossWith(ctx context.Context, removals Removals) error {
	r := c.adminRequest(http.MethodPost, "/v1/recover")
	r.query = "accept-loss"
	if len(removals.Confirmed) > 0 {
		r.query += "&confirm-removal=" + queryList(removals.Confirmed)
	}
	if len(removals.Denied) > 0 {
		r.query += "&deny-removal=" + queryList(removals.Denied)
	}
	return c.confirm(ctx, r)
}

// queryList leaves out the spaces that people type after commas. No node's name has one.
func queryList(names []string) string {
	return url.QueryEscape(strings.ReplaceAll(strings.Join(names, ","), " ", ""))
}

// PauseRepacking stops background repacking. [File.Repack] still works.
func (c *Client) PauseRepacking(ctx context.Context) error {
	return c.confirm(ctx, c.adminChange(http.MethodPost, "/v1/repack/pause"))
}

// ResumeRepacking starts background repacking again.
func (c *Client) ResumeRepacking(ctx context.Context) error {
	return c.confirm(ctx, c.adminChange(http.MethodPost, "/v1/repack/resume"))
}

// adminChange is an adminRequest that takes effect once, however often it is repeated.
func (c *Client) adminChange(method, path string) *request {
	r := c.adminRequest(method, path)
	r.header.Set(idempotencyHeader, rand.Text())
	return r
}

func (c *Client) adminRequest(method, path string) *request {
	return &request{method: method, path: path, token: cmp.Or(c.cluster.AdminToken, c.cluster.Token), header: http.Header{}}
}
