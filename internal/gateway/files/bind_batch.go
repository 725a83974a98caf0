package files

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// mostVoters bounds the shards that hear of one batch.
const mostVoters = 16

// BindBatch ties an idempotency key to the names of a batch, and fails with ErrKeyReused if it came with others before.
// A stopped shard must hold up only its own files, so no single one decides. The key picks some shards, each of which votes
// for the first names that it hears. A batch needs most of their votes, and the root group breaks a tie.
func (s *Service) BindBatch(ctx context.Context, bucket, idempotencyKey string, names ...string) error {
	if idempotencyKey == "" {
		return nil
	}
	name, digest, shards := bucket+"/"+idempotencyKey, digestOfNames(names...), s.meta.Shards()
	key, voters := s.choiceKey(ctx, name, "the keys of a batch", idempotencyKey), min(shards, mostVoters)
	votes, arrived := make(chan error, voters), make(chan struct{}, voters)
	for i := range uint32(voters) {
		s.rt.Go(func() {
			votes <- s.voteOfShard(ctx, (entry.ShardOfName(name, shards)-1+i)%uint32(shards)+1, key, digest)
			arrived <- struct{}{}
		})
	}
	var failure error
	agreed, failed := 0, 0
	for agreed+failed < voters {
		if !s.rt.Wait(ctx, arrived, task.Forever) {
			return fmt.Errorf("%w: %w", meta.ErrUnavailable, ctx.Err())
		}
		if vote := <-votes; vote == nil {
			agreed++
		} else if failed++; !errors.Is(failure, ErrKeyReused) {
			failure = vote
		}
		if 2*agreed > voters {
			return nil
		} else if 2*failed > voters {
			return failure
		}
	}
	// Every cluster has the first version, so this command leaves nothing but its receipt.
	_, _, err := s.meta.ChangeRosterOnce(ctx, &roster.Command{
		Kind:    &roster.Command_RaiseVersion{RaiseVersion: protocol.First},
		Receipt: &roster.Receipt{Key: key, Fingerprint: xxhash.Sum64String(digest)},
	})
	return err
}

// voteOfShard returns nil if a shard has heard of no other digest under a key.
func (s *Service) voteOfShard(ctx context.Context, shard uint32, key []byte, digest string) error {
	if err := s.meta.CheckUp(shard); err != nil {
		return err
	}
	first, err := s.firstNote(ctx, shard, key, digest)
	if err == nil && first != digest {
		return ErrKeyReused
	}
	return err
}
