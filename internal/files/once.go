package files

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
)

// Call is a request that takes several commits, or one in the root group, and so
// cannot leave its receipt in the commit that carries it out.
type Call struct {
	// Action and Name tell it from other requests, as a verb and a URL do.
	Action, Name string
	// IdempotencyKey may be empty.
	IdempotencyKey string
	// Rules are its body, if it has one.
	Rules []*entry.Rule
}

// receiptPlace is where a call's receipt belongs.
type receiptPlace struct {
	shard       uint32
	key         []byte
	fingerprint uint64
}

type receiptPlaceKey struct{}

var errRepeat = errors.New("another attempt at this request has succeeded")

// Once does a call's work on a bucket, unless an attempt at it has succeeded before.
//
// An attempt may also stall, and wake after another has been answered. So work that
// could undo something reads what it is about to change, then calls checkRepeat, and
// then makes a change that holds only if what it read still stands.
func (s *Service) Once(ctx context.Context, call Call, work func(context.Context) error) error {
	if call.IdempotencyKey == "" {
		return work(ctx)
	}
	place := s.receiptPlaceOf(ctx, call)
	ctx = context.WithValue(ctx, receiptPlaceKey{}, place)
	err := s.checkRepeat(ctx)
	if err == nil {
		err = work(ctx)
	}
	if errors.Is(err, errRepeat) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := s.remember(ctx, place, ""); err != nil {
		return fmt.Errorf("%w: %s", ErrUncertain, err.Error())
	}
	return nil
}

func (s *Service) receiptPlaceOf(ctx context.Context, call Call) receiptPlace {
	// No request that changes a file has a destination without a slash.
	request := Request{Name: call.Name, Destination: call.Action, IdempotencyKey: call.IdempotencyKey, sender: keyring.From(ctx)}
	body, _ := (&entry.Rulebook{Rules: call.Rules}).MarshalVT() // It cannot fail.
	return receiptPlace{entry.ShardOfName(call.Name, s.meta.Shards()), s.hashKey(&request), xxhash.Sum64(body)}
}

// checkRepeat stops the work of a call that has its receipt.
func (s *Service) checkRepeat(ctx context.Context) error {
	place, inCall := ctx.Value(receiptPlaceKey{}).(receiptPlace)
	if !inCall {
		return nil
	}
	replay := &catalog.Replay{Key: place.key, Fingerprint: place.fingerprint}
	switch result, err := s.meta.Do(ctx, place.shard, &catalog.Command{Kind: &catalog.Command_Replay{Replay: replay}}); {
	case err != nil || result.Outcome == catalog.Outcome_OUTCOME_NOT_FOUND:
		return err
	case result.Outcome == catalog.Outcome_OUTCOME_DONE:
		return errRepeat
	default:
		return refusal(result)
	}
}

// remember gives a call its receipt, and returns the note of the first attempt to do so.
func (s *Service) remember(ctx context.Context, place receiptPlace, note string) (string, error) {
	remember := &catalog.Remember{Key: place.key, Fingerprint: place.fingerprint, Note: note}
	result, err := s.meta.Do(ctx, place.shard, &catalog.Command{Kind: &catalog.Command_Remember{Remember: remember}})
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	return result.GetInfo().GetTag(), err
}
