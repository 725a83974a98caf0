package entry

// The id of a lease's holder is drawn anew at each start of a process. Its lowest bits
// are those of its node's id, so that no node can use or end another's lease.
const holderNodeMask = 1<<16 - 1

// NewHolder returns an id, never zero, for a holder on a node.
func NewHolder(node, random uint64) uint64 {
	return 1<<63 | random&^holderNodeMask | node&holderNodeMask
}

// HolderIsOn reports whether a holder's id belongs to a node.
func HolderIsOn(holder, node uint64) bool { return holder != 0 && (holder^node)&holderNodeMask == 0 }
