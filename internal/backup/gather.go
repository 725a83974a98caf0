package backup

import (
	"cmp"
	"slices"
	"sync"
)

// A log that has grown in thousands of rounds has a short piece in as many blocks, which no cache holds. Read file by file, each
// block would be read again for each of its hundreds of files. So the pieces of neighbouring files are gathered into a window
// in memory, for which each block is read once. To the readers of the files, a window is one long block.

const (
	windowBytes   = 256 << 20
	cachedWindows = 8
	// windowParts bounds the memory of a window's extents, and of the files that wait for it to be full.
	windowParts = 1 << 20
	// fewPieces is how many pieces of a file the cache of blocks can serve.
	fewPieces = 16
	// longestGathered keeps a file's read-ahead within two windows.
	longestGathered = 8 << 20
)

// gathering rewrites files' extents to lie in windows.
type gathering struct {
	windowBytes int64
	// last is the window that may still grow, and so must not be read. The offsets of its parts are their places in it.
	last *block
}

func (g *gathering) gather(extents []extent) (gathered []extent) {
	if len(extents) <= fewPieces {
		return extents
	}
	for _, x := range extents {
		if x.block == nil || x.length > x.block.Size/2 && x.length > sharedBlockBytes/2 {
			gathered = append(gathered, x)
			continue
		}
		if g.last == nil || g.last.Size+x.length > g.windowBytes || len(g.last.parts) == windowParts {
			g.last = new(block)
		}
		window := g.last
		window.parts = append(window.parts, extent{window.Size, x.length, x.skip, x.block})
		if n := len(gathered); n > 0 && gathered[n-1].block == window && gathered[n-1].length < longestGathered {
			gathered[n-1].length += x.length
		} else {
			gathered = append(gathered, extent{x.offset, x.length, window.Size, window})
		}
		window.Size += x.length
	}
	return gathered
}

// loaded is a block or a window in memory. Damage costs a window only the parts that lay in the damaged block.
type loaded struct {
	bytes  []byte
	err    error
	failed []failedPart
}

type failedPart struct {
	offset int64
	err    error
}

func (l loaded) slice(x extent) ([]byte, error) {
	if l.err != nil {
		return nil, l.err
	}
	i, _ := slices.BinarySearchFunc(l.failed, x.skip, func(f failedPart, offset int64) int { return cmp.Compare(f.offset, offset) })
	if i < len(l.failed) && l.failed[i].offset < x.skip+x.length {
		return nil, l.failed[i].err
	}
	return l.bytes[x.skip:][:x.length], nil
}

func loadWindow(window *block, read func(*block) ([]byte, error)) loaded {
	byBlock := map[int64][]extent{}
	var blocks []*block
	for _, part := range window.parts {
		if byBlock[part.block.number] = append(byBlock[part.block.number], part); len(byBlock[part.block.number]) == 1 {
			blocks = append(blocks, part.block)
		}
	}
	l := loaded{bytes: make([]byte, window.Size)}
	var mu sync.Mutex
	_ = eachAtOnce(blocks, func(b *block) error {
		plain, err := read(b)
		for _, part := range byBlock[b.number] {
			if err == nil {
				copy(l.bytes[part.offset:], plain[part.skip:][:part.length])
				continue
			}
			mu.Lock()
			l.failed = append(l.failed, failedPart{part.offset, err})
			mu.Unlock()
		}
		return nil
	})
	slices.SortFunc(l.failed, func(a, b failedPart) int { return cmp.Compare(a.offset, b.offset) })
	return l
}
