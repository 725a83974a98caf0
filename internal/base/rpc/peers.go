package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// A restricted peer is one that must not be able to harm the server, however it behaves. All its
// connections share these bounds, and it takes nothing that other peers wait for.
const (
	// An honest client has five connections. The others are for those of its last run, until they time out.
	maxRestrictedConnections = 12
	maxRestrictedRecordBytes = 1 << 20
	maxRestrictedBulkCalls   = 8
	maxRestrictedCalls       = 1024
	maxRestrictedCallBytes   = 128 << 20
	maxRestrictedReplyBytes  = 64 << 20
	// decodedPerByte is about the most memory that one byte of a request takes once it is decoded and answered.
	decodedPerByte = 64

	// reviewPause is how long a connection may outlive the rights that it was opened with.
	reviewPause = 500 * time.Millisecond
)

// account is what the connections of one identity share.
type account struct {
	restricted bool
	// turns bounds its bulk calls, from their start until their replies are on their way.
	turns *flow.Limit
	// calls and replies are set if it is restricted. Otherwise each connection has its own.
	calls, replies *flow.Limit
	// connections has the oldest first.
	connections []connection
}

func newAccount(restricted bool) *account {
	rt := task.System()
	if !restricted {
		return &account{turns: flow.NewSemaphore(rt, maxBulkCalls)}
	}
	return &account{
		restricted: true, turns: flow.NewSemaphore(rt, maxRestrictedBulkCalls),
		calls: flow.NewSemaphore(rt, maxRestrictedCallBytes), replies: flow.NewSemaphore(rt, maxRestrictedReplyBytes),
	}
}

// weigh is what a request counts as.
func (a *account) weigh(bytes int) int64 {
	if a.restricted {
		return int64(max(bytes*decodedPerByte, maxRestrictedCallBytes/maxRestrictedCalls))
	}
	return weigh(bytes)
}

// accounts outlive their connections, as calls may. Only the authority makes identities, so there are few.
type accounts struct {
	restricts func(Identity) bool

	mu sync.Mutex
	of map[Identity]*account
}

// enter adds a connection. A restricted peer that has too many loses its oldest.
func (all *accounts) enter(who Identity, c connection) *account {
	all.mu.Lock()
	defer all.mu.Unlock()
	a := all.current(who)
	if a.restricted && len(a.connections) == maxRestrictedConnections {
		a.connections[0].close()
		a.connections = slices.Delete(a.connections, 0, 1)
	}
	a.connections = append(a.connections, c)
	return a
}

func (all *accounts) leave(a *account, c connection) {
	all.mu.Lock()
	defer all.mu.Unlock()
	a.connections = slices.DeleteFunc(a.connections, func(other connection) bool { return other == c })
}

// current returns a peer's account. If its rights have changed, its connections end and it gets a new one.
func (all *accounts) current(who Identity) *account {
	a, restricted := all.of[who], all.restricts(who)
	if a != nil && a.restricted == restricted {
		return a
	}
	if a != nil {
		for _, c := range a.connections {
			c.close()
		}
	}
	all.of[who] = newAccount(restricted)
	return all.of[who]
}

func (all *accounts) review(ctx context.Context) {
	task.Every(ctx, task.System(), reviewPause, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		for who, a := range all.of {
			if len(a.connections) > 0 {
				all.current(who)
			}
		}
	})
}
