package policy

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
)

const (
	// logPause lies between two lines of the log about one peer and one reason.
	logPause = time.Minute
	// A mismatch is reported for several heartbeats after it was last seen.
	mismatchLife = 15 * time.Second
	maxRefusals  = 4096
)

// refusals are those that a node has lately made or met.
type refusals struct {
	rt     task.Runtime
	logger *slog.Logger

	mu     sync.Mutex
	latest map[refusalKey]refusalRecord
}

type refusalKey struct {
	peer   string
	reason rpc.Reason
}

type refusalRecord struct {
	message          string
	seenAt, loggedAt time.Duration
}

func (r *refusals) note(event, peer string, refusal *rpc.Refusal) {
	const longestMessage = 512
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil || len(r.latest) >= maxRefusals {
		r.latest = map[refusalKey]refusalRecord{}
	}
	key, now := refusalKey{peer, refusal.Reason}, r.rt.Elapsed()
	record, known := r.latest[key]
	record.message, record.seenAt = refusal.Message[:min(len(refusal.Message), longestMessage)], now
	if !known || now-record.loggedAt >= logPause {
		record.loggedAt = now
		r.logger.Warn(event, "peer", peer, "cause", record.message)
	}
	r.latest[key] = record
}

// Mismatches returns the peers that were lately found to speak another version of the protocol.
func (g *Guard) Mismatches() (mismatches []*inspect.Mismatch) {
	r := &g.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range slices.SortedFunc(maps.Keys(r.latest), func(a, b refusalKey) int { return cmp.Compare(a.peer, b.peer) }) {
		if record := r.latest[key]; key.reason == rpc.Incompatible && r.rt.Elapsed()-record.seenAt < mismatchLife {
			mismatches = append(mismatches, &inspect.Mismatch{Node: key.peer, Refusal: record.message})
		}
	}
	return mismatches
}

// Watch returns a network on which the guard hears how this node's own calls are refused, and checks their answers.
func (g *Guard) Watch(network rpc.Network) rpc.Network { return watched{network, g} }

type watched struct {
	rpc.Network
	guard *Guard
}

func (w watched) Call(ctx context.Context, target string, route rpc.Route, request, response rpc.Message) error {
	err := w.Network.Call(ctx, target, route, request, checked(route, response))
	if refusal, ok := errors.AsType[*rpc.Refusal](err); ok {
		peer, _ := rpc.ParseTarget(target)
		w.guard.refusals.note("another node refused a call", peer.Name, refusal)
		// On any other node's word, one store could stop every node that calls it.
		if peer.Role == string(config.Meta) && (refusal.Reason == rpc.Removed || refusal.Reason == rpc.Duplicate) {
			w.guard.exclusion.note(peer.Name, refusal)
		}
	}
	return err
}

// Exclusion says why the cluster has no place for this node, or is nil. Nobody gives such
// a node a roster, so it usually learns this from a meta node's refusal.
func (g *Guard) Exclusion() *rpc.Refusal {
	return cmp.Or(g.exclusion.confirmed(g.Members.Roster().Corroboration()), g.checkMembership(g.self.Certified()))
}

// exclusion is what meta nodes have said against this node. The word of one is not enough, as it may have been removed itself.
type exclusion struct {
	mu       sync.Mutex
	refusers []string
	latest   *rpc.Refusal
}

func (e *exclusion) note(peer string, refusal *rpc.Refusal) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.latest = refusal; !slices.Contains(e.refusers, peer) {
		e.refusers = append(e.refusers, peer)
	}
}

func (e *exclusion) confirmed(needed int) *rpc.Refusal {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.refusers) < needed {
		return nil
	}
	return e.latest
}
