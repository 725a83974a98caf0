package store

import (
	"bytes"
	"context"
	"errors"

	"fernhill.example/quarry/internal/storage/slab"
)

// compare returns ErrDisputed if a copy here has a sound frame that a source has otherwise.
// It returns nil only if the source has every frame. The copy here may lack some.
func (s *Server) compare(ctx context.Context, id slab.ID, shape slab.Shape, source *Source, pace pacing) error {
	alone := sources{slabID: id.Salt(), all: []*Source{source}}
	return s.frames.walk(ctx, id.Slab, shape, func(ctx context.Context, block slab.Span, read readFrom) ([]byte, error) {
		frames, err := alone.gather(ctx, block, read)
		for at := int64(0); at < int64(len(frames)); at += slab.FrameLength(frames[at:]) {
			if ours, err := s.soundFrameAt(ctx, id, block.Offset+at); err != nil {
				return nil, err
			} else if !bytes.HasPrefix(frames[at:], ours) {
				return nil, ErrDisputed
			}
		}
		return frames, err
	}, pace)
}

// soundFrameAt returns nothing if the frame is missing or damaged. It goes by the frame's own header, as a forgery may have other borders.
func (s *Server) soundFrameAt(ctx context.Context, id slab.ID, offset int64) ([]byte, error) {
	frame := make([]byte, slab.FrameHeaderBytes)
	read := func() error {
		return s.engine.Read(ctx, id, []slab.Span{{Offset: offset, Length: int64(len(frame))}}, frame)
	}
	err := read()
	if length := slab.FrameLength(frame); err == nil && length > 0 {
		frame = make([]byte, length)
		err = read()
	}
	if errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return slab.SoundPrefix(id.Salt(), offset, frame), err
}
