// Package budget divides a node's memory. Whatever grows with the load, such as a cache, a log or a queue, has a
// share in one table, and waits, spills to disk or is refused beyond that. A node with little memory is slower, and stays up.
package budget

const (
	mib = 1 << 20
	// LeastBytes is the least memory that a node of any role needs. With less, it has the shares of this much.
	LeastBytes = 1 << 30
	// sharedPerGiB is what a role's shares may add up to. The rest is for garbage, and for the program's code, its
	// sockets' buffers and its dirty pages, which a cgroup counts too.
	sharedPerGiB = 704 * mib
)

// Memory is the bytes beyond which the kernel would kill a node.
type Memory int64

// NoLimit gives each share its most.
const NoLimit Memory = 0

// Share is one use of a node's memory.
type Share struct {
	// It grows in proportion to the node's memory, until more would gain nothing.
	mibPerGiB, mostMiB int64
}

// Of returns the bytes of a share.
func (m Memory) Of(s Share) int64 { return m.Scale(s, s.mostMiB*mib) }

// Scale shrinks a quantity by as much as a share is below its most. It is for bounds in other units than bytes, and for parts of a share.
func (m Memory) Scale(s Share, most int64) int64 {
	if m == NoLimit {
		return most
	}
	gib := float64(max(m, LeastBytes)) / LeastBytes
	return int64(float64(most) * min(gib*float64(s.mibPerGiB)/float64(s.mostMiB), 1))
}
