package patient

import "sync/atomic"

// hangUpWatch turns off what net/http has no setting for. Once a request's body is in,
// it waits for one more byte, to learn if the client hangs up. Calling that off again
// costs each append a system call and two wake-ups, and a write is about to end anyway.
//
// That read can be told from others only by its size. Taking another for it does no
// harm: it gets no byte and no error, once, and its caller reads again. Under TLS, or
// after a 100 Continue, the watch is not recognised, and stays.
type hangUpWatch struct{ unwanted atomic.Bool }

// forgo holds from the start of a body until allow, at the start of its answer.
func (w *hangUpWatch) forgo() { w.unwanted.Store(true) }
func (w *hangUpWatch) allow() { w.unwanted.Store(false) }

// dismisses reports whether a read is the watch, and is to end at once.
func (w *hangUpWatch) dismisses(buffer []byte) bool {
	return len(buffer) == 1 && w.unwanted.Swap(false)
}
