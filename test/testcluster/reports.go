package testcluster

import "time"

// Status is the answer of GET /v1/status.
type Status struct {
	Healthy      bool         `json:"healthy"`
	Nodes        []NodeStatus `json:"nodes"`
	Files        int64        `json:"files"`
	LogicalBytes int64        `json:"logical_bytes"`
	StoredBytes  int64        `json:"stored_bytes"`
	WrittenBytes int64        `json:"written_bytes"`
	Repack       struct {
		BacklogFiles   int64            `json:"backlog_files"`
		Committed      int64            `json:"committed"`
		Refused        int64            `json:"refused"`
		BytesWritten   int64            `json:"bytes_written"`
		Paused         bool             `json:"paused"`
		OverdueSeconds float64          `json:"overdue_seconds"`
		RefusedByCause map[string]int64 `json:"refused_by_cause"`
	} `json:"repack"`
	Cold struct {
		Redundancy   string `json:"redundancy"`
		Reason       string `json:"reason"`
		StripedBytes int64  `json:"striped_bytes"`
		SavedBytes   int64  `json:"saved_bytes"`
		WaitingFiles int64  `json:"waiting_files"`
	} `json:"cold"`
	Problems []struct{ What, Doing, Advice string } `json:"problems"`
}

// NodeStatus is one node's line in the status.
type NodeStatus struct {
	Name        string  `json:"name"`
	Role        string  `json:"role"`
	Up          bool    `json:"up"`
	Leads       int     `json:"leads"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes int64   `json:"memory_bytes"`
	StoredBytes int64   `json:"stored_bytes"`
}

// Node returns the line of that node, or a zero one.
func (s Status) Node(name string) NodeStatus {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node
		}
	}
	return NodeStatus{}
}

// Fsck is the answer of POST /v1/fsck.
type Fsck struct {
	Files                 int64   `json:"files"`
	MissingChunks         int64   `json:"missing_chunks"`
	ShortLivedChunks      int64   `json:"short_lived_chunks"`
	UnderReplicatedChunks int64   `json:"under_replicated_chunks"`
	OrphanChunks          int64   `json:"orphan_chunks"`
	OrphanBytes           int64   `json:"orphan_bytes"`
	OldestOrphanSeconds   float64 `json:"oldest_orphan_seconds"`
	DeadBytes             int64   `json:"dead_bytes"`
	PinnedBytes           int64   `json:"pinned_bytes"`
}

// Layout is the answer of GET ?layout.
type Layout struct {
	Extents []Extent `json:"extents"`
	Tier    string   `json:"tier"`
	Links   int      `json:"links"`
	Digest  string   `json:"digest"`
}

// Extent is one piece of a layout.
type Extent struct {
	Offset     int64      `json:"offset"`
	Length     int64      `json:"length"`
	Chunk      string     `json:"chunk"`
	Stores     []string   `json:"stores"`
	Redundancy string     `json:"redundancy"`
	Expires    *time.Time `json:"expires"`

	Encoding     string `json:"encoding"`
	StoredLength int64  `json:"stored_length"`
}
