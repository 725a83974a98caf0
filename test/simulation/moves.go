package simulation

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// moveGrowingLogs is an S3 tool that is served an earlier version of a log, each step through any gateway.
// Its deletion must be refused until it has read the present one, whichever file and shard the name leads to by then.
func (l *load) moveGrowingLogs() {
	if !l.world.Chance(0.3) {
		return
	}
	for round := 0; l.world.Elapsed() < l.end; round++ {
		name := fmt.Sprint("default/moved/", round)
		l.growBehindAMove(name)
		if err := l.endMove(name); !errors.Is(err, files.ErrUnread) {
			l.world.Fail(fmt.Errorf("a move has deleted lines of %s that it had not read: %v", name, err)) //nolint:errorlint // It may be nil.
			return
		}
		l.record.exercised["check: move of a growing log"]++
		for err := files.ErrUnread; errors.Is(err, files.ErrUnread); err = l.endMove(name) { // A fault may cost the read its effect.
			l.readPresent(name)
		}
	}
}

func (l *load) growBehindAMove(name string) {
	l.sleepIntoBurst()
	l.retry(&operation{kind: kindChange, request: files.Request{Name: name, IdempotencyKey: "key"}, data: []byte("line\n")})
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error { return g.Files.NoteEarlierRead(ctx, name) })
	if successor := name + ".new"; l.world.Chance(0.5) {
		l.retry(&operation{kind: kindChange, request: files.Request{Name: successor, IdempotencyKey: "key"}, data: []byte("line\n")})
		l.retry(&operation{kind: kindChange, request: files.Request{Verb: catalog.Verb_VERB_RENAME, Name: successor, Destination: name, IdempotencyKey: "key"}})
	}
}

func (l *load) readPresent(name string) {
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		reader, err := g.Files.Open(ctx, name, files.Whole)
		if err == nil {
			defer reader.Close()
			g.Files.NotePresentRead(ctx, name, reader)
		}
		return err
	}, files.ErrNotFound)
}

func (l *load) endMove(name string) error {
	l.sleepIntoBurst()
	return l.persist(func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name, MayBeMissing: true, SparesUnread: true})
		return err
	}, files.ErrUnread)
}
