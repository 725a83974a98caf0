package tcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"
)

func TestALongGapStaysKnownAmongManyBatches(t *testing.T) {
	const looks, before = 20 * mostBatches, 3 * mostBatches
	now := time.Now()
	s := &sightings{lookedAt: now}
	var cutAt time.Time
	for i := 1; i <= looks; i++ {
		now = now.Add(lookPause)
		if s.add(queue{bytes: i}, now); i == before {
			cutAt, now = now, now.Add(time.Minute)
			s.add(queue{bytes: i}, now)
		}
	}
	if len(s.batches) > mostBatches {
		t.Errorf("%d batches are kept", len(s.batches))
	}
	for i := 1; i <= looks; i++ {
		if at := s.batches[0].At; at.After(cutAt) != (i > before) {
			t.Fatalf("byte %d is dated %v after the cut", i, at.Sub(cutAt))
		}
		s.take(1)
	}
}

func TestBatchesAreMergedOnlyWithoutRoomAndKeepTheirFirstDate(t *testing.T) {
	const looks = 5 * mostBatches
	for _, share := range []int{0, looks} {
		start := time.Now()
		s := &sightings{lookedAt: start, share: share}
		dateOf := func(i int) time.Time { return start.Add(time.Duration(i) * lookPause) }
		for i := 1; i <= looks; i++ {
			s.add(queue{bytes: i}, dateOf(i))
		}
		for i := 1; i <= looks; i++ {
			seen := s.batches[0]
			if !seen.At.Equal(dateOf(i)) && (share > 0 || seen.From.IsZero() || seen.From.After(dateOf(i))) {
				t.Fatalf("with a share of %d, byte %d is dated %v late", share, i, seen.At.Sub(dateOf(i)))
			}
			s.take(1)
		}
	}
}

func TestWatchedBytesArriveWholeAndTheWatcherThenRests(t *testing.T) {
	near, far := pair(t)
	var watcher Watcher
	noted := 0
	far.NoteArrivals(&watcher, func(read Arrival) { noted += read.Bytes })
	sent := make([]byte, 100<<10)
	rand.Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; rest = rest[1<<10:] {
			_, _ = near.Write(rest[:1<<10]) // The reader finds what is missing.
			time.Sleep(lookPause / 10)
		}
	}()
	var received bytes.Buffer
	for range 4 {
		_, _ = io.CopyN(&received, far, int64(len(sent)/4))
		time.Sleep(4 * lookPause)
	}
	if !bytes.Equal(received.Bytes(), sent) || noted != len(sent) {
		t.Fatalf("read %d and noted %d of %d bytes, or other bytes", received.Len(), noted, len(sent))
	}
	go func() { _, _ = far.Read(make([]byte, 1)) }()
	for deadline := time.Now().Add(time.Minute); far.sightings.watched.Load(); time.Sleep(lookPause / 3) {
		if time.Now().After(deadline) {
			t.Fatal("a connection that is being read is still watched")
		}
	}
}
