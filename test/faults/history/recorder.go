package history

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

// Recorder writes a history file, one event a line, and is the run's clock.
// It buffers nothing, so a run that hangs or dies leaves its record.
type Recorder struct {
	began time.Time

	mutex sync.Mutex
	file  *os.File
	err   error
	// appends holds how long the latest appends took, of those that needed one attempt.
	appends []time.Duration
}

const pacingAppends = 63

// Create starts a history file.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{began: time.Now(), file: file}, nil
}

// Now never falls, whatever happens to the machine's clock.
func (r *Recorder) Now() Time { return Time(r.began.UnixNano()) + time.Since(r.began) }

// Record adds an event. Close reports the first failure to write.
func (r *Recorder) Record(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.file).Encode(event)
	}
	if op := event.Op; op != nil && op.Kind == Append && op.Acknowledged() && op.Doubts == 0 {
		r.appends = append(r.appends[max(0, len(r.appends)+1-pacingAppends):], op.End-op.Call)
	}
}

// Pace is the median time of the latest appends, or zero before the first.
func (r *Recorder) Pace() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.appends) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(r.appends))[len(r.appends)/2]
}

// Close ends the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}
