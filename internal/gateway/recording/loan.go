package recording

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// With -hls_flags single_file, ffmpeg begins a put of the one file, which stays empty to the end. It then posts the file's bytes on a
// second connection, without the headers that it was given, and so without a key. No refusal makes it fail. So that post borrows the put's key.
//
// Strangers may share the recorder's address. So nothing is stored until the key's holder has shown that its put is such a one: by a playlist
// that lists the file, or by the put's end, while that has no byte. ffmpeg's own post has come by then, and a second one voids the loan.

var errVoidLoan = fmt.Errorf("%w: a post without a key must be the only one beside its recorder's empty put", keyring.ErrForbidden)

// loan belongs to a put, and is guarded by the mutex of all recorders.
type loan struct {
	taken, confirmed bool
	// decided is closed once it is confirmed or void.
	decided chan struct{}
}

func (all *Recorders) lenderKey(conn httpserver.Recorder, name string) uint64 {
	return maphash.Comparable(all.seed, [2]string{string(conn.Address()), name})
}

// offerLoan lets a post find a put for as long as that has no byte.
func (u *Upload) offerLoan() {
	u.loan, u.request.Body = &loan{decided: make(chan struct{})}, &lendersBody{ReadCloser: u.request.Body, put: u}
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	u.all.lenders[u.all.lenderKey(u.conn, u.name)] = u
}

// decide confirms a loan that has been taken, or voids it, unless that is decided already. It reports whether it is confirmed.
func (u *Upload) decide(confirms bool) bool {
	if u == nil || u.loan == nil {
		return false
	}
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	if !isClosed(u.loan.decided) {
		u.loan.confirmed = confirms && u.loan.taken
		close(u.loan.decided)
		if key := u.all.lenderKey(u.conn, u.name); u.all.lenders[key] == u {
			delete(u.all.lenders, key)
		}
	}
	return u.loan.confirmed
}

// Borrow returns the put whose key a request without one may use, or nil. It is then to be passed to Enter.
func (all *Recorders) Borrow(r *http.Request, name string) *Upload {
	conn, ok := httpserver.RecorderOf(r)
	if !ok || !httpserver.WasPosted(r) || r.ContentLength >= 0 {
		return nil
	}
	(&Upload{all: all, conn: conn}).awaitStrangers(conn.Place())
	all.mu.Lock()
	put := all.lenders[all.lenderKey(conn, name)]
	first := put != nil && !put.loan.taken
	if first {
		put.loan.taken = true
	}
	all.mu.Unlock()
	if !first {
		put.decide(false)
		return nil
	}
	return put
}

// Key returns the one that it was entered with.
func (u *Upload) Key() Key { return u.key }

// UndecidedLoan returns a channel that is closed once AwaitLoan would not wait. It is nil if that is so already.
func (u *Upload) UndecidedLoan() <-chan struct{} {
	if u.lender == nil || isClosed(u.lender.loan.decided) {
		return nil
	}
	return u.lender.loan.decided
}

// AwaitLoan returns once the write may be stored, and fails if it has borrowed a key in vain.
func (u *Upload) AwaitLoan() error {
	if u.lender != nil && (!task.System().Wait(u.conn.Open(), u.lender.loan.decided, u.all.patience.playlist) || !u.lender.decide(false)) {
		return errVoidLoan
	}
	return nil
}

// HasLent reports whether a put that has ended has left its file to a post.
func (u *Upload) HasLent() bool { return u.decide(false) }

// confirmLoan is for a write that shows what a put is, as its end does. Any post that has come before is waited for.
func (u *Upload) confirmLoan(put *Upload) bool {
	if !isClosed(put.loan.decided) {
		u.awaitStrangers(u.conn.NewPlace())
	}
	return put.decide(true)
}

// findsLent is confirmLoan for a playlist that lists a put's file. A put whose bytes are still unread is not empty.
func (u *Upload) findsLent(put *Upload) bool {
	_, _, quiet := put.conn.Backlog()
	return put.loan != nil && (quiet > 0 || isClosed(put.loan.decided)) && u.confirmLoan(put)
}

// lendersBody voids the loan with its first byte. Without one, it fails if a post has come, or the put would empty the file.
type lendersBody struct {
	io.ReadCloser
	put   *Upload
	begun bool
}

func (b *lendersBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	switch {
	case b.begun:
	case count > 0:
		b.begun = true
		b.put.decide(false)
	case errors.Is(err, io.EOF) && b.put.confirmLoan(b.put):
		return 0, errors.New("the file's bytes have come by a post")
	case errors.Is(err, io.EOF) && b.put.loan.taken: // Nothing changes a loan that is decided.
		return 0, errVoidLoan
	}
	return count, err
}
