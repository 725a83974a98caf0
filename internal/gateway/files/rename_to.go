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

// renamedSource is noted after a success. A binding dates from the first try, so it may be forgotten long before the receipt.
const renamedSource = "the source that was renamed"

// RenameTo carries out a rename whose URL has only the destination, so its idempotency key must be bound to its source.
// A refusal does not use the key up. A binding cannot be undone, so the refusal ends its round, and the next has a new one.
func (s *Service) RenameTo(ctx context.Context, r *Request) (*catalog.Info, error) {
	if r.IdempotencyKey == "" {
		return s.Change(ctx, r)
	}
	if err := s.check(ctx, r); err != nil {
		return nil, err
	}
	if done, err := s.recallChoice(ctx, r, renamedSource); err != nil {
		return nil, err
	} else if done != nil && done.Info.GetTag() != r.Name {
		return nil, ErrKeyReused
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
	if err != nil {
		return nil, err
	}
	if _, err := s.FirstChoice(ctx, r.Destination, renamedSource, r.IdempotencyKey, r.Name); err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUncertain, err.Error()) // No error may promise that nothing has changed.
	}
	return info, nil
}

func endOfRound(round int) string { return fmt.Sprint("the end of round ", round) }

// openRound returns the first round that no refusal has ended.
func (s *Service) openRound(ctx context.Context, r *Request) (int, error) {
	for round := range mostRounds {
		if ended, err := s.recallChoice(ctx, r, endOfRound(round)); err != nil || ended == nil {
			return round, err
		}
	}
	return mostRounds, nil
}

// recallChoice returns the receipt of a FirstChoice for a rename, or nil.
func (s *Service) recallChoice(ctx context.Context, r *Request, question string) (*catalog.Receipt, error) {
	recall := &catalog.Recall{Key: s.choiceKey(ctx, r.Destination, question, r.IdempotencyKey), Name: r.Destination}
	result, err := s.doAtName(ctx, r.Destination, &catalog.Command{Kind: &catalog.Command_Recall{Recall: recall}})
	return result.GetReceipt(), err
}
