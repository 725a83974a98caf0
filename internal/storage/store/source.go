package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

// sourceTimeout is how long a source may take over one block, unless a slow link is to blame.
const sourceTimeout = 10 * time.Second

// readFrom returns the unverified bytes with which a block begins in one source.
type readFrom func(*Source) ([]byte, error)

// gatherer turns what the sources have into the new copy's sound frames, at least one.
type gatherer func(ctx context.Context, block slab.Span, read readFrom) ([]byte, error)

// frameReader gets sound frames out of other stores' copies.
type frameReader struct {
	rt    task.Runtime
	peers Client
	link  *health.Link
}

func newFrameReader(rt task.Runtime, peers Client) frameReader {
	return frameReader{rt, peers, health.NewLink(rt, health.LinkConfig{Silence: sourceTimeout})}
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

func (r frameReader) readSource(ctx context.Context, slabID uint64, source *Source, span slab.Span) (read []byte, _ error) {
	for int64(len(read)) < span.Length {
		rest := span.Length - int64(len(read))
		bytes := min(rest, int64(r.link.SliceBytes(health.LongCallBytes, int(rest))))
		slice, err := r.ask(ctx, source, readRequest(slabID, source, slab.Span{Offset: span.End() - rest, Length: bytes}), int(bytes))
		if err != nil || bytes == span.Length {
			return slice, err
		}
		read = append(read, slice...)
	}
	return read, nil
}

// hashSource returns the SHA-256 of what a source has in a span.
func (r frameReader) hashSource(ctx context.Context, slabID uint64, source *Source, span slab.Span) ([]byte, error) {
	request := readRequest(slabID, source, span)
	request.Hashed = true
	return r.ask(ctx, source, request, sha256.Size)
}

func (r frameReader) ask(ctx context.Context, source *Source, request *ReadRequest, bytes int) (read []byte, err error) {
	ctx, cancel := r.link.WithTimeout(ctx, sourceTimeout, bytes)
	defer cancel()
	err = r.link.Carry(source.GetAddress(), bytes, func() error {
		read, err = r.peers.Read(ctx, source.GetAddress(), request)
		return err
	})
	return read, err
}

func readRequest(slabID uint64, source *Source, span slab.Span) *ReadRequest {
	return &ReadRequest{Id: &CopyID{Slab: slabID, Copy: source.GetCopy()}, Offsets: []int64{span.Offset}, Lengths: []int64{span.Length}}
}
