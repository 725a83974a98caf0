package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// mostRounds bounds the attempts whose refusal frees an idempotency key. Later ones share a round that never ends.
const mostRounds = 16

// renamedSource is noted after a success. A shared round dates from its first attempt, so it may be forgotten long before the receipt.
const renamedSource = "the source that was renamed"

// RenameTo carries out a rename whose URL has only the destination, so its idempotency key must be bound to its source.
// Each attempt takes a round of its own in the destination's shard, and ends it if it has certainly changed nothing.
// Another source can have the key only once all rounds have ended.
func (s *Service) RenameTo(ctx context.Context, r *Request) (*catalog.Info, error) {
	if r.IdempotencyKey == "" {
		return s.Change(ctx, r)
	}
	if err := s.check(ctx, r); errors.Is(err, ErrNoSuchBucket) {
		return nil, s.committer.refuse(ctx, r, err)
	} else if err != nil {
		return nil, err
	}
	var info *catalog.Info
	taker := fmt.Sprint(digestOfNames(r.Name), " ", s.rt.Random())
	own, err := s.takeRound(ctx, r, taker)
	if err == nil {
		info, err = s.change(ctx, r)
	}
	if err != nil && !errors.Is(err, ErrUncertain) && own < mostRounds {
		_, notEnded := s.FirstChoice(context.WithoutCancel(ctx), r.Destination, endOfRound(own), r.IdempotencyKey, taker)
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

func takerOfRound(number int) string { return fmt.Sprint("the taker of round ", number) }
func endOfRound(number int) string   { return fmt.Sprint("the refusal in round ", number) }

// renameRound is what a shard remembers of one attempt. The taker is the digest of its source, and a random number.
// The round has ended if that same attempt was refused.
type renameRound struct{ taker, refused string }

// takeRound returns an attempt's round, which is mostRounds if it has none of its own. It may have one despite an error.
func (s *Service) takeRound(ctx context.Context, r *Request, taker string) (own int, err error) {
	source := digestOfNames(r.Name)
	isRival := func(o renameRound) bool {
		return o.taker != "" && o.taker != o.refused && !strings.HasPrefix(o.taker, source)
	}
	for claim := []*catalog.Command(nil); ; {
		rounds, renamed, err := s.recallRounds(ctx, r, claim)
		if err != nil {
			return mostRounds, err
		}
		if own = slices.IndexFunc(rounds, func(o renameRound) bool { return o.taker == taker }); own < 0 {
			own = mostRounds
		}
		if renamed != "" && renamed != r.Name || renamed == "" && slices.ContainsFunc(rounds, isRival) {
			return own, ErrKeyReused
		}
		free := slices.Index(rounds, renameRound{})
		if own < mostRounds || free < 0 {
			return own, nil
		}
		claim = []*catalog.Command{rememberNote(s.choiceKey(ctx, r.Destination, takerOfRound(free), r.IdempotencyKey), taker)}
	}
}

// recallRounds returns all rounds and the renamed source, as they are just after some commands.
func (s *Service) recallRounds(ctx context.Context, r *Request, commands []*catalog.Command) (rounds []renameRound, renamed string, err error) {
	questions := []string{renamedSource}
	for number := range mostRounds + 1 {
		questions = append(questions, takerOfRound(number), endOfRound(number))
	}
	for _, question := range questions {
		recall := &catalog.Recall{Key: s.choiceKey(ctx, r.Destination, question, r.IdempotencyKey)}
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_Recall{Recall: recall}})
	}
	results, err := s.doInShard(ctx, entry.ShardOfName(r.Destination, s.meta.Shards()), commands...)
	if err != nil {
		return nil, "", err
	}
	sender.From(ctx).Progress()
	answers := results[len(results)-len(questions):]
	for pair := range slices.Chunk(answers[1:], 2) {
		rounds = append(rounds, renameRound{taker: pair[0].Receipt.GetInfo().GetTag(), refused: pair[1].Receipt.GetInfo().GetTag()})
	}
	return rounds, answers[0].Receipt.GetInfo().GetTag(), nil
}
