package appends

import (
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/codec"
)

// leastZstdBytes is a disk block.
const leastZstdBytes = 4 << 10

// payload is a write's bytes.
type payload struct {
	// data are those of the file, and stored those of the chunk.
	data, stored []byte
	// bucket is empty unless they may be primed.
	bucket string
	// primer is set if stored is a primed record, and blocks if zstd has made it.
	primer *codec.Primer
	blocks *entry.Compression
}

func payloadOf(plan Plan) payload {
	p := payload{data: plan.Data, stored: plan.Data}
	if plan.Appends && len(plan.Data) >= codec.LeastPrimedBytes && len(plan.Data) <= codec.MostPrimedBytes {
		p.bucket, _, _ = strings.Cut(plan.Name, "/")
	}
	return p
}

// pressedRecords lends a request the memory for its primed records, until they are stored.
var pressedRecords rpc.BufferPool

// press compresses the appends of a request that has been admitted. It never blocks. It runs in the
// caller's goroutine, because in the batch's each write would wait for all the others to be compressed.
func (s *Stager) press(r *request, key flow.Key) {
	r.key = key
	var press *codec.Press
	var free []byte
	bucket := ""
	for i := range r.writes {
		w := &r.writes[i].payload
		if w.bucket != bucket && w.bucket != "" {
			bucket, press = w.bucket, s.presses.of(owner{key, w.bucket})
		}
		if w.bucket != "" && press != nil {
			if r.pressed == nil {
				r.pressed = pressedRecords.Get(r.bytes)
				free = (*r.pressed)[:0]
			}
			if record := press.Append(free, w.data); len(record) > 0 {
				w.stored, w.primer, free = record, press.Primer, record[len(record):]
			}
		}
		if r.ingested && w.primer == nil && len(w.data) >= leastZstdBytes {
			w.compress()
		}
		r.bytes -= len(w.data) - len(w.stored)
	}
}

// compress has log records staged as the repacker would store them, because the disks limit a heavy ingest.
func (p *payload) compress() {
	if stored, blocks := codec.Encode(p.data, entry.Tier_TIER_HOT); blocks != nil && codec.Verify(p.data, stored, blocks) == nil {
		p.stored, p.blocks = stored, blocks
	}
}

// dropPressed is for a request whose bytes have been stored.
func (r *request) dropPressed() {
	if r.pressed != nil {
		pressedRecords.Put(r.pressed)
		r.pressed = nil
	}
}
