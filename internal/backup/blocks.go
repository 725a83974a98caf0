package backup

import (
	"context"
	"io"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// cachedBlocks is for blocks that files share. Files are restored in the order in which they were packed.
const cachedBlocks = 512

func (a *Archive) readBlock(ctx context.Context, b *block) ([]byte, error) {
	object := packFolder + "/" + string(b.Pack)
	sealed, err := a.store.Get(ctx, object, b.Offset, b.Length)
	switch {
	case err != nil && !isDamage(err):
		return nil, err
	case err != nil:
		return nil, damaged(object, err)
	case checksum(sealed) != b.SHA256:
		return nil, damaged(object, "a block's checksum is wrong")
	}
	plain, err := a.decrypt(sealed)
	if err == nil {
		plain, err = decompressor.DecodeAll(plain, make([]byte, 0, b.Size))
	}
	if err == nil && int64(len(plain)) != b.Size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, damaged(object, err)
	}
	return plain, nil
}

// blockCache reads a block or a window once for all who need it at about the same time.
type blockCache struct {
	read    func(*block) ([]byte, error)
	blocks  *lru.Cache[int64, func() loaded]
	windows *lru.Cache[*block, func() loaded]
}

// newBlockCache is for the blocks of one state.
func newBlockCache(read func(*block) ([]byte, error)) *blockCache {
	c := &blockCache{read: read}
	c.blocks, _ = lru.New[int64, func() loaded](cachedBlocks) // It fails only for no size.
	c.windows, _ = lru.New[*block, func() loaded](cachedWindows)
	return c
}

// bytesOf returns nil for zeros.
func (c *blockCache) bytesOf(x extent) ([]byte, error) {
	switch {
	case x.block == nil:
		return nil, nil
	case x.block.parts != nil:
		return cached(c.windows, x.block, func() loaded { return loadWindow(x.block, c.read) }).slice(x)
	case x.length == x.block.Size:
		return c.read(x.block)
	}
	return cached(c.blocks, x.block.number, func() loaded {
		plain, err := c.read(x.block)
		if err != nil {
			return loaded{err: err}
		}
		return loaded{bytes: plain}
	}).slice(x)
}

func cached[Key comparable](recent *lru.Cache[Key, func() loaded], b Key, load func() loaded) loaded {
	once, found := recent.Get(b)
	if !found {
		once = sync.OnceValue(load)
		if other, raced, _ := recent.PeekOrAdd(b, once); raced {
			once = other
		}
	}
	return once()
}

// extentReader reads extents one after another.
type extentReader struct {
	extents []extent
	next    func() ([]byte, error)
	// The current extent has these bytes left, or so many zeros.
	bytes []byte
	zeros int64
}

func (c *blockCache) open(extents []extent) io.Reader {
	return &extentReader{extents: extents, next: readAhead(len(extents), func(i int) ([]byte, error) { return c.bytesOf(extents[i]) })}
}

func (r *extentReader) Read(into []byte) (count int, err error) {
	if len(r.bytes) == 0 && r.zeros == 0 {
		if len(r.extents) == 0 {
			return 0, io.EOF
		}
		if r.bytes, err = r.next(); err != nil {
			r.extents = nil
			return 0, err
		}
		r.zeros, r.extents = r.extents[0].length-int64(len(r.bytes)), r.extents[1:]
	}
	if r.zeros > 0 {
		count = int(min(r.zeros, int64(len(into))))
		clear(into[:count])
		r.zeros -= int64(count)
		return count, nil
	}
	count = copy(into, r.bytes)
	r.bytes = r.bytes[count:]
	return count, nil
}
