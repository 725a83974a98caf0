package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/slab"
)

// sourceTimeout is how long a source may take over one block.
const sourceTimeout = 10 * time.Second

func (s *Server) fetch(ctx context.Context, request *FetchRequest) error {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return err
	}
	if len(request.Sources) == 0 || len(request.Sources) > maxSources {
		return fmt.Errorf("a fetch has %d sources and needs 1 to %d", len(request.Sources), maxSources)
	}
	pace := func(bytes int64) error { return s.pacer.take(ctx, bytes) }
	// A fetch whose answer was lost may be repeated when its sources are gone.
	if info, err := s.engine.Stat(id); err == nil && info.Present && s.engine.Verify(ctx, id, shape, pace) == nil {
		return s.engine.Seal(ctx, id, shape)
	}
	// Starting at any source spreads a lost store's repairs over all the survivors.
	from := sources{server: s, slabID: id.Slab, all: request.Sources, current: int(s.rt.Random() % uint64(len(request.Sources)))}
	return s.engine.Assemble(ctx, id, shape, func(block slab.Span) ([]byte, error) {
		frames, err := from.supply(ctx, block)
		if err != nil {
			return nil, err
		}
		return frames, pace(int64(len(frames)))
	})
}

// sources are the other copies of a slab. A fetch stays with one until it fails.
type sources struct {
	server  *Server
	slabID  uint64
	all     []*Source
	current int
}

// supply returns the sound frames with which a block begins in some source.
func (s *sources) supply(ctx context.Context, block slab.Span) ([]byte, error) {
	frames, err := s.fromAny(func() ([]byte, error) { return s.readFrames(ctx, block) })
	if err == nil || ctx.Err() != nil {
		return frames, err
	}
	// A source that is too short for the block, or cannot read all of it, may
	// still have the one frame that the others lack.
	return s.fromAny(func() ([]byte, error) {
		header, err := s.read(ctx, slab.Span{Offset: block.Offset, Length: slab.FrameHeaderBytes})
		if err != nil {
			return nil, err
		}
		return s.readFrames(ctx, slab.Span{Offset: block.Offset, Length: min(slab.FrameLength(header), block.Length)})
	})
}

// fromAny tries each source in turn. It calls the frames missing or damaged
// only if every source said so.
func (s *sources) fromAny(attempt func() ([]byte, error)) ([]byte, error) {
	verdict := ErrMissing
	var unanswered error
	for range s.all {
		frames, err := attempt()
		switch {
		case err == nil:
			return frames, nil
		case errors.Is(err, ErrDamaged):
			verdict = ErrDamaged
		case !errors.Is(err, ErrMissing):
			// Not wrapped: a source's failed disk must not pass for this store's.
			unanswered = errors.New("no source at hand has a frame: " + err.Error())
		}
		s.current = (s.current + 1) % len(s.all)
	}
	if unanswered != nil {
		return nil, unanswered
	}
	return nil, verdict
}

func (s *sources) readFrames(ctx context.Context, block slab.Span) ([]byte, error) {
	unverified, err := s.read(ctx, block)
	if err != nil {
		return nil, err
	}
	frames := slab.SoundPrefix(s.slabID, block.Offset, unverified)
	if len(frames) == 0 {
		return nil, ErrDamaged
	}
	return frames, nil
}

func (s *sources) read(ctx context.Context, span slab.Span) ([]byte, error) {
	ctx, cancel := s.server.rt.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	source := s.all[s.current]
	return s.server.peers.Read(ctx, source.GetAddress(), &ReadRequest{
		Id:      &CopyID{Slab: s.slabID, Copy: source.GetCopy()},
		Offsets: []int64{span.Offset}, Lengths: []int64{span.Length},
	})
}
