package files

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// A shard says which changes need a line in the audit trail, as catalog/trail.go lays out. Package audit writes the lines.

var (
	errInTrail     = fmt.Errorf("%w: only the cluster writes the files of its audit trail, and only an admin may delete them", keyring.ErrForbidden)
	errNoAnnouncer = errors.New("the change needs a line in the audit trail, and this request cannot write one")
)

// An Announcer returns once a trail has a durable line about a change that a request is about to make.
// The destination is empty unless the file gets another name.
type Announcer interface {
	Announce(ctx context.Context, trail *entry.AuditTrail, name, destination string) error
}

type announcerKey struct{}

// WithAnnouncer returns the context of a request whose changes may need lines.
func WithAnnouncer(ctx context.Context, a Announcer) context.Context {
	return context.WithValue(ctx, announcerKey{}, a)
}

// announce has the line written that a shard has asked for. A refusal that was only replayed names no trail, and the next will.
func (w *write) announce(ctx context.Context, asked *catalog.Result) error {
	if !asked.Audit.Lacks(w.auditedSince) {
		return nil
	}
	announcer, ok := ctx.Value(announcerKey{}).(Announcer)
	if !ok {
		return errNoAnnouncer
	}
	name, destination := w.request.Name, w.request.Destination
	if w.request.assembly != nil {
		name, destination = destination, ""
	} else if w.request.pointer != nil {
		name = asked.AuditedName
	}
	err := announcer.Announce(ctx, asked.Audit, name, destination)
	if err == nil {
		w.auditedSince = asked.Audit.Since
	}
	return err
}

func (group *orderedAppends) announce(ctx context.Context) error {
	for _, a := range group.appends {
		if err := a.announce(ctx, group.redirect); err != nil {
			return err
		}
	}
	return nil
}

// mayTouchTrail lets an admin end the trail's files, move them between tiers, and restore them.
func (w *write) mayTouchTrail() bool {
	switch r := w.request; {
	case r.Verb == catalog.Verb_VERB_APPEND:
		return r.ingest != nil && r.ingest.ofTrail
	case r.Verb == catalog.Verb_VERB_DELETE, r.Verb == catalog.Verb_VERB_SET_EXPIRY, r.Verb == catalog.Verb_VERB_SET_TIER,
		r.Past != nil, w.route.lost != nil && r.Destination == "", w.route.lost != nil && r.sender == nil:
		return r.sender.MayPurge()
	}
	return false
}

// AppendToTrail ingests lines of the audit trail into a file that has a size, or is missing. No quota refuses them.
func (s *Service) AppendToTrail(ctx context.Context, name string, size int64, lines []byte) error {
	one := Append{Name: name, Conditions: &catalog.Conditions{Size: &size}, Data: lines, Decoded: true, Ingest: &Ingest{ofTrail: true}}
	return s.AppendAll(ctx, []Append{one})[0].Err
}
