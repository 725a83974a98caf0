package rpc

import (
	"bytes"
	"testing"
	"testing/iotest"
)

func encoded(record outgoing) []byte { return record.appendTo(make([]byte, 0, record.size())) }

func FuzzRecordReader(f *testing.F) {
	var buffers BufferPool
	valid := encoded(must(newOutgoing(kindCall, "echo", &blob{1, 2, 3})))
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(bytes.Repeat(valid, 3))
	f.Add(bytes.Repeat([]byte{0xff}, 40))
	f.Add(append(encoded(must(newOutgoing(kindReply, "", new(make(blob, minPooledBytes))))), valid...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		records := recordReader{stream: iotest.HalfReader(bytes.NewReader(stream)), buffers: &buffers}
		for rest := stream; ; {
			record, err := records.next()
			if len(record.body) > MaxMessageBytes {
				t.Fatalf("a header made the reader allocate %d bytes", len(record.body))
			}
			if err != nil {
				return
			}
			_ = record.outcome(&blob{})
			again := must(newOutgoing(record.kind, string(record.route), new(blob(record.body))))
			again.id = record.id
			var same bool
			if rest, same = bytes.CutPrefix(rest, encoded(again)); !same {
				t.Fatalf("%x does not encode as it was decoded", stream)
			}
			if cap(record.body) != len(record.body) {
				t.Error("a body reaches into memory that is not its own")
			}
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
