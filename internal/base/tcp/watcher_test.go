package tcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"runtime"
	"testing"
	"time"
)

func TestALongGapStaysKnownAmongManyBatches(t *testing.T) {
	const looks, before = 20 * mostBatches, 3 * mostBatches
	in, start := &Inbox{}, time.Now()
	dateOf := func(i int64) time.Time {
		if i > before {
			return start.Add(time.Duration(i)*tick + time.Minute)
		}
		return start.Add(time.Duration(i) * tick)
	}
	for i := int64(1); i <= looks; i++ {
		in.addBatch(batch{Span{dateOf(i).Add(-tick), dateOf(i)}, i})
	}
	if len(in.batches) > mostBatches {
		t.Errorf("%d batches are kept", len(in.batches))
	}
	first := int64(1)
	for _, b := range in.batches {
		if b.From.After(dateOf(first)) || b.To.Before(dateOf(b.end)) || first <= before && b.end > before {
			t.Errorf("bytes %d to %d are dated %v to %v", first, b.end, b.From.Sub(start), b.To.Sub(start))
		}
		first = b.end + 1
	}
}

func TestWatchedBytesArriveWholeAndTheWatcherThenRests(t *testing.T) {
	near, far := pair(t)
	var watcher Watcher
	in := watcher.Watch(far)
	sent := make([]byte, 100<<10)
	rand.Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; rest = rest[1<<10:] {
			_, _ = near.Write(rest[:1<<10]) // The reader finds what is missing.
			time.Sleep(tick / 10)
		}
	}()
	var received bytes.Buffer
	for range 4 {
		_, _ = io.CopyN(&received, far, int64(len(sent)/4))
		time.Sleep(4 * tick)
	}
	if _, noted, _ := in.Backlog(); !bytes.Equal(received.Bytes(), sent) || noted != int64(len(sent)) {
		t.Fatalf("read %d and noted %d of %d bytes, or other bytes", received.Len(), noted, len(sent))
	}
	await := func(failure string, done func() bool) {
		for deadline, over := time.Now().Add(time.Minute), false; !over; time.Sleep(tick / 3) {
			if time.Now().After(deadline) {
				t.Fatal(failure)
			}
			watcher.mu.Lock()
			over = done()
			watcher.mu.Unlock()
		}
	}
	go func() { _, _ = far.Read(make([]byte, 1)) }()
	await("a connection that is being read is still watched", func() bool { return len(watcher.due) == 0 })
	in.Release()
	await("a watcher without connections still runs", func() bool { return watcher.ranAt.IsZero() })
}

// The process stands still, as far as the watcher and the read can tell. The connection has been idle for long before.
func TestBytesThatCameInAPauseAreAsOldAsThePauseAndNoOlder(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of unread bytes")
	}
	const idle, pause = 2 * time.Second, 4 * shortestPause
	near, far := pair(t)
	var watcher Watcher
	in, read := watcher.Watch(far), make(chan struct{})
	defer in.Release()
	go func() {
		defer close(read)
		_, _ = far.Read(make([]byte, 2))
	}()
	time.Sleep(idle)
	watcher.mu.Lock()
	paused := time.Now()
	time.Sleep(pause)
	sent := time.Now()
	_, _ = near.Write([]byte{0})
	time.Sleep(pause)
	watcher.mu.Unlock()
	<-read
	came := in.Last()
	if came.From.After(paused) || paused.Sub(came.From) > idle/2 || came.To.Sub(sent).Abs() > pause/2 || watcher.Paused(came.From) < 2*pause {
		t.Errorf("the bytes came %v to %v into a pause of %v", came.From.Sub(paused), came.To.Sub(paused), watcher.Paused(came.From))
	}
}

// A request comes as the pause begins, and the end of TLS as it ends. The kernel dates only the latter.
func TestNoBytesOfAPauseAreDatedByTheirClientsLeaving(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of unread bytes")
	}
	for _, pause := range []time.Duration{shortestPause, time.Second, 3 * time.Second} {
		near, far := pair(t)
		var watcher Watcher
		in := watcher.Watch(far)
		watcher.mu.Lock()
		paused := time.Now()
		_, _ = near.Write([]byte{0})
		time.Sleep(pause)
		_, _ = near.Write([]byte{1})
		_ = near.Close()
		watcher.mu.Unlock()
		_, err := far.Read(make([]byte, 2))
		if came := in.Last(); err != nil || came.From.After(paused) {
			t.Errorf("the request is dated %v into a pause of %v: %v", came.From.Sub(paused), pause, err)
		}
		in.Release()
	}
}
