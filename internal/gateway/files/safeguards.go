package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// HasSafeguards reports whether the cluster is known to have reached protocol.Safeguards.
func (s *Service) HasSafeguards() bool { return s.meta.Roster().Allows(protocol.Safeguards) }

// NeedSafeguards refuses a request with which an earlier version of the cluster could lose data. The error is a roster.ErrRefused.
func (s *Service) NeedSafeguards(ctx context.Context, request string) error {
	if s.HasSafeguards() {
		return nil
	}
	if _, err := s.meta.RefreshRosterFor(ctx, flowKeyOf(ctx)); err != nil || s.HasSafeguards() {
		return err
	}
	return fmt.Errorf(`%w: %s needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
		roster.ErrRefused, request, protocol.Safeguards)
}

// checkBeforeSafeguards refuses a request after which an earlier version would overlook one of a file's rules.
func (s *Service) checkBeforeSafeguards(ctx context.Context, request *Request) error {
	switch {
	case s.HasSafeguards():
		return nil
	case request.Past.GetSlidesAs() != "":
		return s.NeedSafeguards(ctx, "a lifetime that two rules have given")
	case request.Past.GetTrashAs() != "", len(request.Past.GetRulingNames()) > 0, request.Past.GetRulingPresumed():
		return s.NeedSafeguards(ctx, "a file that another bucket's rules or trash protect")
	case request.Verb != catalog.Verb_VERB_LINK && request.Verb != catalog.Verb_VERB_RENAME:
		return nil
	case request.Past.GetLastNamedAt() != 0:
		return s.NeedSafeguards(ctx, "the time of an imported link")
	}
	rules := s.meta.Roster().RuleSet
	to, bucket := rules.DefaultExpiry(request.Destination), entry.BucketOf(request.Destination)
	hasOtherAnchor := func(r *entry.Rule) bool { return r.Expiry.GetTtl() > 0 && r.Expiry.Slides() != to.Slides() }
	// The file may have its expiry from any former name.
	mixesAnchors := to != nil && !to.EqualVT(rules.DefaultExpiry(request.Name)) &&
		slices.ContainsFunc(rules.In(entry.BucketOf(request.Name)), hasOtherAnchor)
	moves := request.Verb == catalog.Verb_VERB_RENAME && entry.BucketOf(request.Name) != bucket && len(rules.In(bucket)) > 0
	if !mixesAnchors && !moves {
		return nil
	}
	switch info, err := s.finder.stat(ctx, request.Name); {
	case errors.Is(err, ErrNotFound): // It may be a repeat.
		return nil
	case err != nil || info.ExpiresAt == 0:
		return err
	case mixesAnchors:
		return s.refuseUnlessRepeat(ctx, request, "a new name for a file that expires, among rules with both anchors,")
	case info.OtherNames > 0:
		return s.refuseUnlessRepeat(ctx, request, "the rename of a linked file that expires into another bucket")
	default:
		return nil
	}
}

// refuseUnlessRepeat is NeedSafeguards for a request that may have been carried out already, when the rules or its file were different.
func (s *Service) refuseUnlessRepeat(ctx context.Context, request *Request, what string) error {
	refused := s.NeedSafeguards(ctx, what)
	if request.IdempotencyKey == "" || !errors.Is(refused, roster.ErrRefused) {
		return refused
	}
	request.sender = keyring.From(ctx)
	key, term := s.hashKey(request), s.meta.NewTerm(ctx, request.IdempotencyKey)
	receipt, err := s.recall(ctx, request.Name, key[:], nil, &term)
	if request.receipt = receipt; receipt != nil {
		return nil
	}
	return cmp.Or(err, refused)
}
