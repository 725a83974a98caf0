package rpc

import (
	"math/bits"
	"sync"
)

// BufferPool recycles buffers in sizes of powers of two and a little more, so
// that a round payload and its headers do not take the next size up. It
// does not clear them. The zero value is ready.
type BufferPool struct {
	classes [bits.UintSize]sync.Pool
}

// classBytes is 17/16 of a power of two.
func classBytes(class int) int { return 17 << class }

func classFor(length int) int { return bits.Len(uint(max(length-1, 0) / 17)) }

// Get returns a buffer of the given length, with any contents.
func (p *BufferPool) Get(length int) *[]byte {
	class := classFor(length)
	buffer, ok := p.classes[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, classBytes(class)))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put takes back a buffer that came from Get.
func (p *BufferPool) Put(buffer *[]byte) {
	if class := classFor(cap(*buffer)); classBytes(class) == cap(*buffer) {
		p.classes[class].Put(buffer)
	}
}
