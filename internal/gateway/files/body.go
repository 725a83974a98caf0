package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/chunks"
)

// A body of up to stagedBytes shares a staging slab with other files' writes.
const stagedBytes = 1 << 20

var errLongAppend = fmt.Errorf("%w: an append has at most %d bytes", ErrTooLarge, MaxAppendBytes)

// body is a request's bytes.
type body struct {
	written   []chunks.Written
	hash      uint64
	beginning entry.Beginning
	// small holds a short body. It is staged when it is committed, and again if its slab is fenced.
	small  []byte
	memory buffer
	// spare is empty, and may have room for the compressed form of small.
	spare []byte
	// record is for the first chunk that small is staged in.
	record     chunks.Record
	recordUsed bool
	// restore writes those chunks of a long body again that have lost a copy. checkedFor is the latest demand of a shard for that.
	restore    func(context.Context) error
	checkedFor uint64
}

func (b *body) setSmall(data []byte) {
	b.small, b.hash, b.beginning = data, xxhash.Sum64(data), entry.BeginningOf(data)
}

func (b *body) appendChunks(list []*catalog.NewChunk, shard uint32) []*catalog.NewChunk {
	for _, w := range b.written {
		list = append(list, w.For(shard))
	}
	return list
}

func (b *body) releaseChunks() {
	for _, w := range b.written {
		w.Release()
	}
	b.written = nil
}

func (b *body) release() {
	b.releaseChunks()
	b.memory.release()
}

// brokenBody explains a body whose read failed.
func brokenBody(cause error) error {
	if errors.Is(cause, keyring.ErrUnknown) {
		return keyring.ErrUnknown // It was cut off because its key was revoked.
	}
	if errors.Is(cause, chunks.ErrLost) || errors.Is(cause, ErrOverloaded) {
		return cause // The body is another file, which is being copied, or found no core to be decoded on.
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return ErrStalledBody
	}
	return fmt.Errorf("%w: the body could not be read: %s", ErrInvalid, cause.Error())
}

// receiver takes in the bodies of requests.
type receiver struct {
	*router
	chunks  *chunks.Client
	buffers *rpc.BufferPool
	scratch *scratchSpace
	// smallMemory is for bodies that will be staged. streamMemory is for the chunks of long
	// bodies, which go by way of a temporary file when it runs out.
	smallMemory, streamMemory *flow.Limit
	// draining counts the chunks that are on their way from those files to the stores.
	draining *flow.Limit
}

// receive reads a small body into memory, and a large one onto the stores.
func (r *receiver) receive(ctx context.Context, request *Request, b *body) error {
	if request.Length > stagedBytes {
		return r.stream(ctx, request, request.Body, b)
	}
	b.memory = buffer{pool: r.buffers, claim: r.smallMemory.Claim(request.sender.FlowKey())}
	return r.receiveSmall(ctx, request, b)
}

// receiveSmall waits only for the memory that the body does not hold yet, and for its bytes.
func (r *receiver) receiveSmall(ctx context.Context, request *Request, b *body) error {
	most := request.Length
	if most < 0 {
		most = stagedBytes + 1
		if r.smallMemory.HalfFull() {
			most = appends.SmallBytes // It is probably a long one, which can do without this memory.
		}
	}
	data, err := b.memory.gather(ctx, request.Body, most)
	switch {
	case err != nil:
		return err
	case int64(len(data)) < request.Length:
		return brokenBody(io.ErrUnexpectedEOF)
	case request.Length < 0 && int64(len(data)) == most:
		return r.stream(ctx, request, io.MultiReader(bytes.NewReader(data), onReaching(b.memory.release), request.Body), b)
	}
	b.setSmall(data)
	return nil
}

// onReaching is an empty reader that does something when it is read.
type onReaching func()

func (do onReaching) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}
