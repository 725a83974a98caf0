package httpserver

import (
	"log/slog"
	"sync"
	"time"
)

// handshakeLogPause lies between two lines about failed handshakes. Those need no key, and could otherwise fill the disk.
const handshakeLogPause = 10 * time.Second

type handshakeLog struct {
	mu       sync.Mutex
	loggedAt time.Time
	skipped  int
}

func (l *handshakeLog) failed(logger *slog.Logger, client string, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.loggedAt) < handshakeLogPause {
		l.skipped++
		return
	}
	text := cause.Error() // It may quote the client at length.
	logger.Warn("a TLS handshake failed", "client", client, "cause", text[:min(len(text), 200)], "others_since_last", l.skipped)
	l.loggedAt, l.skipped = time.Now(), 0
}
