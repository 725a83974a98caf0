package match

import (
	"io"
)

// stepsPerPace take a few milliseconds at most. A step is about one byte against one instruction or literal.
const stepsPerPace = 128 << 10

// meter counts the steps of one goroutine. A nil meter counts nothing.
type meter struct {
	pace  func() error
	steps int64
	err   error
}

// Paced returns the pattern for one goroutine. It calls pace between short stretches of matching, also within a line.
// From the first error of that on, matching ends at once, and its results mean nothing.
func (p *Pattern) Paced(pace func() error) *Pattern {
	paced := *p
	paced.meter = &meter{pace: pace}
	return &paced
}

// Err is what has stopped a paced pattern.
func (p *Pattern) Err() error {
	if p.meter == nil {
		return nil
	}
	return p.meter.err
}

// spend reports whether matching may go on.
func (m *meter) spend(steps int64) bool {
	if m == nil {
		return true
	}
	if m.steps += steps; m.steps >= stepsPerPace && m.err == nil {
		m.steps, m.err = 0, m.pace()
	}
	return m.err == nil
}

// meteredRunes is the one way to stop package regexp within a text.
type meteredRunes struct {
	in      io.RuneReader
	pattern *Pattern
}

func (r meteredRunes) ReadRune() (rune, int, error) {
	if !r.pattern.meter.spend(r.pattern.instructions) {
		return 0, 0, io.EOF
	}
	return r.in.ReadRune()
}
