package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"time"
)

// overlapBytes is how much a follower reads again when it resumes.
const overlapBytes = 4 << 10

// suspiciousResumptions is how often a stream may break at one place before the follower asks why.
const suspiciousResumptions = 3

var errGoneUnread = fmt.Errorf("%w: the file was deleted, renamed or expired, perhaps before its last bytes were read", io.ErrUnexpectedEOF)

// Follower reads a file's bytes and then each append as it commits.
//
// It never returns [io.EOF]. It ends with [ErrChanged] when the content changes
// in any other way, and with [ErrNotFound] when the file is deleted or expires and all of it
// has been read. If it is gone and some bytes may not have been read, the error is [io.ErrUnexpectedEOF].
//
// When its gateway goes away it resumes on another, having checked that the name
// leads to the same file, which has only been appended to and still has the last 4 KiB that were read.
type Follower struct {
	ctx      context.Context
	file     File
	began    Info
	position int64
	// recent holds the bytes just before position.
	recent   []byte
	response *http.Response
	answer   *receivedBody
	ended    error
	// resumptions counts the attempts to connect since the last new byte.
	resumptions int
}

// Follow reads from offset on. Ending ctx is the way to interrupt a Read.
func (f File) Follow(ctx context.Context, offset int64) (*Follower, error) {
	follower := &Follower{ctx: ctx, file: f, position: offset}
	if err := follower.connect(); err != nil {
		return nil, err
	}
	return follower, nil
}

// Info describes the version at which following began.
func (f *Follower) Info() Info { return f.began }

// Read implements [io.Reader]. It blocks until there are bytes.
func (f *Follower) Read(buffer []byte) (int, error) {
	backoff := f.file.client.newBackoff()
	for f.ended == nil {
		began := time.Now()
		n, err := f.receive(buffer)
		if err != nil {
			f.disconnect()
		}
		if n > 0 || err == nil {
			f.resumptions = 0
			return n, nil
		}
		if f.ended == nil {
			// A quiet file may outlast many gateways: a stream that lasted was progress.
			if time.Since(began) > maxPause {
				backoff, f.resumptions = f.file.client.newBackoff(), 0
			}
			f.ended = f.resume(&backoff, err)
		}
	}
	f.disconnect()
	return 0, f.ended
}

// receive reads from the stream, and notes if the cluster ended it for good.
func (f *Follower) receive(buffer []byte) (int, error) {
	if f.response == nil {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := f.response.Body.Read(buffer)
	f.position += int64(n)
	f.recent = append(f.recent, buffer[max(0, n-overlapBytes):n]...)
	f.recent = f.recent[max(0, len(f.recent)-overlapBytes):]
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	switch reason := f.response.Trailer.Get(followEndTrailer); reason {
	case "changed":
		f.ended = ErrChanged
	case "deleted":
		f.ended = &Error{Code: ErrNotFound, Message: "the file was deleted"}
	case "expired":
		f.ended = &Error{Code: ErrNotFound, Message: "the file expired"}
	}
	return n, io.ErrUnexpectedEOF
}

func (f *Follower) resume(backoff *backoff, failure error) error {
	for {
		f.answer.blameGateway()
		if err := backoff.wait(f.ctx, failure); err != nil {
			return err
		}
		if f.resumptions++; f.resumptions%suspiciousResumptions == 0 {
			if err := f.checkNotLost(); err != nil {
				return err
			}
		}
		if err := f.connect(); errors.Is(err, ErrRangeNotSatisfiable) {
			return ErrChanged
		} else if errors.Is(err, ErrNotFound) {
			return errGoneUnread
		} else if err != nil {
			return err
		}
		again := make([]byte, len(f.recent))
		if _, err := io.ReadFull(f.response.Body, again); err != nil {
			f.disconnect()
			continue
		}
		if !bytes.Equal(again, f.recent) {
			return ErrChanged
		}
		return nil
	}
}

// checkNotLost asks for the next bytes alone. A stream begins before them, and so may be able only to break at a loss.
func (f *Follower) checkNotLost() error {
	next, err := f.file.OpenAt(f.ctx, f.position)
	if err == nil {
		return next.Close()
	} else if errors.Is(err, ErrDataLost) {
		return err
	}
	return nil
}

func (f *Follower) connect() error {
	return f.connectAt("from=" + strconv.FormatInt(f.position-int64(len(f.recent)), 10))
}

func (f *Follower) connectAt(start string) error {
	request := f.file.request(http.MethodGet, "follow&"+start)
	request.quietBody = true
	request.header.Set("Accept", framesType)
	response, err := f.file.client.do(f.ctx, request)
	if err != nil {
		return err
	}
	if f.response, f.answer = response, request.answer; response.Header.Get("Content-Type") == framesType {
		unframe(response)
		f.answer.watch.expectHeartbeats()
	}
	info, err := parseInfo(response.Header)
	if err == nil && f.began.FileID != "" && (!info.Extends(f.began) || len(f.recent) > 0 && info.Size < f.position) {
		err = ErrChanged
	}
	if err != nil {
		f.disconnect()
		return err
	}
	if f.began.FileID == "" {
		f.began = info
	}
	return nil
}

func (f *Follower) disconnect() {
	if f.response != nil {
		_ = f.response.Body.Close() // Nothing that was read depends on it.
		f.response = nil
	}
}

// Close stops following. It must not be called during a Read.
func (f *Follower) Close() error {
	f.disconnect()
	f.ended = fs.ErrClosed
	return nil
}
