package history

import (
	"encoding/json"
	"errors"
	"os"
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
}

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
}

// Close ends the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}
