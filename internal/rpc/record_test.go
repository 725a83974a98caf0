package rpc

import (
	"bytes"
	"testing"
)

func FuzzCutRecord(f *testing.F) {
	var buffers BufferPool
	valid := *must(newOutgoing(kindCall, "echo", &blob{1, 2, 3})).alone(&buffers)
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(bytes.Repeat(valid, 3))
	f.Add(bytes.Repeat([]byte{0xff}, 40))
	f.Fuzz(func(t *testing.T, packet []byte) {
		record, rest, err := cutRecord(packet)
		if err != nil {
			return
		}
		_ = record.outcome(&blob{})
		again := must(newOutgoing(record.kind, string(record.route), new(blob(record.body))))
		again.id = record.id
		if !bytes.Equal(append(*again.alone(&buffers), rest...), packet) {
			t.Errorf("%x does not encode as it was decoded", packet)
		}
		if cap(record.body) != len(record.body) {
			t.Error("appending to a body would overwrite the next record")
		}
	})
}

func TestBuffersAreAsLongAsAskedAndUnderTwiceAsLarge(t *testing.T) {
	var buffers BufferPool
	for length := range 5000 {
		buffer := buffers.Get(length)
		if len(*buffer) != length || cap(*buffer) > max(2*length, classBytes(0)) {
			t.Fatalf("asked for %d bytes, got %d of %d", length, len(*buffer), cap(*buffer))
		}
		buffers.Put(buffer)
	}
}
