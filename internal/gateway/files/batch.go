package files

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// MaxBatchAppends and MaxBatchBytes bound a batch as it is sent.
	MaxBatchAppends = 1024
	MaxBatchBytes   = 4 << 20

	// batchedAppendBytes is about what an append takes in memory besides its data.
	batchedAppendBytes = 1 << 10
	// batchRedirects bounds how many of a batch's names are on a detour at once.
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
	// Refusal, if set, is its result: the door could not understand it.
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
	room := length
	if length > MaxBatchBytes {
		return nil, errLongBatch
	} else if length < 0 {
		room = MaxBatchBytes + 1
	}
	memory := buffer{pool: &s.buffers, claim: s.batchMemory.Claim(flowKeyOf(ctx))}
	defer memory.release()
	data, err := memory.gather(ctx, body, room)
	switch {
	case err != nil:
		return nil, err
	case int64(len(data)) < length:
		return nil, brokenBody(io.ErrUnexpectedEOF)
	case len(data) > MaxBatchBytes:
		return nil, errLongBatch
	}
	if err := keyring.From(ctx).Check(ctx); err != nil {
		return nil, err
	}
	appends, err := decode(data)
	if err != nil {
		return nil, err
	}
	if err := memory.claim.Grow(ctx, int64(len(appends))*batchedAppendBytes); err != nil {
		return nil, err
	}
	return s.appendAll(ctx, appends), nil
}

func (s *Service) appendAll(ctx context.Context, appends []Append) []Appended {
	ctx, cancel := s.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	members := make([]batchedAppend, len(appends))
	orderedGroups, writes := s.groupByName(ctx, appends, members)
	if len(writes) > 0 {
		s.stageAndCommit(writes...)
	}
	var detoured []*orderedAppends
	for _, c := range orderedGroups {
		if c.takeReplies(); len(c.appends) > 0 {
			detoured = append(detoured, c)
		}
	}
	task.Each(s.rt, len(detoured), batchRedirects, func(i int) { s.commitInOrder(ctx, detoured[i]) })
	results := make([]Appended, len(members))
	for i := range members {
		members[i].body.releaseChunks()
		results[i] = members[i].Appended
	}
	return results
}

// groupByName makes each append a member of its name's convoy, or gives it its refusal.
func (s *Service) groupByName(ctx context.Context, appends []Append, members []batchedAppend) (orderedGroups []*orderedAppends, writes []*write) {
	byName, requests := make(map[string]*orderedAppends, len(appends)), make([]Request, len(appends))
	attempt, sender := s.rt.Random()>>1+1, keyring.From(ctx)
	leaseless := make([]error, s.meta.Shards()+1)
	for i, a := range appends {
		m, c := &members[i], byName[a.Name]
		if m.Err = cmp.Or(a.Refusal, checkBatched(a.Data), checkTags(sender, a.Conditions)); m.Err != nil {
			continue
		}
		if c == nil {
			c = &orderedAppends{route: s.newRoute(&catalog.Target{Name: a.Name})}
			shard := s.shardOf(c.route.target)
			if leaseless[shard] == nil {
				leaseless[shard] = s.session.Ensure(ctx, shard)
			}
			c.refusal = cmp.Or(s.checkName(ctx, a.Name), leaseless[shard])
			byName[a.Name], orderedGroups = c, append(orderedGroups, c)
		}
		if m.Err = c.refusal; m.Err != nil {
			continue
		}
		requests[i] = Request{
			Verb: catalog.Verb_VERB_APPEND, Name: a.Name, IdempotencyKey: a.IdempotencyKey, Conditions: a.Conditions, Expiry: a.Expiry,
			Fields: a.Fields, Decoded: a.Decoded, sender: sender,
		}
		m.request, m.route, m.attempt = &requests[i], c.route, attempt
		m.body.small, m.body.hash = a.Data, xxhash.Sum64(a.Data)
		s.identify(&m.write)
		c.appends, writes = append(c.appends, m), append(writes, &m.write)
	}
	return orderedGroups, writes
}

func checkBatched(data []byte) error {
	switch {
	case len(data) == 0:
		return errNoBatchedData
	case len(data) > stagedBytes:
		return errLongBatchedData
	}
	return nil
}
