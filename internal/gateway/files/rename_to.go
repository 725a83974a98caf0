package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// mostRounds bounds how often refusals free an idempotency key. After that it stays with its last source.
const mostRounds = 16

// RenameTo carries out a rename whose URL has only the destination, so its idempotency key must be bound to its source.
// A refusal does not use the key up. A binding cannot be undone, so the refusal ends its round, and the next has a new one.
func (s *Service) RenameTo(ctx context.Context, r *Request) (*catalog.Info, error) {
	if r.IdempotencyKey == "" {
		return s.Change(ctx, r)
	}
	if err := s.check(ctx, r); err != nil {
		return nil, err
	}
	round, err := s.openRound(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := s.BindKey(ctx, r.Destination, fmt.Sprint("the source in round ", round), r.IdempotencyKey, r.Name); err != nil {
		return nil, err
	}
	info, err := s.change(ctx, r)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConditionFailed) || errors.Is(err, keyring.ErrForbidden) {
		_, notEnded := s.FirstChoice(ctx, r.Destination, endOfRound(round), r.IdempotencyKey, "")
		return nil, cmp.Or(notEnded, err)
	}
	return info, err
}

func endOfRound(round int) string { return fmt.Sprint("the end of round ", round) }

// openRound returns the first round that no refusal has ended.
func (s *Service) openRound(ctx context.Context, r *Request) (int, error) {
	for round := range mostRounds {
		recall := &catalog.Recall{Key: s.choiceKey(ctx, r.Destination, endOfRound(round), r.IdempotencyKey), Name: r.Destination}
		result, err := s.doAtName(ctx, r.Destination, &catalog.Command{Kind: &catalog.Command_Recall{Recall: recall}})
		if err != nil || result.Receipt == nil {
			return round, err
		}
	}
	return mostRounds, nil
}
