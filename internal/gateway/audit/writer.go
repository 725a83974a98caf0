package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// batchBytes bounds one append.
	batchBytes = 256 << 10
	// queuedBytes is about the memory of a waiting line beside its text.
	queuedBytes = 256
	// An append that takes longer than its patience is made again in another shard. The patience doubles each time.
	firstPatience, longestPatience = 2 * time.Second, 16 * time.Second
)

var errSlow = errors.New("an append got no answer in time")

// writer has one append under way, so that it knows the offset at which each line will lie. The lines that come
// meanwhile make the next. After a failure it begins a new file, so no line is torn, but one may be stored in both.
type writer struct {
	*Config
	wake chan struct{}
	// room bounds the lines that wait, and those that a change under way will add.
	room *flow.Limit

	mu      sync.Mutex
	waiting queue
	// failure is that of the last append.
	failure error

	// These belong to run. name is the present file's, and stem is how the names of its bucket and hour begin.
	name, stem string
	size       int64
	// avoided is the shard in which an append has last failed. suspect says that others may have stopped with it.
	avoided uint32
	suspect bool
}

type queued struct {
	bucket, key string
	text        []byte
	// number is its place in the order of all lines.
	number uint64
	// name and destination are those of a change that has yet to be made.
	name, destination string
	// makesRoom is set if that change may use the emergency space.
	makesRoom bool
	// claim is released, and durable is closed, once the line is durable.
	claim   flow.Claim
	durable chan struct{}
}

func (w *writer) prepare(bucket string, line Line) *queued {
	q := &queued{bucket: bucket, key: line.Key, text: w.encode(line), durable: make(chan struct{})}
	if line.Status == Begun {
		q.name, q.destination = line.Name, line.Destination
	}
	return q
}

func (q *queued) weight() int64 { return int64(len(q.text) + queuedBytes) }

// add takes a line for which there is room.
func (w *writer) add(q *queued) (durable <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting.add(q)
	signal(w.wake)
	return q.durable
}

// tryToAdd returns nil if a key's share has no room for a line.
func (w *writer) tryToAdd(key flow.Key, q *queued) (durable <-chan struct{}) {
	var ok bool
	if q.claim, ok = w.room.TryAcquire(key, q.weight()); !ok {
		return nil
	}
	return w.add(q)
}

// record is for a line that cannot wait for room. Without any it goes into the gateway's log.
func (w *writer) record(bucket string, line Line) (durable <-chan struct{}) {
	q := w.prepare(bucket, line)
	if durable = w.tryToAdd(flow.Operator, q); durable == nil {
		w.logLost(q.text)
	}
	return durable
}

func (c *Config) logLost(open []byte) {
	c.Logger.Error("a line is missing from the audit trail", "line", string(open)+"}")
}

func (w *writer) lastFailure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failure
}

func (w *writer) run(ctx context.Context) {
	for w.Runtime.Wait(ctx, w.wake, task.Forever) {
		patience, backoff := firstPatience, task.Backoff{First: 10 * time.Millisecond, Longest: time.Second}
		for ctx.Err() == nil {
			err := w.drain(ctx, patience)
			if err == nil {
				break
			} else if errors.Is(err, errSlow) {
				patience = min(2*patience, longestPatience)
			}
			backoff.Sleep(ctx, w.Runtime)
		}
	}
}

func (w *writer) finish(ctx context.Context) {
	ctx, cancel := w.Runtime.WithTimeout(ctx, firstPatience)
	defer cancel()
	_ = w.drain(ctx, firstPatience)
	for batch := w.peek(); len(batch) > 0; batch = w.peek() {
		w.giveUp(batch)
	}
}

