package files

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// MaxBatchAppends and MaxBatchBytes bound a batch as it is sent.
	MaxBatchAppends = appends.MostWrites
	MaxBatchBytes   = 4 << 20
	// MaxBatchedBytes bounds each of its appends.
	MaxBatchedBytes = stagedBytes

	// batchedAppendBytes is about what an append takes in memory besides its data.
	batchedAppendBytes = 1 << 10
	// batchRedirects bounds how many of a batch's names follow their redirects at once.
	batchRedirects = 64
)

var (
	errLongBatch       = fmt.Errorf("%w: a batch has at most %d bytes", ErrTooLarge, MaxBatchBytes)
	errLongBatchedData = fmt.Errorf("%w: an append in a batch has at most %d bytes", ErrTooLarge, stagedBytes)
	// An empty append needs no slab, so it could overtake one whose slab is fenced.
	errNoBatchedData = fmt.Errorf("%w: an append in a batch has at least one byte", ErrInvalid)
)

// Append is one append of a batch. Its fields mean what a Request's do.
type Append struct {
	Name, IdempotencyKey string
	Conditions           *catalog.Conditions
	Expiry               *entry.Expiry
	Fields               []*entry.Field
	Decoded              bool
	Data                 []byte
	// Ingest is set if the data are log records. One line of those may be longer than MaxBatchedBytes.
	Ingest *Ingest
	// Restore, if set, makes it a put that restores a file. It is the request, but for its body.
	Restore *Request
	// Refusal, if set, is its result: the API could not understand it.
	Refusal error
}

// Appended is what Change would have returned for an Append.
type Appended struct {
	Info *catalog.Info
	Err  error
}

// AppendBatch reads a body whose length is -1 if unknown, and makes the appends
// that decode finds in it, those to one name in order. After an error it has made none.
func (s *Service) AppendBatch(ctx context.Context, body io.Reader, length int64, decode func([]byte) ([]Append, error)) ([]Appended, error) {
	if s.smallWrites.ShedsBulk(flowKeyOf(ctx), max(int(min(length, MaxBatchBytes)>>10), 1)) { // Until it is read, it counts as an append for each KiB.
		return nil, ErrOverloaded
	}
	memory := buffer{pool: &s.buffers, claim: s.batchMemory.Claim(flowKeyOf(ctx))}
	defer memory.release()
	data, err := memory.gatherWhole(ctx, body, length, MaxBatchBytes, errLongBatch)
	if err != nil {
		return nil, err
	}
	all, err := decode(data)
	if err != nil {
		return nil, err
	}
	// The appends have their own copies of all in the body that is not their data.
	decodedBytes := len(data)
	for i := range all {
		decodedBytes += batchedAppendBytes - len(all[i].Data)
	}
	if err := memory.claim.Grow(ctx, int64(decodedBytes)); err != nil {
		return nil, err
	}
	return s.AppendAll(ctx, all), nil
}

// AppendAll makes appends that keep to the bounds of a batch, and whose memory has been claimed.
func (s *Service) AppendAll(ctx context.Context, all []Append) []Appended {
	ctx, cancel := s.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	m := batchRooms.Get().(*batchRoom)
	if s.groupByName(ctx, all, m); len(m.writes) > 0 {
		s.committer.stage(m.writes[0].(*write).request, m.writes...)
	}
	var undecided []*nameInBatch
	for _, name := range m.names {
		if name.refusal == nil {
			name.takeResults()
		}
		if len(name.writes) > 0 {
			undecided = append(undecided, name)
		}
	}
	task.Each(s.rt, len(undecided), batchRedirects, func(i int) {
		if name := undecided[i]; name.refusal != nil {
			s.committer.fail(ctx, &name.group, name.refusal)
		} else {
			s.committer.drive(ctx, &name.group)
		}
	})
	results := make([]Appended, len(all))
	for i := range m.appends {
		m.appends[i].body.releaseChunks()
		results[i] = m.appends[i].Appended
	}
	m.recycle()
	return results
}

// batchedAppend is an append in a batch, with the memory for what its write points to.
type batchedAppend struct {
	write
	ownRequest Request
	// These serve only the first append to a name.
	name   nameInBatch
	target catalog.Target
	alone  [1]*write
}

// nameInBatch is a batch's appends to one name.
type nameInBatch struct {
	group
	// refusal is why the name cannot be written at all.
	refusal error
}

