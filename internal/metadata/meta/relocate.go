package meta

import (
	"sync"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

// relocations are the new addresses that meta nodes and stores have announced and the roster
// lacks. The root group may need such a node as a voter or a witness before it can record anything.
type relocations struct {
	mu     sync.Mutex
	byNode map[uint64]relocation
}

// relocation holds only as long as the roster has the old address.
type relocation struct{ from, to string }

func (r *relocations) hear(account *roster.Node, current *roster.Roster) {
	if account.GetRole() != string(config.Meta) && !isWitness(account.GetRole()) {
		return
	}
	known := current.Node(account.Name)
	if known == nil || current.ConflictingNode(account) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byNode == nil {
		r.byNode = map[uint64]relocation{}
	}
	r.byNode[account.Id] = relocation{known.Target(), account.Target()}
}

// find returns where a node of the roster is reached, or "" for nil.
func (r *relocations) find(node *roster.Node) string {
	recorded := node.Target()
	r.mu.Lock()
	defer r.mu.Unlock()
	if moved := r.byNode[node.GetId()]; moved.from == recorded {
		return moved.to
	}
	return recorded
}

// address is where this node's replicas reach a peer.
func (s *Server) address(node uint64) string {
	return s.relocations.find(s.client.Roster().NodeByID(node))
}
