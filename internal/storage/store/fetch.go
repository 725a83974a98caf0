package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/storage/slab"
)

func (s *Server) answerFetch(ctx context.Context, request *FetchRequest) (*Ack, error) {
	var confirmed bool
	ack, err := inBackground(s, s.fetches, func(ctx context.Context, request *FetchRequest, pace pacing) (err error) {
		confirmed, err = s.fetch(ctx, request, pace)
		return err
	})(ctx, request)
	if confirmed {
		ack.Confirmed = true
	}
	return ack, err
}

func (s *Server) fetch(ctx context.Context, request *FetchRequest, pace pacing) (confirmed bool, _ error) {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return false, err
	}
	if len(request.Sources) == 0 || len(request.Sources) > MaxSources {
		return false, fmt.Errorf("a fetch has %d sources and needs 1 to %d", len(request.Sources), MaxSources)
	}
	if err := s.witness.admit(request.Timeline, id); err != nil {
		return false, err
	}
	if request.SurveyOnly {
		return false, s.frames.walkData(ctx, s.coder, id, shape, request, pace)
	}
	if request.CompareOnly {
		return false, s.compare(ctx, id, shape, request.Sources[0], pace)
	}
	// A fetch whose answer was lost may be repeated when its sources are gone.
	if info, err := s.engine.Stat(id); err == nil && info.Present && s.engine.Verify(ctx, id, shape, pace) == nil {
		return false, s.engine.Seal(ctx, id, shape)
	}
	// Starting at any source spreads a lost store's repairs over all the survivors.
	from := sources{reader: s.frames, slabID: id.Slab, all: request.Sources, current: int(s.rt.Random() % uint64(len(request.Sources)))}
	gather, unconfirmed := from.gather, &from.unconfirmed
	if request.Code.Striped() {
		rebuilder, err := newRebuilder(s.rt, s.coder, id, request)
		if err != nil {
			return false, err
		}
		if s.HardDisk {
			rebuilder.spareTheBusiest()
		}
		gather, unconfirmed = rebuilder.gather, &rebuilder.unconfirmed
	}
	const seeksForAFile = 3 // To make it, sync it and name it.
	if err := s.awaitArmForRepair(ctx, seeksForAFile, 0); err != nil {
		return false, err
	}
	err = s.engine.Assemble(ctx, id, shape, func(block slab.Span) ([]byte, error) {
		began := s.rt.Elapsed()
		frames, err := s.frames.supply(ctx, id.Slab, block, gather)
		if err == nil && !s.HardDisk { // A hard disk's pace leaves it as much.
			err = s.sleep(ctx, s.traffic.restAfter(began, s.rt.Elapsed(), request))
		}
		if err != nil {
			return nil, err
		}
		return frames, pace(int64(len(frames)))
	})
	return err == nil && !*unconfirmed, err
}

// sources are the other copies of a slab. A fetch stays with one until it fails.
type sources struct {
	reader  frameReader
	slabID  uint64
	all     []*Source
	current int
	// silent are those that have failed to answer, and are not waited for again just to confirm frames.
	silent []*Source
	// unconfirmed says that some frames were taken which no second source had.
	unconfirmed bool
}

// gather tries each source in turn. It calls the frames missing or damaged
// only if every source said so.
func (s *sources) gather(ctx context.Context, block slab.Span, read readFrom) ([]byte, error) {
	verdict := ErrMissing
	var silence error
	for range s.all {
		unverified, err := read(s.all[s.current])
		switch frames := slab.SoundPrefix(s.slabID, block.Offset, unverified); {
		case len(frames) > 0:
			if frames = s.confirm(ctx, block.Offset, frames, read); len(frames) > 0 {
				return frames, nil
			}
			return nil, ErrDisputed
		case err == nil || errors.Is(err, ErrDamaged):
			verdict = ErrDamaged
		case !errors.Is(err, ErrMissing):
			silence, s.silent = unanswered(err), append(s.silent, s.all[s.current])
		}
		s.current = (s.current + 1) % len(s.all)
	}
	return nil, cmp.Or(silence, verdict)
}

// confirm returns the current source's frames up to the first that another store contradicts. A store could forge a
// frame and its checksum. No majority settles that, or a forgery that was once copied would outvote the last honest copy.
func (s *sources) confirm(ctx context.Context, offset int64, frames []byte, read readFrom) []byte {
	confirmed := false
	for i := 1; i < len(s.all) && len(frames) > 0; i++ {
		source := s.all[(s.current+i)%len(s.all)]
		if slices.Contains(s.silent, source) {
			continue
		}
		other, err := s.versionOf(ctx, source, offset, frames, read)
		if err != nil && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrDamaged) {
			s.silent = append(s.silent, source)
		}
		for at := int64(0); at < int64(len(frames)); at += slab.FrameLength(frames[at:]) {
			theirs := other[min(at, int64(len(other))):]
			theirs = theirs[:min(slab.FrameLength(theirs), int64(len(theirs)))]
			if !bytes.Equal(theirs, frames[at:][:slab.FrameLength(frames[at:])]) && len(slab.SoundPrefix(s.slabID, offset+at, theirs)) > 0 {
				frames = frames[:at]
				break
			}
		}
		confirmed = confirmed || bytes.HasPrefix(other, frames)
	}
	s.unconfirmed = s.unconfirmed || !confirmed
	return frames
}

// versionOf returns what a source has in the place of some frames. It fetches that only if it differs from them.
func (s *sources) versionOf(ctx context.Context, source *Source, offset int64, frames []byte, read readFrom) ([]byte, error) {
	theirs, err := s.reader.hashSource(ctx, s.slabID, source, slab.Span{Offset: offset, Length: int64(len(frames))})
	switch ours := sha256.Sum256(frames); {
	case err != nil:
		return nil, err
	case bytes.Equal(theirs, ours[:]):
		return frames, nil
	default:
		return read(source)
	}
}
