package httpapi

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// framesType is a follow that can outlast a proxy. A proxy ends a stream that stays silent and may drop its trailer,
// and a file's bare bytes have no room for a heartbeat or a reason. So each frame begins with a line, which is
// either the number of bytes that follow or the reason for the end.
const framesType = "application/vnd.quarry.frames"

// heartbeatPause is well below the 30 to 60 seconds of silence that proxies usually allow.
const heartbeatPause = 5 * time.Second

// frames sends each write at once as a frame, and an empty frame after each heartbeatPause without one.
type frames struct {
	mu        sync.Mutex
	w         http.ResponseWriter
	heartbeat *time.Timer
	stopped   bool
}

func (f *frames) Write(data []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return 0, io.ErrClosedPipe
	}
	_, _ = io.WriteString(f.w, strconv.Itoa(len(data))+"\n") // A failed write fails the next too.
	count, err := flushing{f.w}.Write(data)
	if f.heartbeat == nil {
		f.heartbeat = time.AfterFunc(heartbeatPause, func() { _, _ = f.Write(nil) }) // The follow ends by itself if its client has gone.
	} else {
		f.heartbeat.Reset(heartbeatPause)
	}
	return count, err
}

// end sends the reason, if there is one. Afterwards no heartbeat touches the answer.
func (f *frames) end(reason string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped = true; f.heartbeat != nil {
		f.heartbeat.Stop()
	}
	if reason != "" {
		_, _ = io.WriteString(f.w, reason+"\n") // The client has gone.
	}
}