// drain writes until no line waits, or an append fails.
func (w *writer) drain(ctx context.Context, patience time.Duration) error {
	for batch := w.peek(); len(batch) > 0; batch = w.peek() {
		err := w.write(ctx, batch, patience)
		if errors.Is(err, files.ErrNoSuchBucket) { // The trail has left it, and then it was deleted.
			w.giveUp(batch)
			continue
		}
		if w.noteFailure(err); err != nil {
			return err
		}
		w.drop(batch)
		for _, q := range batch {
			close(q.durable)
		}
	}
	return nil
}

func (w *writer) noteFailure(err error) {
	w.mu.Lock()
	before := w.failure
	w.failure = err
	w.mu.Unlock()
	if before == nil && err != nil {
		w.Logger.Warn("the audit trail could not be written, and changes wait for it", "cause", err)
	} else if before != nil && err == nil {
		w.Logger.Info("the audit trail is being written again")
	}
}

func (w *writer) peek() []*queued {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting.peek()
}

func (w *writer) drop(batch []*queued) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting.drop(batch)
	for _, q := range batch {
		q.claim.Release()
	}
}

func (w *writer) giveUp(batch []*queued) {
	w.drop(batch)
	for _, q := range batch {
		w.logLost(q.text)
	}
}

func (w *writer) write(ctx context.Context, batch []*queued, patience time.Duration) error {
	// A change of a file that some gateway may still be writing is recorded in a new one, which no earlier request can have doomed.
	hour := batch[0].bucket + "/" + entry.AuditFolder + w.now().Format("2006-01-02/15-")
	endangers := func(q *queued) bool { return strings.HasPrefix(q.name, hour) || strings.HasPrefix(q.destination, hour) }
	if stem := hour + w.Gateway; stem != w.stem || slices.ContainsFunc(batch, endangers) {
		w.name, w.stem, w.size = w.newName(ctx, stem), stem, 0
	}
	var lines []byte
	for _, q := range batch {
		offset := w.size + int64(len(lines))
		lines = append(append(lines, q.text...), w.seal(w.name, offset, q.text)...)
	}
	name, size, outcome, done := w.name, w.size, make(chan error, 1), make(chan struct{})
	w.Runtime.Go(func() {
		outcome <- w.store(context.WithoutCancel(ctx), name, size, lines)
		close(done)
	})
	err := errSlow
	if w.Runtime.Wait(ctx, done, patience) {
		err = <-outcome
	}
	if err == nil {
		w.size += int64(len(lines))
	} else if !errors.Is(err, files.ErrOverloaded) {
		w.stem, w.avoided = "", entry.ShardOfName(name, w.Meta.Shards())
		w.suspect = errors.Is(err, errSlow) || errors.Is(err, meta.ErrUnavailable)
	}
	return err
}

// store goes on into the emergency space of a full cluster, as long as the line of a change that makes room is waiting.
func (w *writer) store(ctx context.Context, name string, size int64, lines []byte) error {
	err := w.Files.AppendToTrail(ctx, name, size, lines)
	if !errors.Is(err, chunks.ErrNoSpace) {
		return err
	}
	w.mu.Lock()
	makesRoom := w.waiting.makesRoom()
	w.mu.Unlock()
	if !makesRoom {
		return err
	}
	return w.Files.AppendToFullTrail(ctx, name, size, lines)
}

// newName cannot be foreseen, so nobody has made such a file while the trail was off. If it can, it leads to a shard that works.
// Shards stop together, and count as down only after seconds. So once one has been silent, it goes by which answers now.
func (w *writer) newName(ctx context.Context, stem string) (name string) {
	var running uint32
	if w.suspect {
		running, w.suspect = w.Meta.FirstToCommit(ctx, w.avoided, firstPatience), false
	}
	for range 16 * w.Meta.Shards() {
		name = fmt.Sprintf("%s-%016x.log", stem, w.Runtime.Random())
		if shard := entry.ShardOfName(name, w.Meta.Shards()); shard == running || running == 0 && shard != w.avoided && !w.Meta.IsDown(shard) {
			break
		}
	}
	return name
}
