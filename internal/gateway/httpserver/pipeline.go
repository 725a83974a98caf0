package httpserver

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// With -http_persistent, ffmpeg pipelines its uploads and closes the socket as soon as it has
// written the last. Megabytes may then still be in its kernel, which drops them when an
// answer reaches the closed socket. So once uploads in chunks have been seen to queue up on a
// connection, their answers are held back until the client pauses or has sent all.
//
// ffmpeg itself gets none at all from then on. After each upload it makes one read, which under TLS takes
// one answer. So it never catches up, and an answer that is unread at the close does the same harm.
//
// Other writes are also pipelined by clients that do read, and that would stall at each pause. But for a client
// that never reads, the first answer does all the harm. So those are held only until the connection has carried one.

const (
	// pause is how long a client must send nothing to get the answers that were held back.
	pause = 250 * time.Millisecond
	// maxHeldBytes has room for about 2,500 answers. Any more go to a file.
	maxHeldBytes = 1 << 20
	// mostPorts divide a gateway's memory for those.
	mostPorts = 2
	// trialUploads is how many of ffmpeg's first answers are held in any case, to see whether it waits for them.
	trialUploads = 4
	// refusalWait is how long an answer that is ready before its request has ended is held at most.
	refusalWait = time.Second
)

func mayBePipelined(r *http.Request) bool {
	return r.Method == http.MethodPut && !r.Close && r.ContentLength < 0
}

// mayHold reports whether the answer to a request is held back if more input waits behind it.
// A client that has left earlier answers untaken is not reading, and to wait for it would stop its writes.
func (s *holdingSocket) mayHold(r *http.Request) bool {
	return mayBePipelined(r) || (!s.answered.Load() || s.holds()) && isWrite(r) && !r.Close && !expectsContinue(r)
}

