package ingest

import (
	"context"

	"fernhill.example/quarry/internal/base/flow"
)

const (
	// These are about the memory that a record, a rejection and a file take besides their lines.
	recordBytes, rejectionBytes, fileBytes = 8, 128, 3 << 10
	// These bound the memory that is claimed at a time. A limit refuses a step that is larger than itself for ever.
	leastStepBytes, mostStepBytes = 64 << 10, 8 << 20
	// lineCopies is how often a decoder's buffers together may hold its longest line, with their room to grow.
	lineCopies = 8
	// usualLineBytes is the line for which they are claimed first.
	usualLineBytes = 2 << 10
)

// allowance claims a request's memory in steps. Each step also gives other keys a turn at its core.
type allowance struct {
	ctx   context.Context
	claim *flow.Claim
	core  flow.Core
	spare int
	// lineBytes is the longest line for which the decoder's buffers are claimed.
	lineBytes int
}

// claim reports whether the request may take more memory.
func (b *batch) claim(bytes int) bool {
	m := b.memory
	for m.spare -= bytes; m.spare < 0 && b.err == nil; {
		step := min(max(-m.spare, leastStepBytes), mostStepBytes)
		m.spare, b.err = m.spare+step, m.grow(int64(step))
	}
	return b.err == nil
}

func (m *allowance) grow(bytes int64) error {
	if !m.claim.TryGrow(bytes) {
		m.core.Leave() // Those who have the memory may be waiting for it.
		if err := m.claim.Grow(m.ctx, bytes); err != nil {
			return err
		}
	}
	return m.core.Take(m.ctx)
}

// mayBuild reports whether a decoder may put a line, or a part of one, together in its buffers. It claims those first.
func (b *batch) mayBuild(lineBytes int) bool {
	if b.isTooLong(lineBytes) {
		return false
	}
	if claimed := b.memory.lineBytes; lineBytes > claimed {
		b.memory.lineBytes = min(max(2*lineBytes, usualLineBytes), maxLineBytes-1)
		b.claim(lineCopies * (b.memory.lineBytes - claimed))
	}
	return b.err == nil
}

// mayQuote is mayBuild for a line that gains a text as a JSON string. It measures only a text that could be too long.
func (b *batch) mayQuote(lineBytes int, text []byte) bool {
	return lineBytes+len(`""`)+len(`\u0000`)*len(text) <= b.memory.lineBytes || b.mayBuild(lineBytes+quotedLength(text))
}
