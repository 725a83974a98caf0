package store

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

// sourceTimeout is how long a source may take over one block.
const sourceTimeout = 10 * time.Second

// readFrom returns the unverified bytes with which a block begins in one source.
type readFrom func(*Source) ([]byte, error)

// gatherer turns what the sources have into the new copy's sound frames, at least one.
type gatherer func(ctx context.Context, block slab.Span, read readFrom) ([]byte, error)

// frameReader gets sound frames out of other stores' copies.
type frameReader struct {
	rt    task.Runtime
	peers Client
}

// supply returns the frames with which a block of a new copy begins.
func (r frameReader) supply(ctx context.Context, slabID uint64, block slab.Span, gather gatherer) ([]byte, error) {
	frames, err := gather(ctx, block, func(source *Source) ([]byte, error) { return r.readSource(ctx, slabID, source, block) })
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrDisputed) {
		return frames, err
	}
	// A source that is too short for the block, or cannot read all of it, may
	// still have the one frame that the others lack.
	return gather(ctx, block, func(source *Source) ([]byte, error) { return r.readFirstFrame(ctx, slabID, source, block) })
}

// unanswered does not wrap its cause: a source's failed disk must not pass for this store's.
func unanswered(cause error) error {
	return errors.New("no source at hand has a frame: " + cause.Error())
}

func (r frameReader) readFirstFrame(ctx context.Context, slabID uint64, source *Source, block slab.Span) ([]byte, error) {
	header, err := r.readSource(ctx, slabID, source, slab.Span{Offset: block.Offset, Length: slab.FrameHeaderBytes})
	if err != nil {
		return nil, err
	}
	return r.readSource(ctx, slabID, source, slab.Span{Offset: block.Offset, Length: min(slab.FrameLength(header), block.Length)})
}

func (r frameReader) readSource(ctx context.Context, slabID uint64, source *Source, span slab.Span) ([]byte, error) {
	return r.ask(ctx, source, readRequest(slabID, source, span))
}

// hashSource returns the SHA-256 of what a source has in a span.
func (r frameReader) hashSource(ctx context.Context, slabID uint64, source *Source, span slab.Span) ([]byte, error) {
	request := readRequest(slabID, source, span)
	request.Hashed = true
	return r.ask(ctx, source, request)
}

func (r frameReader) ask(ctx context.Context, source *Source, request *ReadRequest) ([]byte, error) {
	ctx, cancel := r.rt.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	return r.peers.Read(ctx, source.GetAddress(), request)
}

func readRequest(slabID uint64, source *Source, span slab.Span) *ReadRequest {
	return &ReadRequest{Id: &CopyID{Slab: slabID, Copy: source.GetCopy()}, Offsets: []int64{span.Offset}, Lengths: []int64{span.Length}}
}
