// Package placement chooses the stores for a slab's copies, and plans where the
// groups' replicas and the stores' bytes should move.
//
// The stores stand in fixed rings, in which neighbours are in different
// zones and racks, and a slab goes to neighbours in one ring. So a cluster uses few
// of all possible copysets, and disks that fail together rarely share a slab. The
// rings grow in number with the stores, so that more of them help with each repair.
//
// # Classes of disk
//
// Each class of store has rings of its own. Staging slabs are placed in those of the SSDs, and all others in those of
// the hard disks. A write leaves its class only if the roster shows too few stores there, one has failed it, or it
// has timed out twice (class.go).
//
// Rebalancing moves bytes that belong on hard disks off an SSD once they take 1 % of it, while the hard disks are
// less than three quarters full. So a cluster of SSDs that gets hard disks moves its archive to them. Only a stripe
// that is wider than the hard disks allow keeps some fragments on the SSDs.
//
// # Cells
//
// Cells are only a plan in the roster, and no answer depends on it. The root group's leader makes it (cells.go):
//
//   - There are as many cells as fit, if each can stand the loss of a rack as well as the whole cluster could. Each
//     gets shards in proportion to its nodes. Nodes and groups keep their cells where they can.
//   - A group moves to its home one replica at a time, like any other move, and is never more exposed to a rack
//     meanwhile. A cell that has lost a node borrows others until that is back or replaced.
//   - A group takes the panel of the cell in which it should be led, by the two commits of any change of panel.
//     Between those it needs a majority of both panels, so no acknowledged write is ever without witnesses.
//
// # Zones
//
// One zone has at most:
//
//   - One of three copies, or two while a zone is down or slow. They lie on different hosts and racks.
//   - Three fragments of 6+3, or two of 4+2. No two share a host, if that can be avoided.
//   - A minority of a group's replicas, and of its panel. They span as many racks as they can.
//
// The wait for a zone that is away ends when most of its stores are up. The others then have the usual minute.
// A zone that was never wholly down is repaired like any other set of stores.
//
// Once the operator calls a zone lost, its data is rebuilt in the others. If two zones are left, they no longer
// promise to outlive one, and with under nine stores their stripes are repacked into a narrower code. The zone is
// lost until at least three of its stores, and half of them, are back or replaced, or most of them are up, or
// all the others are drained.
package placement