func isWrite(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

// isFromFFmpeg reports whether a request is one of ffmpeg's persistent uploads. With Expect it reads its answers.
func isFromFFmpeg(r *http.Request) bool {
	return mayBePipelined(r) && !expectsContinue(r) && hasFFmpegsHeaders(r)
}

// The second header is still there if ffmpeg was given another User-Agent.
func hasFFmpegsHeaders(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Lavf") || r.Header["Icy-Metadata"] != nil
}

// noteFFmpeg ends the answers for good once ffmpeg has begun an upload without its last answer. Until
// then it may be a client that waits, such as a proxy that passes its headers on.
func (s *session) noteFFmpeg(r *http.Request) {
	if !isFromFFmpeg(r) {
		if s.conn.holding.muted.Load() {
			s.endAnswers() // This client may wait, and must learn that no answer will come.
		}
		return
	}
	if s.ffmpegUploads++; s.ffmpegUploads > 1 {
		s.conn.holding.muteIfHolding()
	}
}

// endAnswers closes the gateway's half of the connection. The writes that follow are still carried out.
func (s *session) endAnswers() {
	_ = s.conn.holding.CloseWrite() // It fails only if the client can get nothing anyway.
	s.conn.holding.muted.Store(true)
}

// outliveAnswer follows an answer that is not whole. It reports whether the connection goes on without
// answers, which it does for the requests that a client has left behind.
func (s *session) outliveAnswer() bool {
	if !s.keepsPipeline || s.answer.last || s.conn.open.Err() != nil || !s.conn.age.Left() || !s.hasInput() {
		return false
	}
	s.answer.abandon()
	s.endAnswers()
	return true
}

// finish sends the rest of an answer and skips the rest of its request. It reports whether another may follow.
func (s *session) finish(r *http.Request) bool {
	holding, ffmpeg := s.conn.holding, isFromFFmpeg(r)
	queued := ffmpeg || holding.holds()
	if s.body.arrived() && !s.body.uninvited { // Holding an answer costs more than an append, and refusals come when CPU is short.
		s.body.discard()
	}
	// An answer in the middle of a body would cost a client that leaves the writes that it sends next.
	early := s.body.err == nil && s.body.skippable && !r.Close && !expectsContinue(r)
	first := holding.wanted.Load() && !holding.answered.Load() && !queued && s.body.ended()
	// A proxy drops ffmpeg's Connection header. It waits for each answer, while ffmpeg's deletes would pass its uploads.
	onTrial := ffmpeg && s.ffmpegUploads <= trialUploads && r.Header["Connection"] != nil
	if early || onTrial || (first || ffmpeg) && s.hasInput() {
		holding.insisted.Store(true)
	}
	if ffmpeg && s.body.ended() && s.in.Buffered() > 0 {
		holding.muted.Store(true) // The next upload has begun already.
	}
	reusable := s.answer.finish() || s.outliveAnswer()
	holding.insisted.Store(false)
	switch {
	case !reusable:
	case queued || !early:
		s.body.skip()
	default: // A client that does read is soon told to stop sending.
		overdue := time.AfterFunc(refusalWait, holding.send)
		if s.body.skip(); overdue.Stop() && !s.hasInput() {
			holding.send()
		}
	}
	return reusable
}

// hasInput reports whether bytes have come behind a request that has been read, or behind a head whose body
// has not been invited. It does not wait.
func (s *session) hasInput() bool {
	if s.in.Buffered() == 0 && s.security != nil && (s.body.ended() || s.body.uninvited) {
		s.conn.allowForRead(0)
		_, _ = s.in.Peek(1) // TLS has a buffer of its own.
	}
	return s.hasRawInput()
}

// awaitRequestWhileHolding is awaitRequest, and also tells how long the client kept a session waiting that holds its answers.
func (s *session) awaitRequestWhileHolding() (waited time.Duration, ok bool) {
	if !s.conn.holding.holds() || s.hasRawInput() {
		return 0, s.awaitRequest()
	}
	began := time.Now()
	ok = s.awaitRequest()
	return time.Since(began), ok
}

// hasRawInput is hasInput without a look into the buffer of TLS.
func (s *session) hasRawInput() bool { return s.in.Buffered() > 0 || s.conn.holding.hasInput() }

// sendHeld gives a client that has sent all as much time for the held answers as it has for any other.
func (s *session) sendHeld() {
	if holding := s.conn.holding; holding.holds() && !holding.hasInput() {
		holding.wanted.Store(false)
		_, _ = s.conn.Write(nil) // The connection ends either way.
	}
}

// holdingSocket is a socket whose writes can be held back while its peer is sending.
type holdingSocket struct {
	socket
	// wanted is set while a request for which mayHold is true is answered.
	wanted atomic.Bool
	// answered is set once a byte of an answer has been sent.
	answered atomic.Bool
	// idle is for how long the session has waited for requests other than uploads in chunks, since the last call of lookForPause.
	idle atomic.Int64
	// insisted is set while writes are to be held even if no input waits, and muted once they are dropped.
	insisted, muted atomic.Bool
	// admitted is set once a request has come with a valid key. Strangers get no file.
	admitted atomic.Bool
	// heard is set by each read, and cleared by each call of lookForPause.
	heard     atomic.Bool
	heldBytes atomic.Int64

	mu   sync.Mutex
	held []byte
	// memory is claimed for what is held.
	memory flow.Claim
	// overflow has the bytes that follow those in held.
	overflow overflow
	// looking is set while a call of lookForPause is due.
	looking bool
}

func (s *holdingSocket) Read(buffer []byte) (int, error) {
	count, err := s.socket.Read(buffer)
	if count > 0 && s.holds() {
		s.heard.Store(true)
	}
	return count, err
}

func (s *holdingSocket) holds() bool { return s.heldBytes.Load() > 0 }

func (s *holdingSocket) Write(data []byte) (int, error) {
	if s.muted.Load() {
		return len(data), nil
	}
	wanted, insisted := s.wanted.Load(), s.insisted.Load()
	if !wanted && !insisted && !s.holds() {
		return s.release(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if (insisted || wanted && (s.holds() || s.hasInput())) && s.keep(data) {
		if !s.looking {
			s.looking = true
			time.AfterFunc(pause, s.lookForPause)
		}
		return len(data), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return s.release(data)
}

func (s *holdingSocket) release(data []byte) (int, error) {
	s.answered.Store(true)
	return s.socket.Write(data)
}

// keep adds to what is held, if there is room.
func (s *holdingSocket) keep(data []byte) bool {
	switch {
	case s.overflow.length() == 0 && len(s.held)+len(data) <= maxHeldBytes && s.memory.TryGrow(int64(len(data))):
		s.hold(append(s.held, data...))
	case s.admitted.Load() && s.overflow.add(data):
		s.hold(s.held)
	default:
		return false
	}
	return true
}

// hold sets what is held in memory, which must have been claimed unless it is a block of the overflow.
func (s *holdingSocket) hold(answers []byte) {
	if s.held = answers; answers == nil {
		s.memory.Release()
	}
	s.heldBytes.Store(int64(len(answers)) + s.overflow.length())
}

func (s *holdingSocket) drop() {
	s.overflow.clear()
	s.hold(nil)
}

// muteIfHolding looks under the mutex, since an answer that is being flushed may have arrived already.
func (s *holdingSocket) muteIfHolding() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holds() {
		s.muted.Store(true)
		s.drop()
	}
}

// dropAlert reads the alert with which a client has ended its half of TLS. Left unread, it would
// make the close a reset, which drops what is still to be sent. No request is so short.
func (s *holdingSocket) dropAlert() {
	const longestAlert = 31
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has none.
			buffer := make([]byte, longestAlert+1)
			if count, _, _ := syscall.Recvfrom(int(fd), buffer, syscall.MSG_PEEK); count > 0 && count <= longestAlert {
				_, _, _ = syscall.Recvfrom(int(fd), buffer[:count], 0)
			}
		})
	}
}

