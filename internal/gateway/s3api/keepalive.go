package s3api

import (
	"encoding/xml"
	"io"
	"net/http"
	"strings"
	"time"
)

// Clients and proxies give up on an answer that stays silent, often after half a minute. So a long copy or completion
// answers as in S3: with 200, white space, and at last the result or an error as its body.

const (
	keepAlivePause = 2 * time.Second
	// silentPauses outlast the wait for a shard that is down, which so keeps its 503. They are counted, and not timed,
	// so that a request which has lain in a paused gateway keeps its own status too.
	silentPauses = 6
	// botocorePauses stay within that library's minute of patience. Its older versions drop the code and the message of an error behind a 200.
	botocorePauses = 24
)

// keepAlive calls work, which must touch neither the answer nor the connection.
func (x *exchange) keepAlive(work func()) {
	ticks := time.NewTicker(keepAlivePause)
	defer ticks.Stop()
	done := make(chan struct{})
	defer func() { done <- struct{}{} }() // It is taken between two writes.
	go func() {
		for {
			select {
			case <-done:
				return
			case <-ticks.C:
				x.showLife()
			}
		}
	}()
	work()
}

// showLife ignores errors, as a request is carried out even if its client has left.
func (x *exchange) showLife() {
	if x.pauses++; !x.headIsOut() {
		return
	}
	if x.pauses == x.silence() {
		x.w.Header().Set("Content-Type", "application/xml")
		x.w.Header().Set("X-Accel-Buffering", "no") // Or nginx would hold the white space back.
		x.w.WriteHeader(http.StatusOK)
		_, _ = io.WriteString(x.w, xml.Header) // Nothing may come before it.
	}
	_, _ = io.WriteString(x.w, " ")
	_ = http.NewResponseController(x.w).Flush()
}

// headIsOut reports whether keepAlive has sent the status, the headers and the XML declaration.
func (x *exchange) headIsOut() bool { return x.pauses >= x.silence() }

func (x *exchange) silence() int {
	if strings.Contains(strings.ToLower(x.r.UserAgent()), "botocore") {
		return botocorePauses
	}
	return silentPauses
}
