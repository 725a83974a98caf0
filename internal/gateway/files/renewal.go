package files

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// A term is renewed after renewalPause. A renewal that has failed is tried again after renewalRetry.
const renewalPause, renewalRetry = 30 * time.Second, 5 * time.Second

// renewal keeps a write's term from ending while its body arrives, which may take longer than a receipt
// lasts. If the write has a key, a renewal needs a look for its receipt, and one that is found is kept.
type renewal struct {
	*router
	name string
	// key is nil if the write cannot be a repeat, and refusalKey if no 412 can bind it.
	key, refusalKey []byte

	mu      sync.Mutex
	term    meta.Term
	receipt *catalog.Receipt
	// cancel stops the timer, and is nil once the body is in.
	cancel func()
}

func (ro *router) beginRenewal(w *write) *renewal {
	r := &renewal{router: ro, name: w.request.Name, term: w.term}
	if w.request.IdempotencyKey != "" {
		r.key, r.refusalKey = w.key[:], w.refusalKey()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cancel = ro.rt.AfterFunc(max(w.term.Start()+renewalPause-ro.rt.Elapsed(), 0), r.renew)
	return r
}

// end returns the term as it now stands, and the receipt of an earlier attempt if one was found.
func (r *renewal) end() (meta.Term, *catalog.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cancel()
	r.cancel = nil
	return r.term, r.receipt
}

func (r *renewal) renew() {
	r.mu.Lock()
	term := r.term
	r.mu.Unlock()
	asked := r.rt.Elapsed()
	if term.Over(entry.ShardOfName(r.name, r.meta.Shards())) {
		return
	}
	receipt, err := r.recall(context.Background(), r.name, r.key, r.refusalKey, &term)

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.cancel == nil:
	case err != nil:
		r.cancel = r.rt.AfterFunc(renewalRetry, r.renew)
	case receipt != nil:
		r.receipt = receipt
	default:
		r.term.Renew(asked)
		r.cancel = r.rt.AfterFunc(renewalPause, r.renew)
	}
}

// recall looks for a key's receipt in a name's shard, and in those that the name leads or has lately led to.
func (ro *router) recall(ctx context.Context, name string, key, refusalKey []byte, term *meta.Term) (*catalog.Receipt, error) {
	if key == nil {
		return nil, nil
	}
	shards := []uint32{entry.ShardOfName(name, ro.meta.Shards())}
	for i := 0; i < len(shards); i++ {
		recall := &catalog.Recall{Key: key, RefusalKey: refusalKey, Name: name, Deadline: term.Times(shards[i]).Deadline}
		result, err := ro.meta.Do(ctx, shards[i], &catalog.Command{Kind: &catalog.Command_Recall{Recall: recall}})
		switch {
		case err != nil:
			return nil, err
		case result.Outcome != catalog.Outcome_OUTCOME_DONE:
			return nil, refusal(result)
		case result.Receipt != nil:
			return result.Receipt, nil
		}
		if pointer := result.Binding.GetPointer(); pointer != nil && !slices.Contains(shards, entry.ShardOf(pointer.File)) {
			shards = append(shards, entry.ShardOf(pointer.File))
		}
		for _, previous := range result.Binding.GetPreviousShards() {
			if !slices.Contains(shards, previous.Shard) {
				shards = append(shards, previous.Shard)
			}
		}
	}
	return nil, nil
}
