package files

import (
	"context"
	"io"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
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
