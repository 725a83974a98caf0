package codec

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/base/entry"
)

// ErrUndecodable means that stored bytes do not decode to what they stand for.
var ErrUndecodable = errors.New("a compressed block cannot be decoded")

// decodeSlack behind a block lets zstd copy in whole words.
const decodeSlack = 64

type decoder struct {
	zstd   *zstd.Decoder
	output []byte
}

var decoders = sync.Pool{New: func() any {
	z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // The options are valid.
	return &decoder{zstd: z}
}}

func (d *decoder) room(length int64) []byte {
	if int64(cap(d.output)) < length+decodeSlack {
		d.output = make([]byte, 0, length+decodeSlack)
	}
	return d.output
}

// Decode lends a block's plain bytes to use.
func Decode(block entry.Block, stored []byte, use func(plain []byte)) error {
	switch length := block.Length(); {
	case length > MaxBlockBytes || int64(len(stored)) != block.StoredLength():
		return fmt.Errorf("%w: %d bytes for %+v", ErrUndecodable, len(stored), block)
	case length == block.StoredLength():
		use(stored)
		return nil
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	plain, err := d.zstd.DecodeAll(stored, d.room(block.Length()))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	if int64(len(plain)) != block.Length() {
		return fmt.Errorf("%w: it has %d bytes, not %d", ErrUndecodable, len(plain), block.Length())
	}
	use(plain)
	return nil
}

// Verify decodes a compressed chunk as readers will, and compares it with its source.
func Verify(plain, stored []byte, blocks *entry.Compression) error {
	if !blocks.Describes(int64(len(stored))) || blocks.BlockAt(entry.MaxSize).To != int64(len(plain)) {
		return fmt.Errorf("%w: the blocks do not fill the chunk", ErrUndecodable)
	}
	for position := int64(0); position < int64(len(plain)); {
		block, same := blocks.BlockAt(position), false
		compare := func(decoded []byte) { same = bytes.Equal(decoded, plain[block.From:block.To]) }
		if err := Decode(block, stored[block.StoredFrom:block.StoredTo], compare); err != nil {
			return err
		}
		if !same {
			return fmt.Errorf("%w: %+v differs from its source", ErrUndecodable, block)
		}
		position = block.To
	}
	return nil
}
