package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// termsOf returns the hash of a request's conditions under which a shard keeps their failure, or zero if it need not.
// Without an idempotency key there are only the gateway's own attempts, and it reports no refusal after one that got no answer.
func (s *Service) termsOf(r *Request) uint64 {
	switch {
	case r.IdempotencyKey == "" || r.Conditions == nil && r.DestinationConditions == nil && r.Stated == "":
		return 0
	case r.Stated != "":
		return xxhash.Sum64String(r.Stated + " " + r.sender.Namespace())
	case r.assembly != nil: // Its key is shared by all who complete the upload, so it does not tell a repeat from a new request.
		return 0
	}
	return hashWith(0, r.Conditions.Asked(), r.DestinationConditions.Asked())
}

func (w *write) refusalKey() []byte { return catalog.RefusalKey(w.key[:], w.request.Name, w.terms) }

// Refuse is for a door that has itself found a request's Stated conditions unmet. It returns nil once no other attempt can
// take effect any more, which the door must know before it answers 412. The upload is empty unless the request puts a part.
func (s *Service) Refuse(ctx context.Context, request Request, upload string, part int64) (err error) {
	if request.Stated == "" || s.termsOf(&request) == 0 {
		return nil
	}
	request.Conditions = &catalog.Conditions{Match: []string{"*"}, NoneMatch: []string{"*"}} // Nothing meets these.
	if upload != "" {
		_, err = s.PutPart(ctx, request, upload, part)
	} else {
		_, err = s.Change(ctx, &request)
	}
	// An attempt that has used the key, or the end of the upload, stops the others too.
	if errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrKeyReused) || errors.Is(err, ErrNoSuchUpload) {
		return nil
	}
	return err
}

// noteRefusal has the shards of a name stop the earlier attempts at a request that the gateway
// is about to refuse, as catalog/repeats.go lays out. It reports whether one has landed already.
func (c *committer) noteRefusal(ctx context.Context, request *Request) (landed bool, err error) {
	if request.IdempotencyKey == "" || !c.meta.Roster().Allows(protocol.RefusedRepeats) {
		return false, nil
	}
	permit, err := c.changes[entry.ShardOfName(request.Name, c.meta.Shards())].Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return false, err
	}
	defer permit.Release()
	request.sender = keyring.From(ctx)
	key, term := c.hashKey(request), c.meta.NewTerm(ctx, request.IdempotencyKey)
	receipt, err := c.recall(ctx, &catalog.Recall{Key: key[:], Name: request.Name, Attempt: &catalog.Attempt{Refused: true}}, &term)
	return receipt != nil, err
}

// refuse returns the answer to a request whose refusal does not come from the shard that would make it.
func (c *committer) refuse(ctx context.Context, request *Request, cause error) error {
	landed, err := c.noteRefusal(ctx, request)
	if err != nil {
		return err
	} else if !landed {
		return cause
	}
	if errors.Is(cause, ErrNoSuchBucket) { // The first answer is not kept beyond its bucket.
		for _, name := range []string{request.Name, cmp.Or(request.Destination, request.Name)} {
			if _, err := RosterWith(ctx, c.meta, bucketOf(name)); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w: another attempt has got ahead of this one's refusal, so repeat it", ErrUncertain)
}

// NoteRefusal is for a door that refuses a put for a cause that may end, such as a copy's missing
// source. It returns nil once no earlier attempt can take effect any more. The upload is as for Refuse.
func (s *Service) NoteRefusal(ctx context.Context, request Request, upload string, part int64) error {
	if upload != "" {
		request.Verb, request.Name, request.Offset = catalog.Verb_VERB_PUT_PART, entry.UploadName(request.Name, upload), part
	}
	_, err := s.committer.noteRefusal(ctx, &request)
	return err
}
