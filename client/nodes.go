package client

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
)

// The states of a [Member].
const (
	InService = "in service"
	Draining  = "draining"
	// Drained holds nothing, and can be removed.
	Drained = "drained"
)

// Membership is who is in a cluster, and what is on the move.
type Membership struct {
	Nodes   []Member `json:"nodes"`
	Removed []string `json:"removed"`
	// Replicas is how many meta nodes should hold each metadata group.
	Replicas     int `json:"replicas"`
	MovingGroups int `json:"moving_groups"`
	// GroupsSettled says that no group moves, and that none is about to.
	GroupsSettled bool `json:"groups_settled"`
	// UnevenBytes is what the present round of rebalancing set out to move.
	UnevenBytes int64 `json:"uneven_bytes"`
}

// Member is one node of a [Membership].
type Member struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Rack    string `json:"rack"`
	Zone    string `json:"zone,omitempty"`
	Class   string `json:"class,omitempty"` // A store's: "ssd" or "hdd".
	Address string `json:"address"`
	Up      bool   `json:"up"`
	State   string `json:"state"`
	// Replicas and Leads count a meta node's groups, the root group among them.
	Replicas    int   `json:"replicas"`
	Leads       int   `json:"leads"`
	StoredBytes int64 `json:"stored_bytes"`
	// CopiesLeft on a draining store leaves out the shards that have yet to count theirs.
	CopiesLeft      int64 `json:"copies_left"`
	UncountedShards int   `json:"uncounted_shards"`
	// CopiesKept of those left have been replaced, and stay until their successors are known to be true.
	CopiesKept int64 `json:"copies_kept"`
	// FolderMarked says that a store started on an empty folder or an old copy, for which the operator has not vouched.
	FolderMarked bool `json:"folder_marked"`
}

// Node returns the member of that name.
func (m Membership) Node(name string) (Member, bool) {
	for _, node := range m.Nodes {
		if node.Name == name {
			return node, true
		}
	}
	return Member{}, false
}

// Members lists the cluster's nodes.
func (c *Client) Members(ctx context.Context) (Membership, error) {
	return decode[Membership](ctx, c, c.adminRequest(http.MethodGet, "/v1/nodes"))
}

// Drain begins to move all that a node holds to the others. It is [ErrRefused] if
// they could not keep the cluster's redundancy.
func (c *Client) Drain(ctx context.Context, node string) error {
	return c.changeNode(ctx, node, "drain")
}

// Undrain takes a draining or drained node back into service.
func (c *Client) Undrain(ctx context.Context, node string) error {
	return c.changeNode(ctx, node, "undrain")
}

func (c *Client) changeNode(ctx context.Context, node, change string) error {
	r := c.adminChange(http.MethodPost, "/v1/nodes/"+node)
	r.query = change
	return c.confirm(ctx, r)
}

// RemoveNode takes a node out of the cluster for good. It is [ErrRefused] unless the node is [Drained],
// and for a store whose disk may have the last copy of something.
func (c *Client) RemoveNode(ctx context.Context, node string) error {
	return c.confirm(ctx, c.adminChange(http.MethodDelete, "/v1/nodes/"+node))
}

// RemoveNodeAcceptingLoss is [Client.RemoveNode], but gives up what only a store's disk may have.
// A store that is down need only be [Draining].
func (c *Client) RemoveNodeAcceptingLoss(ctx context.Context, node string) error {
	r := c.adminChange(http.MethodDelete, "/v1/nodes/"+node)
	r.query = "accept-loss"
	return c.confirm(ctx, r)
}

// IssuedIdentity is a node as authority.json has it.
type IssuedIdentity struct {
	ID         uint64 `json:"id"`
	Name       string `json:"name"`
	Role       string `json:"role"`
	Serial     uint64 `json:"serial,string"`
	Address    string `json:"address"`
	HTTPListen string `json:"http_listen"`
}

// RevokeIdentity removes a node that has never joined. It is [ErrRefused] for one that has.
func (c *Client) RevokeIdentity(ctx context.Context, identity IssuedIdentity) error {
	body, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	r := c.adminChange(http.MethodPost, "/v1/nodes/"+identity.Name)
	r.query, r.body = "revoke", bytesPayload(body)
	return c.confirm(ctx, r)
}

// SetReplicas begins to give each metadata group 3 or 5 replicas.
func (c *Client) SetReplicas(ctx context.Context, count int) error {
	r := c.adminChange(http.MethodPut, "/v1/replicas")
	r.query = "count=" + strconv.Itoa(count)
	return c.confirm(ctx, r)
}
