package store

import (
	"cmp"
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
	supply := from.supply
	if request.Code.Striped() {
		rebuilder, err := s.newRebuilder(id, request)
		if err != nil {
			return err
		}
		supply = rebuilder.supply
	}
	return s.engine.Assemble(ctx, id, shape, func(block slab.Span) ([]byte, error) {
		frames, err := supply(ctx, block)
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
	frames, err := s.fromAny(block, func(source *Source) ([]byte, error) { return s.server.readSource(ctx, s.slabID, source, block) })
	if err == nil || ctx.Err() != nil {
		return frames, err
	}
	// A source that is too short for the block, or cannot read all of it, may
	// still have the one frame that the others lack.
	return s.fromAny(block, func(source *Source) ([]byte, error) { return s.server.readFirstFrame(ctx, s.slabID, source, block) })
}

// fromAny tries each source in turn. It calls the frames missing or damaged
// only if every source said so.
func (s *sources) fromAny(block slab.Span, read func(*Source) ([]byte, error)) ([]byte, error) {
	verdict := ErrMissing
	var silence error
	for range s.all {
		unverified, err := read(s.all[s.current])
		switch frames := slab.SoundPrefix(s.slabID, block.Offset, unverified); {
		case len(frames) > 0:
			return frames, nil
		case err == nil || errors.Is(err, ErrDamaged):
			verdict = ErrDamaged
		case !errors.Is(err, ErrMissing):
			silence = unanswered(err)
		}
		s.current = (s.current + 1) % len(s.all)
	}
	return nil, cmp.Or(silence, verdict)
}

// unanswered does not wrap its cause: a source's failed disk must not pass for this store's.
func unanswered(cause error) error {
	return errors.New("no source at hand has a frame: " + cause.Error())
}

func (s *Server) readFirstFrame(ctx context.Context, slabID uint64, source *Source, block slab.Span) ([]byte, error) {
	header, err := s.readSource(ctx, slabID, source, slab.Span{Offset: block.Offset, Length: slab.FrameHeaderBytes})
	if err != nil {
		return nil, err
	}
	return s.readSource(ctx, slabID, source, slab.Span{Offset: block.Offset, Length: min(slab.FrameLength(header), block.Length)})
}

func (s *Server) readSource(ctx context.Context, slabID uint64, source *Source, span slab.Span) ([]byte, error) {
	ctx, cancel := s.rt.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	return s.peers.Read(ctx, source.GetAddress(), &ReadRequest{
		Id:      &CopyID{Slab: slabID, Copy: source.GetCopy()},
		Offsets: []int64{span.Offset}, Lengths: []int64{span.Length},
	})
}
