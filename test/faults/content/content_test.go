package content

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

func decode(t *rapid.T, data []byte) Content {
	var decoder Decoder
	for piece := range slices.Chunk(data, rapid.IntRange(1, 40).Draw(t, "piece")) {
		_, _ = decoder.Write(piece)
	}
	return decoder.Content()
}

func TestContentFollowsRealBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var model Content
		var data []byte
		cells := rapid.Int64Range(1, 20)
		for write := range rapid.Uint64Range(1, 12).Draw(t, "writes") {
			offset, length := cells.Draw(t, "offset")*CellBytes, cells.Draw(t, "length")*CellBytes
			data = append(data, make([]byte, max(0, offset+length-int64(len(data))))...)
			copy(data[offset:], Payload(write+1, length))
			model = model.Overwrite(offset, write+1, length)
			if rapid.Bool().Draw(t, "truncate") {
				data, model = data[:length], model.Resize(length)
			}
		}
		if decode(t, data).Digest() != model.Digest() {
			t.Fatalf("the bytes are %v, the model is %v", decode(t, data), model)
		}
		data[rapid.IntRange(0, len(data)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if decode(t, data).Digest() == model.Digest() {
			t.Fatal("a flipped bit left the digest as it was")
		}
	})
}

func TestNoiseDecodesAndDoesNotCompress(t *testing.T) {
	const write, length = Noise | 7, 10_000 * CellBytes
	var decoder Decoder
	_, _ = decoder.Write(Payload(write, length))
	if decoder.Content().Digest() != (Content{}).Overwrite(0, write, length).Digest() {
		t.Errorf("noise decodes as %v", decoder.Content())
	}
	if plain, noise := len(zstd.EncodeTo(nil, Payload(7, length))), len(zstd.EncodeTo(nil, Payload(write, length))); plain > length*4/5 || noise < length {
		t.Errorf("%d bytes compress to %d, and as noise to %d", length, plain, noise)
	}
}

// The mask turns the label of this write's cell 300 into another label with the same seal.
func TestNoiseIsNeverTakenForAnotherWrite(t *testing.T) {
	const write, length = Noise | 452099, 309 * CellBytes
	var decoder Decoder
	_, _ = decoder.Write(Payload(write, length))
	if decoder.Content().Digest() != (Content{}).Overwrite(0, write, length).Digest() {
		t.Errorf("its own bytes decode as %v", decoder.Content())
	}
}