// hasInput reports whether bytes have arrived that have not been read.
func (s *holdingSocket) hasInput() (has bool) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has none.
			count, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			has = count > 0
		})
	}
	return has
}

// flush keeps what it could not send only if another try can succeed.
func (s *holdingSocket) flush() error {
	for s.holds() {
		if len(s.held) == 0 {
			block, err := s.overflow.take()
			if err != nil {
				s.drop()
				return s.socket.CloseWrite() // A later answer would pass for one of those that are lost.
			}
			s.hold(block)
		}
		count, err := s.release(s.held)
		switch {
		case err == nil:
			s.hold(nil)
		case errors.Is(err, os.ErrDeadlineExceeded):
			s.hold(s.held[count:])
			return err
		default:
			s.drop()
			return err
		}
	}
	return nil
}

// flushBriefly is for callers that must not wait long for a client.
func (s *holdingSocket) flushBriefly() {
	if s.holds() && s.SetWriteDeadline(time.Now().Add(pause)) == nil {
		_ = s.flush() // If the connection is broken, its next read says so.
	}
}

// send does not wait for a pause.
func (s *holdingSocket) send() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushBriefly()
}

// lookForPause takes many short pauses for one, or a client that sends a steady trickle would never be answered.
func (s *holdingSocket) lookForPause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if heard, idle := s.heard.Swap(false), time.Duration(s.idle.Swap(0)); (!heard || idle > pause/2) && !s.hasInput() {
		s.flushBriefly()
	}
	if s.looking = s.holds(); s.looking {
		time.AfterFunc(pause, s.lookForPause)
	}
}

// finish sends what is held, or drops it.
func (s *holdingSocket) finish() {
	if !s.holds() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushBriefly()
	s.drop()
}

func (s *holdingSocket) CloseWrite() error {
	s.finish()
	return s.socket.CloseWrite()
}

func (s *holdingSocket) Close() error {
	s.finish()
	return s.socket.Close()
}
