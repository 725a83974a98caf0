package leaders

import "time"

// Measurements are all that one decision goes by. Durations and loads that are not known are zero.
type Measurements struct {
	// Now is the node's monotonic clock.
	Now  time.Duration
	Self Node
	// Peers are the nodes that vote in some group of this one, and have been heard lately.
	Peers  []Node
	Groups []Group

	// Loaded is set if the node writes often enough for its measures to be more than a few samples.
	Loaded bool
	// Stuck is set while its log or its state machines have finished nothing for a second or more.
	Stuck bool
	// CutOff is set if its panel of stores has left a probe unanswered for half a second.
	CutOff bool
	// Entries counts what its replicas have committed so far. It is zero while the node catches up.
	Entries uint64
	// Bytes is how many its log has taken in the last second.
	Bytes float64
	// Commits counts the proposals that it has had in the last second, and LateCommits those that their senders have called late.
	Commits, LateCommits int
	// CallTime is how long its clients' commits have taken in the last second, on average.
	CallTime time.Duration
}

// Node is what every meta node measures of itself.
type Node struct {
	ID uint64
	// Stalled is for how long its machine has stood still in the last StallWindow, without the longest stall.
	// It is zero once the stalls have ended.
	Stalled time.Duration
	// LogTime is how long a write to its log takes, and Trip a round trip to the nearer half of its peers.
	LogTime, Trip time.Duration
	// WakeDelay is how long a timer waits behind its other work, on average.
	WakeDelay time.Duration
	// Cores is how much CPU it uses.
	Cores float64
	// LongWaits is the share of its goroutines that have waited long for a thread in the last second.
	LongWaits float64
	// ReachesPanel is set if the stores have just answered its probe.
	ReachesPanel bool
	// Stance is that of a peer's last Verdict.
	Stance
}

// StallWindow is how long a stall counts.
const StallWindow = 4 * time.Second

// Stance is the part of a Verdict that a node tells its peers.
type Stance struct {
	// Rests is set if it would rather not lead.
	Rests bool
	// A group gathers while any of its voters is Busy and none is Crowded. So it does not matter which of them leads.
	Busy, Crowded bool
	Limit         Limit
}

// Limit is the load at which one leader was too few.
type Limit struct {
	// Cores is the CPU that the cell's nodes used then, on average, and Bytes is as in Measurements. Neither would do alone:
	// rounds cost about as much CPU when they are half empty, and reads add no bytes.
	Cores, Bytes float64
	// Left is for how much longer that is remembered.
	Left time.Duration
}

// Group is one of the node's replicas.
type Group struct {
	ID     uint32
	Leader uint64
	// Planned are the members that it should have, with the preferred leader first. Without them, only sickness moves it.
	Planned []uint64
	// Gathers is set if it may share a leader with the others.
	Gathers bool

	// The rest is set only if this node leads it. Able are the other voters that could take over at once.
	Able []uint64
	// Damaged is set if this replica cannot read all of its state.
	Damaged bool
}
