package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// The states of a [ZoneStatus].
const (
	ZoneUp = "up"
	// ZoneAway has no store that is up. The cluster waits for it, and does not make its data anew.
	ZoneAway = "away"
	// ZoneLost has been given up. See [Client.GiveUpZone].
	ZoneLost = "lost"
)

// ZonesStatus says whether a cluster could do without any one of its zones.
type ZonesStatus struct {
	// Redundant says that it would lose nothing, and go on serving. Otherwise Gaps has a sentence for each reason.
	Redundant bool     `json:"redundant"`
	Gaps      []string `json:"gaps"`
	// These count what one zone has too much of, although there are three or more: slabs, metadata groups, and groups' panels.
	BoundSlabs  int64 `json:"bound_slabs"`
	BoundGroups int   `json:"bound_groups"`
	BoundPanels int   `json:"bound_panels"`
	// Imbalance is a sentence if the zones' sizes differ so much that disk space will go unused.
	Imbalance string       `json:"imbalance,omitempty"`
	Zones     []ZoneStatus `json:"zones"`
}

// ZoneStatus is the state of one zone.
type ZoneStatus struct {
	Name      string   `json:"name"`
	State     string   `json:"state"`
	Racks     []string `json:"racks"`
	Stores    int      `json:"stores"`
	MetaNodes int      `json:"meta_nodes"`
	// NodesDown counts all roles. The bytes are those of the stores that answer.
	NodesDown   int   `json:"nodes_down"`
	StoredBytes int64 `json:"stored_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
}

// SetZones puts racks into zones, given the racks of each, and leaves other racks where they are. The cluster
// then moves its data to suit. It is [ErrRefused] if a rack with a store or a meta node would have no zone.
func (c *Client) SetZones(ctx context.Context, racksIn map[string][]string) error {
	body, err := json.Marshal(map[string]any{"zones": racksIn})
	if err != nil {
		return err
	}
	r := c.adminChange(http.MethodPut, "/v1/zones")
	r.body = bytesPayload(body)
	return c.confirm(ctx, r)
}

// ClearZones takes all racks out of their zones.
func (c *Client) ClearZones(ctx context.Context) error {
	return c.confirm(ctx, c.adminChange(http.MethodDelete, "/v1/zones"))
}

// GiveUpZone has the cluster stop waiting for a zone, and make anew in the others what that had.
// It is [ErrRefused] while one of the zone's stores is up.
func (c *Client) GiveUpZone(ctx context.Context, zone string) error {
	r := c.adminChange(http.MethodPost, "/v1/zones/"+zone)
	r.query = "lost"
	return c.confirm(ctx, r)
}
