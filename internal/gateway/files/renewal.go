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
	receipt, err := r.recall(context.Background(), &catalog.Recall{Key: r.key, RefusalKey: r.refusalKey, Name: r.name}, &term)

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
func (ro *router) recall(ctx context.Context, asked *catalog.Recall, term *meta.Term) (*catalog.Receipt, error) {
	if asked.Key == nil {
		return nil, nil
	}
	shards := []uint32{entry.ShardOfName(asked.Name, ro.meta.Shards())}
	for i := 0; i < len(shards); i++ {
		result, err := ro.recallIn(ctx, shards[i], asked, term)
		if err != nil || result.Receipt != nil {
			return result.GetReceipt(), err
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

// recallIn gives a Recall the times of a term, and commits it in one shard.
func (ro *router) recallIn(ctx context.Context, shard uint32, asked *catalog.Recall, term *meta.Term) (*catalog.Result, error) {
	term.Bound(0) // It changes no file.
	for {
		recall, times := asked.CloneVT(), term.Times(shard)
		if recall.Deadline = times.Deadline; recall.Attempt != nil {
			a := recall.Attempt
			a.BeganAt, a.AwaitedAt, a.HeardAt, a.Age, a.Timing = times.BeganAt, times.AwaitedAt, times.HeardAt, times.Age, times.Timing
		}
		result, err := ro.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_Recall{Recall: recall}})
		switch {
		case err != nil:
			return nil, err
		case result.Outcome == catalog.Outcome_OUTCOME_DONE:
			return result, nil
		case !meta.IsLate(result.Outcome):
			return nil, refusal(result)
		}
		if err := term.Reconsider(ctx, result); err != nil {
			return nil, err
		}
	}
}
