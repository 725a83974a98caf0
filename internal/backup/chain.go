package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
)

const (
	// A round saves its progress after a twentieth of its time so far, within these bounds.
	leastStep, longestStep = time.Second, time.Minute
	// longestIndexBytes bounds the text of a step's lines.
	longestIndexBytes = 16 << 20
)

// errStartOver means that a prune may have taken something that the chain needs.
var errStartOver = errors.New("what this run builds on may have been pruned or removed")

var errOldPacks = fmt.Errorf("%w: its last packs have had no index for hours", errStartOver)

// chain adds indexes to a backup. It is safe for concurrent use.
type chain struct {
	archive *Archive

	mu sync.Mutex
	// state includes the lines that are pending.
	state *state
	// head is the last index, and mark the highest mark of a prune that it is known to have survived.
	head indexName
	mark id
	// latest is the newest index at the last look, of any fork, and newestPoint the newest point. New ones sort behind them.
	latest, newestPoint id
	// sought has the unread files for which the other chains have been searched.
	sought map[uint64]bool
	// carriedShown says of each version that was carried over since the last point whether it was public in its own.
	carriedShown map[uint64]bool
	// pending has the lines since the head, and oldestPack the oldest pack that they name.
	pending    indexBody
	oldestPack id

	// summarized is the count of the state's versions that a start would not have to read again.
	summarized int64

	roundBegan, savedAt time.Time
	// sent counts the round's bytes of packs and indexes.
	sent int64
}

// beginChain needs no earlier index.
func (a *Archive) beginChain(h *history) *chain {
	c := &chain{archive: a, state: a.newState(), mark: h.prunedBefore, sought: map[uint64]bool{}, carriedShown: map[uint64]bool{}}
	c.state.brief = true
	c.notice(h)
	return c
}

// add takes lines whose blocks are in the store, and are numbered among themselves.
func (c *chain) add(ctx context.Context, lines ...line) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range lines {
		if b := lines[i].Block; b != nil {
			c.oldestPack, c.sent = min(cmp.Or(c.oldestPack, b.Pack), b.Pack), c.sent+b.Length
		}
		c.state.apply(&lines[i])
	}
	if err := c.state.space.Err(); err != nil {
		return err
	} else if err := c.pending.add(lines...); err != nil {
		return errors.Join(err, errStartOver)
	}
	now := c.archive.now()
	if len(c.pending.text) < longestIndexBytes && now.Sub(c.savedAt) < min(max(now.Sub(c.roundBegan)/20, leastStep), longestStep) {
		return nil
	}
	return c.saveStep(ctx)
}

func (c *chain) saveStep(ctx context.Context) error {
	if len(c.pending.text) == 0 {
		return nil
	}
	return c.save(ctx, stepKind, header{Cluster: c.state.Cluster})
}

// save writes the pending lines as an index. After a failure they can be saved again, under another id.
func (c *chain) save(ctx context.Context, kind kind, h header) error {
	name := indexName{c.archive.newID(max(c.head.id, c.latest, c.mark)), kind, c.head.id}
	if err := c.check(ctx, c.head); err != nil {
		return err
	}
	if kind == pointKind {
		if err := c.archive.date(ctx, name.id); err != nil {
			return err
		}
	}
	if h.Protocol = c.state.Protocol; h.Protocol >= protocol.BackupHistories {
		h.Since = c.state.since
	}
	sent, err := c.archive.writeIndex(ctx, name, h, c.pending.writeTo)
	if c.sent += sent; err == nil {
		err = c.check(ctx, name)
	}
	switch {
	case errors.Is(err, errOldPacks): // Unlike one whose parent is pruned, this index would look sound.
		return errors.Join(err, c.archive.deleteIndex(ctx, name))
	case err != nil && name.parent == "": // If it was written, a prune can drop it with its packs, and no parent would show that.
		return errors.Join(err, errStartOver)
	case err != nil:
		return err
	}
	c.head, c.pending, c.oldestPack, c.savedAt = name, indexBody{}, "", c.archive.now()
	if kind == pointKind {
		c.state.header, c.newestPoint = h, name.id
		clear(c.carriedShown)
	}
	return nil
}

// check makes sure that an index is there, and that no prune so far takes what it or the pending lines need. Any later prune sees it.
// It also makes sure that the state has given only right answers.
func (c *chain) check(ctx context.Context, name indexName) error {
	if err := c.state.space.Err(); err != nil {
		return err
	} else if c.oldestPack != "" && c.archive.now().Sub(c.oldestPack.time()) > orphanAge/2 {
		return errOldPacks
	} else if name.id == "" {
		return nil
	}
	mark, err := c.archive.readMark(ctx)
	if err != nil {
		return err
	}
	if _, err = c.archive.store.Get(ctx, name.object(1), 0, 1); err == nil && mark == c.mark {
		return nil
	}
	h, err := c.archive.readHistory(ctx)
	if err != nil {
		return err
	} else if !h.sound(name.id) {
		return errStartOver
	}
	c.mark = h.prunedBefore
	return nil
}

// has returns how much the backup has of some content.
func (c *chain) has(file, rewrite uint64) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if content := c.state.file(file).contentOf(rewrite); content != nil {
		return content.size
	}
	return 0
}

// describes reports whether the backup has a file's description as it is.
func (c *chain) describes(file, stamp uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.state.file(file)
	return f != nil && f.Description != nil && f.Stamp == stamp
}
