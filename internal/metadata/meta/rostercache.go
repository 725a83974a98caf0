package meta

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/roster"
)

const rosterCacheFile = "roster"

// RosterCache keeps a node's roster with its identity, which outlives its data. The
// node then finds the root group after the founders have gone, and an old or empty
// data disk cannot make it believe that it is still in a group that it has left.
type RosterCache struct {
	Client *Client
	Dir    disk.Dir
	// Lender is set on a meta node. It lends the kept roster after a restart, when it may not have applied its log that far
	// and so cannot tell the stores of it. Therefore it keeps a roster only once it could lend it.
	Lender *Server
}

// Load gives the client the roster that was kept, if there is one. It comes before any Save.
func (c *RosterCache) Load() error {
	defer func() { c.Client.kept.Store(c.Client.Roster()) }()
	kept, err := KeptRoster(c.Dir)
	if kept != nil {
		c.Client.former.Store(kept.FormerAccess)
		c.Client.lost.Store(new(kept.LostAccess))
		kept.FormerAccess, kept.LostAccess = nil, nil
	}
	c.Client.adopt(kept)
	return err
}

// KeptRoster reads the roster in a node's identity. It is nil if there is none, or with an error.
func KeptRoster(identity disk.Dir) (*roster.Roster, error) {
	content, err := disk.ReadFile(identity, rosterCacheFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	kept := &roster.Roster{}
	if encoded, intact := disk.CutChecksum(content); !intact || kept.UnmarshalVT(encoded) != nil {
		return nil, fmt.Errorf("the file %q in the node's identity is damaged", rosterCacheFile)
	}
	return kept, nil
}

// Save writes the client's roster if its keys, buckets or anything else have been edited,
// a group has moved, or a node has joined, left or been revived, since the last time.
func (c *RosterCache) Save(ctx context.Context) error {
	current, kept := c.Client.Roster(), c.Client.kept.Load()
	if current.Rotations == kept.Rotations && current.Revocations == kept.Revocations && len(current.Nodes) == len(kept.Nodes) &&
		len(current.Removed) == len(kept.Removed) && revivals(current) == revivals(kept) &&
		slices.Equal(current.Buckets, kept.Buckets) && current.RuleSet.GetRevision() == kept.RuleSet.GetRevision() &&
		slices.EqualFunc(current.Groups, kept.Groups, (*roster.Group).EqualVT) &&
		current.EditedAt == kept.EditedAt && current.ClusterVersion == kept.ClusterVersion {
		return nil
	}
	if c.Lender != nil && !c.Lender.awaitLoan(ctx, current) {
		return nil // The next call tries again.
	}
	encoded := append(rpc.Marshal(current), rpc.Marshal(&roster.Roster{FormerAccess: c.Client.formerAccess(), LostAccess: c.Client.lostAccess()})...) // They decode as one.
	err := disk.Replace(c.Dir, rosterCacheFile, disk.WithChecksum(encoded))
	if err == nil {
		c.Client.kept.Store(current)
	}
	return err
}

// revivals changes whenever a node is revived.
func revivals(r *roster.Roster) (sum int64) {
	for _, n := range r.Nodes {
		sum += n.RevivedAt
	}
	return sum
}

// CachedRoster is the roster that the node would have after a restart.
func (c *Client) CachedRoster() *roster.Roster { return c.kept.Load() }