// batchRoom is memory that serves one batch after another. A command is encoded before it is queued, so even one that was given up keeps none of this.
type batchRoom struct {
	appends []batchedAppend
	byName  map[string]*nameInBatch
	names   []*nameInBatch
	writes  []appends.Write
}

var batchRooms = sync.Pool{New: func() any { return &batchRoom{byName: map[string]*nameInBatch{}} }}

func (m *batchRoom) recycle() {
	clear(m.appends)
	clear(m.byName)
	clear(m.names)
	clear(m.writes)
	m.names, m.writes = m.names[:0], m.writes[:0]
	batchRooms.Put(m)
}

// groupByName puts each append into the group of its name, or refuses it.
func (s *Service) groupByName(ctx context.Context, all []Append, m *batchRoom) {
	m.appends = slices.Grow(m.appends[:0], len(all))[:len(all)]
	attempt, sender, infos := s.rt.Random()>>1+1, keyring.From(ctx), make([]catalog.Info, len(all))
	unreachable, buckets, ended := make([]error, s.meta.Shards()+1), batchBuckets{router: s.router}, sender.Check(ctx)
	// With terms of their own, an append could be too late while the one behind it is not, and its repeat would land out of order.
	keylessTerm, keyedTerm := s.meta.NewTerm(ctx, ""), s.meta.NewTerm(ctx, "any key")
	for i, a := range all {
		b, group := &m.appends[i], m.byName[a.Name]
		if b.Err = cmp.Or(a.Refusal, checkBatched(&a), checkTags(sender, a.Conditions)); b.Err != nil {
			continue
		}
		if group == nil {
			b.target.Name, group = a.Name, &b.name
			b.route = s.newRoute(&b.target)
			group.route, group.writes = &b.route, b.alone[:0]
			shard := s.shardOf(group.route.target)
			// An append that waited for a stopped shard would keep the whole batch's memory, and all its answers.
			if unreachable[shard] = cmp.Or(unreachable[shard], s.meta.CheckUp(shard)); unreachable[shard] == nil {
				unreachable[shard] = s.session.Ensure(ctx, shard)
			}
			group.refusal = cmp.Or(ended, sender.Reach(a.Name), buckets.checkName(ctx, a.Name), unreachable[shard])
			m.byName[a.Name], m.names = group, append(m.names, group)
		}
		b.ownRequest = Request{
			Verb: catalog.Verb_VERB_APPEND, Name: a.Name, IdempotencyKey: a.IdempotencyKey, Conditions: a.Conditions, Expiry: a.Expiry,
			Fields: a.Fields, Decoded: a.Decoded, sender: sender, ingest: a.Ingest,
		}
		if a.Restore != nil {
			b.ownRequest, b.attributes = *a.Restore, a.Restore.Attributes
			b.ownRequest.sender, b.ownRequest.Item = sender, i
			_, _ = b.finalZeros.Write(a.Data)
		}
		b.router, b.request, b.row, b.region = s.router, &b.ownRequest, &infos[i], prefetch.Of(b)
		if group.writes = append(group.writes, &b.write); group.refusal != nil {
			continue
		}
		b.body.setSmall(a.Data)
		if b.key, b.term = s.hashKey(b.request), keyedTerm; a.IdempotencyKey == "" {
			b.term = keylessTerm
		}
		b.terms = s.termsOf(b.request)
		b.identify()
		b.route, b.attempt = *group.route, attempt+uint64(i)<<32 // Each numbers its attempts apart, as two may have one key.
		m.writes = append(m.writes, &b.write)
	}
}

// batchBuckets checks a batch's names with at most one call to the root group.
type batchBuckets struct {
	*router
	asked bool
	// failure is why the root group did not answer.
	failure error
}

func (b *batchBuckets) checkName(ctx context.Context, name string) error {
	bucket, key, _ := strings.Cut(name, "/")
	if err := checkKey(key); err != nil || b.meta.Roster().HasBucket(bucket) {
		return err
	}
	if !b.asked {
		ctx, cancel := b.rt.WithTimeout(ctx, turnWait) // The other appends need the rest of the batch's time.
		defer cancel()
		_, b.failure = b.meta.RefreshRosterFor(ctx, flowKeyOf(ctx))
		b.asked = true
	}
	if b.meta.Roster().HasBucket(bucket) {
		return nil
	}
	return cmp.Or(b.failure, noSuchBucket(bucket))
}

func checkBatched(a *Append) error {
	switch {
	case len(a.Data) == 0:
		return errNoBatchedData
	case len(a.Data) > stagedBytes && a.Ingest == nil:
		return errLongBatchedData
	}
	return nil
}
