package httpserver

import (
	"slices"
	"sync"
	"time"
)

const (
	// beatPause lies between two beats. Two such pauses are less than longWait.
	beatPause = 100 * time.Millisecond
	// mostBeats covers more than a request can wait for its turn in a pipeline, and still be carried out.
	mostBeats = int(2 * staleAge / beatPause)
)

// pulse remembers when the process has lately been running. A gateway that runs looks at its sockets, so bytes
// that it finds there came after that. A socket's own last look may be seconds older, if it was idle.
type pulse struct {
	mu sync.Mutex
	// users counts the connections that need it. Without any it rests.
	users   int
	beating bool
	beats   []time.Time
}

// use keeps it beating until release is called.
func (p *pulse) use() (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.users++; !p.beating {
		p.beating = true
		time.AfterFunc(beatPause, p.beat)
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.users--
	}
}

func (p *pulse) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beats = append(p.beats[max(len(p.beats)+1-mostBeats, 0):], time.Now())
	if p.beating = p.users > 0; p.beating {
		time.AfterFunc(beatPause, p.beat)
	}
}

// ranBefore returns the last beat but one before a moment, or otherwise if it knows none.
// The very last may have come so shortly before a pause that no socket was looked at.
func (p *pulse) ranBefore(moment, otherwise time.Time) time.Time {
	if p == nil {
		return otherwise
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if count, _ := slices.BinarySearchFunc(p.beats, moment, time.Time.Compare); count >= 2 {
		return p.beats[count-2]
	}
	return otherwise
}
