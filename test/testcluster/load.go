package testcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"testing"
)

// Concurrently runs work(0) to work(count-1) on that many goroutines, and fails
// the test if any call does.
func Concurrently(t testing.TB, goroutines, count int, work func(index int) error) {
	t.Helper()
	var group sync.WaitGroup
	failures := make([]error, goroutines)
	for goroutine := range goroutines {
		group.Go(func() {
			for index := goroutine; index < count && failures[goroutine] == nil; index += goroutines {
				failures[goroutine] = work(index)
			}
		})
	}
	group.Wait()
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// Once applies a write exactly once, as a careful client would: it repeats it
// under one idempotency key until the outcome is known. Any goroutine may call it.
func (f File) Once(ctx context.Context, method, query string, body []byte, headers ...string) (Answer, error) {
	return f.Gateway.Persist(ctx, method, f.Path()+query, body, append([]string{"Idempotency-Key: " + rand.Text()}, headers...)...)
}

// AppendOnce is Once for an append that must succeed.
func (f File) AppendOnce(ctx context.Context, record []byte) (offset int64, err error) {
	answer, err := f.Once(ctx, "POST", "?append", record)
	if err != nil {
		return 0, err
	}
	if answer.Status != http.StatusOK {
		return 0, errors.New(answer.String())
	}
	return strconv.ParseInt(answer.Header.Get("Quarry-Offset"), 10, 64)
}

// AppendPieces appends that many pieces, several at a time, to a file that
// nobody else appends to. It returns what the file gained, by the offsets in the answers.
func (f File) AppendPieces(count, pieceBytes int) []byte {
	f.T.Helper()
	const writers = 32
	seed := rand.Text()
	offsets := make([]int64, count)
	Concurrently(f.T, writers, count, func(index int) (err error) {
		offsets[index], err = f.AppendOnce(f.T.Context(), Content(fmt.Sprint(seed, index), pieceBytes))
		return err
	})
	gained := make([]byte, count*pieceBytes)
	start := f.Head().Int(f.T, "Quarry-Size") - int64(len(gained))
	for index, offset := range offsets {
		if offset < start || offset-start >= int64(len(gained)) {
			f.T.Fatalf("%s: an append answered offset %d, outside the %d bytes from %d", f.Key, offset, len(gained), start)
		}
		copy(gained[offset-start:], Content(fmt.Sprint(seed, index), pieceBytes))
	}
	return gained
}
