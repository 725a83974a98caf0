package files

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/metadata/catalog"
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
