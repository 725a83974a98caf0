package backup

import (
	"bytes"
	"context"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// A block is what a restore reads and decompresses to get at one byte, so those that files share are shorter.
	blockBytes, sharedBlockBytes = 1 << 20, 256 << 10
	packBytes                    = 8 * blockBytes
	// packsAtOnce is how many packs are being sealed and stored.
	packsAtOnce = 8
)

// packBuffer has room for a pack that sealing has made longer.
type packBuffer [packBytes + packBytes/64]byte

var (
	packBuffers = sync.Pool{New: func() any { return new(packBuffer) }}
	zeros       [blockBytes]byte
)

// uploads stores the packs of all packers in the background.
type uploads struct {
	chain *chain
	group *errgroup.Group
	ctx   context.Context
}

// packer cuts files' bytes into packs. The chain gets each pack's lines once the pack is stored, and in order.
type packer struct {
	*uploads
	// plain is the pack so far, whose blocks begin at each multiple of blockBytes().
	plain []byte
	// unshared is set while packs take the bytes of only one file.
	unshared bool
	lines    []line
	// previous is closed when the chain has the lines of all earlier packs.
	previous chan struct{}
}

func (p *packer) blockBytes() int {
	if p.unshared {
		return blockBytes
	}
	return sharedBlockBytes
}

// setUnshared ends the pack if it is of the other kind, or unshared.
func (p *packer) setUnshared(unshared bool) {
	if p.unshared || unshared {
		p.flush()
	}
	p.unshared = unshared
}

// lineOf returns the line to which news of some content goes.
func (p *packer) lineOf(file, rewrite uint64) *line {
	if n := len(p.lines); n == 0 || p.lines[n-1].File != file || p.lines[n-1].Rewrite != rewrite || p.lines[n-1].Version != nil {
		p.lines = append(p.lines, line{File: file, Rewrite: rewrite})
	}
	return &p.lines[len(p.lines)-1]
}

// copy takes a range of some content, and returns the offset that it has reached.
func (p *packer) copy(file, rewrite uint64, offset, end int64, source io.Reader) (int64, error) {
	for offset < end {
		if p.plain == nil {
			p.plain = packBuffers.Get().(*packBuffer)[:0]
		}
		used, blockBytes := len(p.plain), p.blockBytes()
		next := p.plain[used : used+int(min(end-offset, int64(blockBytes-used%blockBytes)))]
		count, err := io.ReadFull(source, next)
		if next = next[:count]; count == blockBytes && bytes.Equal(next, zeros[:count]) {
			p.skip(file, rewrite, piece{Offset: offset, Length: int64(count)})
		} else if count > 0 {
			l := p.lineOf(file, rewrite)
			l.Pieces = append(l.Pieces, piece{Offset: offset, Length: int64(count), Block: used/blockBytes + 1, Skip: int64(used % blockBytes)})
			p.plain = p.plain[:used+count]
		}
		if offset += int64(count); len(p.plain) == packBytes {
			p.flush()
		}
		if err != nil {
			return offset, err
		}
	}
	return offset, nil
}

// skip notes a piece that needs no block.
func (p *packer) skip(file, rewrite uint64, next piece) {
	l := p.lineOf(file, rewrite)
	if n := len(l.Pieces); n > 0 && l.Pieces[n-1].isZeros() && next.isZeros() {
		l.Pieces[n-1].Length += next.Length
	} else {
		l.Pieces = append(l.Pieces, next)
	}
}

// flush ends the pack. It waits while too many are under way.
func (p *packer) flush() {
	if len(p.lines) == 0 {
		return
	}
	plain, blockBytes, lines, previous, done := p.plain, p.blockBytes(), p.lines, p.previous, make(chan struct{})
	p.plain, p.lines, p.previous = nil, nil, done
	p.group.Go(func() error {
		blocks, err := p.store(plain, blockBytes)
		if err != nil {
			return err
		}
		if previous != nil {
			select {
			case <-previous:
			case <-p.ctx.Done():
				return context.Cause(p.ctx)
			}
		}
		if err = p.chain.add(p.ctx, append(blocks, lines...)...); err == nil {
			close(done)
		}
		return err
	})
}

func (u *uploads) store(plain []byte, blockBytes int) (blocks []line, err error) {
	if plain != nil {
		defer packBuffers.Put((*packBuffer)(plain[:cap(plain)]))
	}
	if len(plain) == 0 {
		return nil, nil
	}
	archive, buffer := u.chain.archive, packBuffers.Get().(*packBuffer)
	pack, sealed := archive.newID(""), buffer[:0]
	for ; len(plain) > 0; plain = plain[min(len(plain), blockBytes):] {
		offset, size := len(sealed), min(len(plain), blockBytes)
		if sealed, err = archive.seal(sealed, plain[:size]); err != nil {
			return nil, err
		}
		b := &block{Pack: pack, Offset: int64(offset), Length: int64(len(sealed) - offset), SHA256: checksum(sealed[offset:]), Size: int64(size)}
		blocks = append(blocks, line{Block: b})
	}
	if err := archive.store.Put(u.ctx, packFolder+"/"+string(pack), sealed); err != nil {
		return nil, err // A request that has failed may still read the buffer.
	}
	packBuffers.Put(buffer)
	return blocks, nil
}
