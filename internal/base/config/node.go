// Package config describes a cluster, and gives each of its nodes an identity
// that lives outside the node's data directory.
package config

import (
	"time"

	"fernhill.example/quarry/internal/base/rpc"
)

// Role is what a node does.
type Role string

// The roles.
const (
	Meta     Role = "meta"
	Store    Role = "store"
	Gateway  Role = "gateway"
	Repacker Role = "repacker"
)

// Node is all that a process needs to know to take its place in a cluster.
type Node struct {
	// ID is unique in the cluster and never zero. Meta nodes use it in Raft.
	ID   uint64 `json:"id"`
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Serial and RevivedAt are those of its Member.
	Serial    uint64 `json:"serial,string,omitempty"`
	RevivedAt int64  `json:"revived_at,omitempty"`
	// Rack is the node's failure domain.
	Rack string `json:"rack"`
	// Zone counts only when the node joins. From then on the cluster has it.
	Zone string `json:"zone,omitempty"`
	// Class is a store's. It may be changed while the store is stopped.
	Class Class `json:"class,omitempty"`
	// Address is where other nodes reach this one, and Listen what it binds for them.
	Address string `json:"address"`
	Listen  string `json:"listen"`
	// HTTPListen serves /metrics and /healthz, and on a gateway the public API.
	HTTPListen string `json:"http_listen"`
	// S3Listen is where a gateway serves S3.
	S3Listen string `json:"s3_listen,omitempty"`
	// PublicTLS makes a gateway serve both over TLS.
	PublicTLS bool `json:"public_tls,omitempty"`
	// PublicNames are a gateway's.
	PublicNames
	Secrets
	// WitnessKey is a meta node's. It seals what the stores are told of the metadata, so that they cannot make that up.
	WitnessKey string `json:"witness_key,omitempty"`

	// Contacts are meta nodes, each an rpc.Target, to ask for the cluster, should its founders be gone.
	Contacts []string `json:"contacts,omitempty"`
	// FormerMetaNodes are the founders that had been removed or revived when this identity was written.
	FormerMetaNodes []NodeRecord `json:"former_meta_nodes,omitempty"`

	Cluster Cluster `json:"cluster"`
}

// Certified is the identity that the node's certificate states.
func (n Node) Certified() rpc.Identity {
	return rpc.Identity{ID: n.ID, Name: n.Name, Role: string(n.Role), Serial: n.Serial, RevivedAt: n.RevivedAt}
}

// Cluster is what is fixed when a cluster is founded.
type Cluster struct {
	ID     string `json:"id"`
	Shards int    `json:"shards"`
	// Replicas is how many meta nodes hold each shard.
	Replicas          int           `json:"replicas"`
	ExpiryGranularity time.Duration `json:"expiry_granularity_ns"`
	// Founders are the nodes that the cluster began with. Others join later.
	Founders []Founder `json:"founders"`
}

// Founder is a node that the cluster began with.
type Founder struct {
	ID      uint64 `json:"id"`
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	Rack    string `json:"rack"`
	Zone    string `json:"zone,omitempty"`
	Class   Class  `json:"class,omitempty"`
	Address string `json:"address"`
}
