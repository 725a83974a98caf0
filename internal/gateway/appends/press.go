package appends

import (
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
)

// leastZstdBytes is a disk block.
const leastZstdBytes = 4 << 10

// payload is a write's bytes. That of a note is empty.
type payload struct {
	record *chunks.Record
	// bucket is empty unless they may be primed.
	bucket string
}

func payloadOf(plan Plan) (p payload) {
	if len(plan.Data) == 0 {
		return p
	} else if p.record = plan.Memory; p.record == nil {
		p.record = new(chunks.Record)
	}
	p.record.Payload = chunks.Payload{Plain: plan.Data, Stored: plan.Data}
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
	free := r.spare
	bucket := ""
	for _, w := range r.writes {
		p := &w.record.Payload
		if w.bucket != bucket && w.bucket != "" {
			bucket, press = w.bucket, s.presses.of(owner{key, w.bucket})
		}
		if w.bucket != "" && press != nil {
			if r.pressed == nil && cap(r.spare) == 0 {
				r.pressed = pressedRecords.Get(r.bytes)
				free = (*r.pressed)[:0]
			}
			if stored := press.Append(free, p.Plain); len(stored) > 0 {
				p.Stored, p.Primer, free = stored, press.Primer, stored[len(stored):]
			}
		}
		if r.ingested && p.Primer == nil && len(p.Plain) >= leastZstdBytes {
			compress(p)
		}
		r.bytes -= len(p.Plain) - len(p.Stored)
	}
}

// compress has log records staged as the repacker would store them, because the disks limit a heavy ingest.
func compress(p *chunks.Payload) {
	if stored, blocks := codec.Encode(p.Plain, entry.Tier_TIER_HOT); blocks != nil && codec.Verify(p.Plain, stored, blocks) == nil {
		p.Stored, p.Blocks = stored, blocks
	}
}

// dropPressed is for a request whose bytes have been stored.
func (r *request) dropPressed() {
	if r.pressed != nil {
		pressedRecords.Put(r.pressed)
		r.pressed = nil
	}
}
