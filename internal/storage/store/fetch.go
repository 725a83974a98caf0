package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/storage/slab"
)

func (s *Server) fetch(ctx context.Context, request *FetchRequest, pace pacing) error {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return err
	}
	if len(request.Sources) == 0 || len(request.Sources) > MaxSources {
		return fmt.Errorf("a fetch has %d sources and needs 1 to %d", len(request.Sources), MaxSources)
	}
	if err := s.witness.admit(request.Timeline, id); err != nil {
		return err
	}
	if request.SurveyOnly {
		return frameReader{s.rt, s.peers}.walkData(ctx, s.coder, id, shape, request, pace)
	}
	// A fetch whose answer was lost may be repeated when its sources are gone.
	if info, err := s.engine.Stat(id); err == nil && info.Present && s.engine.Verify(ctx, id, shape, pace) == nil {
		return s.engine.Seal(ctx, id, shape)
	}
	// Starting at any source spreads a lost store's repairs over all the survivors.
	from := sources{slabID: id.Slab, all: request.Sources, current: int(s.rt.Random() % uint64(len(request.Sources)))}
	gather := from.gather
	if request.Code.Striped() {
		rebuilder, err := newRebuilder(s.rt, s.coder, id, request)
		if err != nil {
			return err
		}
		gather = rebuilder.gather
	}
	return s.engine.Assemble(ctx, id, shape, func(block slab.Span) ([]byte, error) {
		frames, err := frameReader{s.rt, s.peers}.supply(ctx, id.Slab, block, gather)
		if err != nil {
			return nil, err
		}
		return frames, pace(int64(len(frames)))
	})
}

// sources are the other copies of a slab. A fetch stays with one until it fails.
type sources struct {
	slabID  uint64
	all     []*Source
	current int
}

// gather tries each source in turn. It calls the frames missing or damaged
// only if every source said so.
func (s *sources) gather(_ context.Context, block slab.Span, read readFrom) ([]byte, error) {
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
