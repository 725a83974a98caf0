package inspect

import (
	"context"
	"math"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Status is the cluster at a glance.
type Status struct {
	Healthy      bool         `json:"healthy"`
	Problems     []Problem    `json:"problems"`
	Nodes        []NodeStatus `json:"nodes"`
	Files        int64        `json:"files"`
	LogicalBytes int64        `json:"logical_bytes"`
	StoredBytes  int64        `json:"stored_bytes"`
	WrittenBytes int64        `json:"written_bytes"`
	// CompressionSavedBytes is how much less than LogicalBytes one copy of all files takes.
	CompressionSavedBytes int64 `json:"compression_saved_bytes"`
	GarbageBytes          int64 `json:"garbage_bytes"`
	TrashFiles            int64 `json:"trash_files"`
	TrashBytes            int64 `json:"trash_bytes"`
	// SilentShards did not answer, and are missing from the totals.
	SilentShards int `json:"silent_shards"`
	// EndangeredSlabs have fewer than three good copies, or lack a fragment.
	EndangeredSlabs int64 `json:"endangered_slabs"`
	// OutdatedGroups do not start, because their folders are older than the stores', or another founding's.
	OutdatedGroups int                   `json:"outdated_groups"`
	Buckets        []string              `json:"buckets"`
	Repack         RepackStatus          `json:"repack"`
	Cold           ColdStatus            `json:"cold"`
	Backups        []client.BackupStatus `json:"backups"`
	Version        VersionStatus         `json:"version"`
	Cells          []client.CellStatus   `json:"cells"`
	Zones          *client.ZonesStatus   `json:"zones,omitempty"`
}

// NodeStatus is one node.
type NodeStatus struct {
	Name        string   `json:"name"`
	Role        string   `json:"role"`
	Rack        string   `json:"rack"`
	Zone        string   `json:"zone,omitempty"`
	Class       string   `json:"class,omitempty"` // A store's: "ssd" or "hdd".
	Up          bool     `json:"up"`
	Leads       int      `json:"leads"`
	CPUSeconds  float64  `json:"cpu_seconds"`
	MemoryBytes int64    `json:"memory_bytes"`
	StoredBytes int64    `json:"stored_bytes"`
	FreeBytes   int64    `json:"free_bytes"`
	ServedBytes int64    `json:"served_bytes,omitempty"`
	Disk        string   `json:"disk,omitempty"`
	Draining    bool     `json:"draining,omitempty"`
	Appends     *Appends `json:"appends,omitempty"`
	// Release names the node's program, which speaks the versions from the oldest to the newest. They are empty if it is not up.
	Release       string `json:"release,omitempty"`
	OldestVersion uint32 `json:"oldest_version,omitempty"`
	NewestVersion uint32 `json:"newest_version,omitempty"`
}

var diskTrouble = map[roster.Disk]string{
	roster.Disk_DISK_FULL: "full", roster.Disk_DISK_FAILED: "failed", roster.Disk_DISK_FOREIGN: "foreign",
	roster.Disk_DISK_UNUSABLE: "unusable", roster.Disk_DISK_STALLED: "stalled",
}

// diskOf returns the state of a node's disk. The report may be nil.
func diskOf(node *roster.Node, report *Report) roster.Disk {
	if report.GetForeign() {
		return roster.Disk_DISK_FOREIGN
	} else if report.GetScratchFull() {
		return roster.Disk_DISK_FULL
	}
	return node.Disk
}

// RepackStatus sums the shards' repack queues and counters.
type RepackStatus struct {
	Paused         bool             `json:"paused"`
	BacklogFiles   int64            `json:"backlog_files"`
	OverdueSeconds float64          `json:"overdue_seconds"`
	Committed      int64            `json:"committed"`
	Refused        int64            `json:"refused"`
	RefusedByCause map[string]int64 `json:"refused_by_cause"`
	BytesWritten   int64            `json:"bytes_written"`
}

// Status works whatever is down, and says what it could not learn.
func (in Inspector) Status(ctx context.Context) Status {
	seen := in.observe(ctx)
	// A change of leader takes milliseconds, and is no trouble if a second look finds it over.
	if len(seen.problems()) > 0 && !slices.Contains(seen.reports, nil) && task.Sleep(ctx, in.Runtime, secondLook) {
		seen = in.observe(ctx)
	}
	status := Status{Problems: seen.problems(), Repack: RepackStatus{RefusedByCause: map[string]int64{}}}
	status.Healthy, status.Cold = len(status.Problems) == 0, newColdStatus(seen.roster)
	status.Buckets, status.Version = seen.roster.Buckets, seen.version()
	scans, _ := seen.slabScans()
	status.EndangeredSlabs = scans.UnderReplicatedSlabs
	status.Backups, status.Cells = backupsOf(seen.summaries[0]), cellsOf(seen.roster)
	status.Zones = seen.zones()
	for _, report := range Objections(seen.roster, seen.reports) {
		if report.Objection >= timeline.Objection_OBJECTION_OUTDATED {
			status.OutdatedGroups++
		}
	}
	leaders, slow := Leaders(seen.reports), seen.slowDisks()
	for i, node := range seen.roster.Nodes {
		report := seen.reports[i]
		line := NodeStatus{
			Name: node.Name, Role: node.Role, Rack: node.Rack, Zone: node.Zone, Class: string(node.Class()), Up: report != nil, CPUSeconds: report.GetCpuSeconds(),
			MemoryBytes: report.GetMemoryBytes(), StoredBytes: report.GetStoredBytes(), FreeBytes: report.GetFreeBytes(), ServedBytes: report.GetServedBytes(),
			Disk: diskTrouble[diskOf(node, report)], Draining: node.Draining(), Appends: report.GetAppends(),
			Release: report.GetRelease(), OldestVersion: report.GetOldestVersion(), NewestVersion: report.GetNewestVersion(),
		}
		if slow[i] && line.Disk == "" {
			line.Disk = "slow"
		}
		for _, group := range report.GetGroups() {
			if group.Group != roster.RootGroup && leaders[group.Group] == group {
				line.Leads++
			}
		}
		status.Nodes, status.StoredBytes = append(status.Nodes, line), status.StoredBytes+line.StoredBytes
	}
	for _, answer := range seen.summaries {
		if answer != nil {
			status.add(answer.Summary, answer.Lateness())
		} else {
			status.SilentShards++
		}
	}
	return status
}

func (s *Status) add(shard *catalog.Summary, overdue time.Duration) {
	s.Files += shard.Files
	s.LogicalBytes += min(shard.SumOfSizes(), math.MaxInt64-s.LogicalBytes)
	s.WrittenBytes += shard.WrittenBytes
	s.CompressionSavedBytes += shard.SavedBytes
	s.GarbageBytes += shard.GarbageBytes
	s.TrashFiles += shard.TrashFiles
	s.TrashBytes += shard.TrashBytes
	s.Cold.add(shard)
	r := &s.Repack
	r.Paused = r.Paused || shard.RepackPaused
	r.BacklogFiles += shard.BacklogFiles
	r.OverdueSeconds = max(r.OverdueSeconds, overdue.Seconds())
	r.Committed += shard.Swaps
	r.BytesWritten += shard.RepackedBytes
	for input, count := range shard.Refusals {
		if r.Refused += count; count > 0 {
			r.RefusedByCause[entry.Input(input).String()] += count
		}
	}
}
