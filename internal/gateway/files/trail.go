package files

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/chunks"
)

// A shard says which changes need a line in the audit trail, as catalog/trail.go lays out. Package audit writes the lines.

var (
	errInTrail     = fmt.Errorf("%w: only the cluster writes the files of its audit trail, and only an admin may delete them", keyring.ErrForbidden)
	errNoAnnouncer = errors.New("the change needs a line in the audit trail, and this request cannot write one")
)

// An Announcer returns once a trail has a durable line about a change that a request is about to make.
type Announcer interface {
	Announce(ctx context.Context, trail *entry.AuditTrail, change Announcement) error
}

// Announcement is one change that needs a line.
type Announcement struct {
	// Item is its Request's.
	Item int
	// Destination is empty unless the file gets another name.
	Name, Destination string
	// MakesRoom lets its lines into the emergency space of a full cluster. No key but an admin's can repeat such a change at will.
	MakesRoom bool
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
	r := w.request
	change := Announcement{Item: r.Item, Name: r.Name, Destination: r.Destination}
	if r.assembly != nil {
		change.Name, change.Destination = r.Destination, ""
	} else if r.pointer != nil {
		change.Name = asked.AuditedName
	}
	shortens := r.Verb == catalog.Verb_VERB_TRUNCATE || r.Verb == catalog.Verb_VERB_SET_EXPIRY
	change.MakesRoom = r.Verb == catalog.Verb_VERB_DELETE || shortens && r.sender.MayPurge()
	err := announcer.Announce(ctx, asked.Audit, change)
	if err == nil {
		w.auditedSince = asked.Audit.Since
	}
	return err
}

func (c *committer) announce(ctx context.Context, g *group) error {
	for _, w := range g.writes {
		if err := w.announce(ctx, g.redirect); err != nil {
			return err
		}
	}
	return c.follow(ctx, g)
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

// AppendToFullTrail is AppendToTrail by way of the stores' emergency space.
func (s *Service) AppendToFullTrail(ctx context.Context, name string, size int64, lines []byte) (err error) {
	request := &Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Conditions: &catalog.Conditions{Size: &size}, Decoded: true, ingest: &Ingest{ofTrail: true}}
	w := new(write)
	s.open(ctx, w, request, &catalog.Target{Name: name})
	defer func() { w.close(ctx, err) }()
	if err := s.session.Ensure(ctx, s.shardOf(w.route.target)); err != nil {
		return err
	}
	w.body.beginning = entry.BeginningOf(lines)
	if w.body.written, err = s.emergencySlab.WriteAtPace(ctx, [][]byte{lines}, chunks.Freeing); err == nil {
		_, err = s.committer.commit(ctx, w)
	}
	return err
}
