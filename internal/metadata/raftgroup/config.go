// Package raftgroup hosts many Raft groups on one node. They share one fsynced
// log, one key-value store and one stream of envelopes to each peer.
//
// Raft trusts every disk to remember what it acknowledged. This package does
// not: a replica that has restarted counts for less until it is confirmed (see
// Standing), and a gate keeps from the Raft library whatever it must not count.
//
// Each group has one mutex. Whoever steps the group also drains what that
// produced into three queues that never block: the log writer's, the outbox
// and the group's applier's.
package raftgroup

import (
	"context"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

// Machine is one replica's state machine. One goroutine at a time calls its methods.
type Machine interface {
	// Apply carries out a command, deterministically, on the group's own keys, all but the key {0}.
	// now is the leader's stamp, raised so that it never falls, or zero if the leader
	// could not tell the time. The result goes to the proposer. The command may be kept, but not changed.
	Apply(w kv.Writer, index uint64, now time.Time, command []byte) any
	// Recover is called when the group goes on from old disks at the operator's word.
	// Counters that must never repeat a value go on from floor.
	Recover(w kv.Writer, floor uint64)
	// Applied is called after each run of Apply calls, once any new view will
	// hold them, and before their proposers are answered.
	Applied()
	// Flush writes back cached state after one or more runs, before their batch commits.
	// It may come before the last run's Applied.
	Flush(w kv.Writer)
}

// Config is what a Host is made from.
type Config struct {
	ID      uint64
	Runtime task.Runtime
	Network rpc.Network
	// Dir holds the log.
	Dir disk.Dir
	// Store holds every group's keys. Nothing else may write to it.
	Store  kv.Store
	Logger *slog.Logger
	// Address returns "" for a node that it does not know.
	Address func(node uint64) string
	// Name is what an operator calls a node, or "" if that is not known.
	Name func(node uint64) string
	// NewMachine is called for each replica that has state, at Open and after
	// a snapshot has replaced that state.
	NewMachine func(group uint32, state kv.Reader) Machine
	// CheckCommand and CheckRecord say why a machine would not understand a command, or a
	// key and value of a snapshot. Such a command is not proposed. If another replica
	// has committed it all the same, the host halts. Without them, all is understood.
	CheckCommand func(group uint32, command []byte) error
	CheckRecord  func(group uint32, key, value []byte) error
	// Founding lists the voters of groups to create if this disk does not have
	// them. It is nil except at a cluster's first start.
	Founding map[uint32][]uint64
	// MayVote reports whether this node, to the best of a knowledge that outlives
	// its disk, has a vote in a group. It is asked only for a replica that is
	// not confirmed, and must not block.
	MayVote func(group uint32) bool
	// AskWitnesses returns, in a bounded time, what others have seen of the groups' logs.
	AskWitnesses func(context.Context) WitnessReport
	// SegmentBytes is how far the log grows before the store is flushed and the
	// log starts over. Zero means 64 MiB.
	SegmentBytes int64
	// RetainBytes is how much of the log each group keeps in memory beyond
	// that, to spare a lagging follower a snapshot. Zero means 8 MiB.
	RetainBytes int64
}

const (
	defaultSegmentBytes = 64 << 20
	defaultRetainBytes  = 8 << 20

	// MaxCommandBytes bounds one command.
	MaxCommandBytes = 16 << 20

	// maxGroups bounds the replicas that peers can make a host create.
	maxGroups = 4096
)
