package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const contestedName, contestedLink = "default/contested", "default/contested-link"

// interceptor is a gateway's network. It lets a request's context hold up that
// request's own writes to the stores.
type interceptor struct{ rpc.Network }

type beforeAppend struct{}

func (i interceptor) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	if hold, ok := ctx.Value(beforeAppend{}).(func()); ok && route.Name == "store.Append" {
		hold()
	}
	return i.Network.Call(ctx, address, route, request, response)
}

// contestRepacks holds the fourth promise. A user changes a file while its
// repack stands still, after the last look at the digest and before the swap.
// The change must not wait, and must refuse the swap unless it is an append.
func (l *load) contestRepacks() {
	for round := 0; l.world.Elapsed() < l.end; round++ {
		l.sleepBetween(0, 20*time.Second)
		name := fmt.Sprint(contestedName, round)
		change := oneOf(l.world,
			files.Request{Verb: catalog.Verb_VERB_APPEND, Body: strings.NewReader("d"), Length: 1},
			files.Request{Verb: catalog.Verb_VERB_OVERWRITE, Offset: 1, Body: strings.NewReader("B"), Length: 1},
			files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Offset: 2},
			files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}},
			files.Request{Verb: catalog.Verb_VERB_SET_TIER, Tier: entry.Tier_TIER_COLD},
			files.Request{Verb: catalog.Verb_VERB_LINK, Destination: fmt.Sprint(contestedLink, round)})
		change.Name = name
		var info *catalog.Info
		for _, line := range []string{"a", "b", "c"} {
			info = l.retry(&operation{kind: kindChange, data: []byte(line), request: files.Request{Name: name, IdempotencyKey: line}}).info
		}
		if change.Verb != catalog.Verb_VERB_SET_TIER && l.world.Chance(0.5) {
			cool := files.Request{Verb: catalog.Verb_VERB_SET_TIER, Tier: entry.Tier_TIER_COLD, Name: name, IdempotencyKey: "cool"}
			l.retry(&operation{kind: kindChange, request: cool})
		}
		began := l.world.Elapsed()
		err := l.tell(func(ctx context.Context, g *node.Gateway) error { return l.contest(ctx, g, info, &change) })
		if err != nil && !l.record.disturbed(interval{began, l.world.Elapsed()}) {
			l.world.Fail(fmt.Errorf("no fault excuses a contested repack: %w", err))
		}
		l.leftovers = append(l.leftovers, name, fmt.Sprint(contestedLink, round))
	}
}

// contest returns an error if it could not be carried out.
func (l *load) contest(ctx context.Context, g *node.Gateway, info *catalog.Info, change *files.Request) error {
	var user *task.Future[*catalog.Info]
	released := false
	repacked := g.Repacker.File(context.WithValue(ctx, beforeAppend{}, func() {
		if user == nil {
			user = task.Start(g.Runtime, func() (*catalog.Info, error) { return g.Files.Change(ctx, change) })
		}
		_, _ = user.Result() // Looked at below.
		released = true
	}), info)
	refused := errors.Is(repacked, repack.ErrInputsChanged)
	if user == nil || repacked != nil && !refused {
		return repacked
	}
	if !released && !refused {
		return errors.New("the repack ended before the change did, and so without a swap")
	}
	if _, err := user.Result(); err != nil {
		return err
	}
	if refused == (change.Verb == catalog.Verb_VERB_APPEND) {
		l.world.Fail(fmt.Errorf("after %v during a repack, the wrong verdict on its swap: refused is %t", change.Verb, refused))
	}
	l.record.exercised["check: contested repack"]++
	return nil
}
