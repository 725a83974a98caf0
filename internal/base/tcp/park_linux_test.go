package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// polled is the far end of a connection, as an event loop would use it.
type polled struct {
	*Inbox
	t      *testing.T
	near   net.Conn
	poller *Poller
	woken  task.Signal
}

// forEachPace runs a test with a Poller that is woken by each arrival, and with one that naps.
func forEachPace(t *testing.T, test func(p polled)) {
	for name, naps := range map[string]bool{"prompt": false, "napping": true} {
		t.Run(name, func(t *testing.T) {
			var crowded atomic.Bool
			crowded.Store(naps)
			defer crowded.Store(false)
			poller, err := StartPoller(crowded.Load)
			if err != nil {
				t.Fatal(err)
			}
			defer poller.Close()
			near, far := pair(t)
			p := polled{new(Watcher).Watch(far), t, near, poller, task.NewSignal()}
			defer p.Release()
			p.move()
			test(p)
		})
	}
}

func (p polled) Wake() { p.woken.Notify() }

func (p polled) move() {
	if err := p.MoveTo(p.poller, p); err != nil {
		p.t.Fatal(err)
	}
}

func (p polled) awaitWake() {
	select {
	case <-p.woken:
	case <-time.After(time.Minute):
		p.t.Fatal("the connection stays parked")
	}
}

func (p polled) Read(buffer []byte) (int, error) {
	for {
		if count, err := p.TryRead(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		} else if p.Park(time.Now().Add(time.Hour)) {
			p.awaitWake()
		}
	}
}

// park returns once the connection, which must be empty, is parked.
func (p polled) park(until time.Time) {
	for !p.Park(until) {
		if _, err := p.TryRead(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			p.t.Fatalf("an empty socket gave %v", err)
		}
	}
}

// The last bytes come along with the end, so a short read must not be taken for the last news.
func TestNoByteAndNoEndIsMissedAsASocketMovesBetweenPollers(t *testing.T) {
	for seed := range uint64(20) {
		forEachPace(t, func(p polled) {
			sent := make([]byte, 64<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
			go func() {
				for random, rest := rand.New(rand.NewPCG(seed, 1)), sent; len(rest) > 0; time.Sleep(time.Duration(random.IntN(50_000))) {
					count, _ := p.near.Write(rest[:min(len(rest), 1+random.IntN(3000))]) // The reader finds what is missing.
					rest = rest[max(count, 1):]
				}
				_ = p.near.Close()
			}()
			var received []byte
			var err error
			for random := rand.New(rand.NewPCG(seed, 2)); err == nil; p.move() {
				var count int
				buffer := make([]byte, 1+random.IntN(4000))
				count, err = []io.Reader{p, p, p.conn}[random.IntN(3)].Read(buffer)
				received = append(received, buffer[:count]...)
			}
			if !errors.Is(err, io.EOF) || !bytes.Equal(received, sent) {
				p.t.Fatalf("seed %d: %d of %d bytes, or other bytes, and then %v", seed, len(received), len(sent), err)
			}
		})
	}
}

func TestAParkEndsAtItsOwnDeadlineOrAtAClose(t *testing.T) {
	forEachPace(t, func(p polled) {
		for _, wait := range []time.Duration{time.Hour, 20 * time.Millisecond} { // Neither alarm may stand in for the next.
			p.park(time.Now().Add(wait))
			_, _ = p.near.Write([]byte{0})
			p.awaitWake()
			if _, err := p.Read(make([]byte, 2)); err != nil {
				p.t.Fatal(err)
			}
		}
		deadline := time.Now().Add(100 * time.Millisecond)
		for wakes := 0; time.Now().Before(deadline); wakes++ {
			if p.park(deadline); wakes > 2 { // Each byte may have left a report behind.
				p.t.Fatalf("it is woken with %v to go", time.Until(deadline))
			}
			p.awaitWake()
		}
		if p.park(time.Now().Add(time.Hour)); p.PeerLeft() {
			p.t.Error("a parked connection counts as left")
		}
		_ = p.conn.Close()
		p.awaitWake()
		if _, err := p.TryRead(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			p.t.Errorf("a closed connection gave %v", err)
		}
	})
}

func TestBytesForAParkedConnectionAreAsOldAsAPauseAndNoOlder(t *testing.T) {
	const idle, pause = 2 * time.Second, 4 * shortestPause
	forEachPace(t, func(p polled) {
		p.park(time.Now().Add(time.Hour))
		time.Sleep(idle)
		p.watcher.mu.Lock()
		p.poller.mu.Lock()
		paused := time.Now()
		_, _ = p.near.Write([]byte{0})
		sent := time.Now()
		time.Sleep(pause)
		p.watcher.mu.Unlock()
		p.poller.mu.Unlock()
		p.awaitWake()
		if _, err := p.Read(make([]byte, 2)); err != nil {
			p.t.Fatal(err)
		}
		// What a starved machine adds to the pause is no error.
		if came := p.Last(); came.From.Sub(sent) > pause/2 || paused.Sub(came.From) > idle/2+p.watcher.Paused(came.From)-pause {
			p.t.Errorf("the bytes came %v to %v into a pause of %v", came.From.Sub(paused), came.To.Sub(paused), pause)
		}
	})
}

// The process runs, but the workers are behind, or the connection's last request takes long.
func TestBytesThatNobodyReadsKeepTheirDate(t *testing.T) {
	const delay = 8 * shortestPause
	for _, parked := range []bool{true, false} {
		forEachPace(t, func(p polled) {
			if p.park(time.Now().Add(time.Hour)); !parked {
				_, _ = p.near.Write([]byte{0})
				p.awaitWake()
				_, _ = p.Read(make([]byte, 2))
			}
			_, _ = p.near.Write([]byte{1})
			sent := time.Now()
			time.Sleep(delay)
			if _, err := p.Read(make([]byte, 2)); err != nil || p.Last().From.Sub(sent) > delay/2 {
				p.t.Errorf("bytes that lay for %v are dated %v late: %v", delay, p.Last().From.Sub(sent), err)
			}
		})
	}
}
