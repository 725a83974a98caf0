package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

// rebuilder makes one copy of a striped slab out of the others, frame by frame,
// so that copies which are damaged in different places still cover for each other.
type rebuilder struct {
	rt       task.Runtime
	coder    *slab.ErasureCoder
	id       slab.ID
	code     entry.Code
	fragment int
	// sources are tried in order. One that fails goes to the end.
	sources []*Source
	// silent are those that have failed to answer, and are not waited for again just to confirm frames.
	silent []*Source
	// unconfirmed says that some frame was made from no more sources than it takes.
	unconfirmed bool
	// took, if it is set, has how long each source's last block took. The slowest is then the one that is not needed.
	took map[*Source]time.Duration
}

// spareTheBusiest is for hard disks, where one that many repairs read from would set the pace of them all.
// A fragment that is being moved stays the first source.
func (r *rebuilder) spareTheBusiest() {
	if len(r.sources) > r.code.Needed()+1 && entry.FragmentOf(r.sources[0].Copy) != r.fragment {
		r.took = map[*Source]time.Duration{}
	}
}

func newRebuilder(rt task.Runtime, coder *slab.ErasureCoder, id slab.ID, request *FetchRequest) (*rebuilder, error) {
	r := &rebuilder{rt: rt, coder: coder, id: id, code: request.Code, fragment: entry.FragmentOf(id.Copy)}
	belongs := func(fragment int) bool { return r.code.Known() && fragment >= 0 && fragment < r.code.Width() }
	if !belongs(r.fragment) {
		return nil, fmt.Errorf("copy %x is no fragment of %v", id.Copy, r.code)
	}
	for _, source := range request.Sources {
		switch fragment := entry.FragmentOf(source.GetCopy()); {
		case !belongs(fragment):
			return nil, fmt.Errorf("source %x is no fragment of %v", source.GetCopy(), r.code)
		case fragment == r.fragment: // It is being moved.
			r.sources = append([]*Source{source}, r.sources...)
		default:
			r.sources = append(r.sources, source)
		}
	}
	return r, nil
}

// gather reads from as few sources as yield a frame, and from one more to confirm it. It calls the frames damaged
// only if every source has answered.
func (r *rebuilder) gather(ctx context.Context, block slab.Span, read readFrom) ([]byte, error) {
	stripe, blocks := r.coder.Stripe(r.code, r.id.Slab), make([][]byte, r.code.Width())
	var useful, useless []*Source
	unread, verdict := r.sources, ErrDamaged
	defer func() {
		sound := slices.Concat(useful, unread)
		slices.SortStableFunc(sound, func(a, b *Source) int { return cmp.Compare(r.took[a], r.took[b]) })
		r.sources = slices.Concat(sound, useless)
	}()
	for len(unread) > 0 && ctx.Err() == nil {
		count := min(max(r.code.Needed()+1-len(useful), 1), len(unread))
		if silent := slices.IndexFunc(unread[:count], r.isSilent); silent > 0 {
			count = silent
		}
		answers, errs := make([][]byte, count), make([]error, count)
		began, ended := r.rt.Elapsed(), make([]time.Duration, count)
		task.Each(r.rt, count, count, func(i int) {
			answers[i], errs[i] = read(unread[i])
			ended[i] = r.rt.Elapsed()
		})
		for i, source := range unread[:count] {
			if r.took != nil {
				r.took[source] = ended[i] - began
			}
			if fragment := entry.FragmentOf(source.Copy); stripe.Payload(fragment, block.Offset, answers[i]) != nil {
				blocks[fragment], useful = answers[i], append(useful, source)
				continue
			}
			if useless = append(useless, source); r.took != nil {
				r.took[source] = sourceTimeout // However quickly it has failed.
			}
			if err := errs[i]; err != nil && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrDamaged) {
				if verdict = unanswered(err); !r.isSilent(source) {
					r.silent = append(r.silent, source)
				}
			}
		}
		unread = unread[count:]
		witnesses := 0
		if slices.ContainsFunc(unread, func(source *Source) bool { return !r.isSilent(source) }) {
			witnesses = r.code.Needed() + 1
		}
		if frames, err := r.recover(stripe, block.Offset, blocks, witnesses); len(frames) > 0 || err != nil {
			return frames, err
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, verdict
}

func (r *rebuilder) isSilent(source *Source) bool { return slices.Contains(r.silent, source) }

// recover returns as many of the new copy's frames as the blocks yield, and so many of them agree on.
func (r *rebuilder) recover(stripe slab.Stripe, offset int64, blocks [][]byte, witnesses int) (frames []byte, _ error) {
	rest := make([][]byte, len(blocks))
	for {
		for i, block := range blocks {
			rest[i] = block[min(len(frames), len(block)):]
		}
		at := offset + int64(len(frames))
		sound, agree := stripe.Compare(at, rest)
		if !agree {
			return nil, ErrDisputed
		}
		payload := stripe.Recover(r.fragment, at, rest)
		if payload == nil || sound < witnesses {
			return frames, nil
		}
		r.unconfirmed = r.unconfirmed || sound <= r.code.Needed()
		frames = slab.AppendChunk(frames, r.id.Salt(), at, payload)
	}
}
