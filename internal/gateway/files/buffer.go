package files

import (
	"context"
	"io"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// firstBufferBytes is the memory that a body gets before a byte of it has come.
	firstBufferBytes = 17 << 10
	bufferGrowth     = 4
)

// buffer is memory for a body, which grows and is charged as the bytes arrive. So a
// client cannot take memory just by announcing a length.
type buffer struct {
	pool  *rpc.BufferPool
	claim flow.Claim
	bytes *[]byte
}

// gather reads a body to its end, or as far as most bytes. They stay valid until release.
func (b *buffer) gather(ctx context.Context, body io.Reader, most int64) (data []byte, _ error) {
	for room := min(most, firstBufferBytes); ; room = min(most, room*bufferGrowth) {
		if err := b.claim.Grow(ctx, room-b.claim.Held()); err != nil {
			return nil, err
		}
		larger := b.pool.Get(int(room))
		copy(*larger, data)
		b.recycle()
		b.bytes = larger
		read, err := fill((*larger)[len(data):], body)
		if err != nil {
			return nil, brokenBody(err)
		}
		if data = (*larger)[:len(data)+len(read)]; room == most || int64(len(data)) < room {
			return data, nil
		}
	}
}

// gatherWhole reads all of a body whose length is -1 if unknown, and then checks that its sender's key is still valid.
func (b *buffer) gatherWhole(ctx context.Context, body io.Reader, length, most int64, tooLong error) ([]byte, error) {
	room := length
	if length > most {
		return nil, tooLong
	} else if length < 0 {
		room = most + 1
	}
	data, err := b.gather(ctx, body, room)
	switch {
	case err != nil:
		return nil, err
	case int64(len(data)) < length:
		return nil, brokenBody(io.ErrUnexpectedEOF)
	case int64(len(data)) > most:
		return nil, tooLong
	}
	return data, keyring.From(ctx).Check(ctx)
}

func (b *buffer) recycle() {
	if b.bytes != nil {
		b.pool.Put(b.bytes)
		b.bytes = nil
	}
}

// release may be called on a zero buffer.
func (b *buffer) release() {
	b.recycle()
	b.claim.Release()
}
