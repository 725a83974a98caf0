package files

import (
	"context"
	"io"
	"slices"

	"fernhill.example/quarry/internal/base/flow"
)

const (
	// computingCores lets one key have two at once.
	computingCores = 3
	// turnBytes take a millisecond at most to hash.
	turnBytes = 32 << 10
)

// Computing returns a writer for a request that computes over stored bytes, which cost its client no bandwidth. It passes
// them on in turns that all keys share. It fails with ErrOverloaded if a turn does not come in time, and ends with the context.
func (s *Service) Computing(ctx context.Context, to io.Writer) io.Writer {
	return computing{ctx, s.computing, to}
}

type computing struct {
	ctx   context.Context
	cores *flow.Limit
	to    io.Writer
}

func (c computing) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, turnBytes) {
		if err := c.ctx.Err(); err != nil {
			return written, err
		}
		core, err := c.cores.Acquire(c.ctx, flowKeyOf(c.ctx), 1)
		if err != nil {
			return written, err
		}
		count, err := c.to.Write(part)
		core.Release()
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}
