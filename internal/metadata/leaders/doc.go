// Package leaders decides which meta node should lead each group. It does no I/O and reads no clock: a node gives
// its Judge what it has measured of itself and heard from its peers, and gets the groups to hand over, with reasons.
// Only a group's leader moves it. A wrong decision costs time, and never a right answer.
//
// # Sick leaders
//
// An unwell follower costs nothing, because a quorum does without it. An unwell leader sets the p99 of all its groups.
// A leader is sick if its machine stands still, its disk is slow or hangs, its link is slow, or it cannot reach the
// stores that a peer reaches. Every node measures these in the same way, whether it leads or not, and a leader is
// sick only while it is several times worse than most of its peers. So nobody moves if all are slow.
// Under a light load it is also sick if its clients often find it later than other leaders, which takes longer to show.
//
// A sick leader hands its groups over within three seconds, and then rests: for a minute, and twice as long each
// further time. A resting node is handed a group only by a sick leader that has no better choice.
//
// # One leader or several
//
// Each leader's rounds cost every replica an fsync and some packets. So the shards of a busy cell gather at the node
// that leads most, and stay until the cell has been calm for ten minutes. An idle cell has nothing to share, and each
// group is led by its first replica.
//
// If the one leader runs short of CPU and its commits are late, the shards are spread again. The cell then remembers
// its CPU and its rate of writes, and keeps the shards spread whenever both are about as high. They gather half a
// minute after the load has fallen. The memory passes from node to node, so it outlives a restart, and it ends a
// quarter of an hour after the last shortage.
package leaders
