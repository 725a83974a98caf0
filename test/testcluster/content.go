package testcluster

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"testing"
)

// Stream returns that many bytes that depend on the seed alone and do not compress.
func Stream(seed string, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(seed))), size)
}

// Content is Stream in memory.
func Content(seed string, size int) []byte {
	content := make([]byte, size)
	_, _ = io.ReadFull(Stream(seed, int64(size)), content) // the generator cannot fail
	return content
}

// WantBody fails the test unless the answer has exactly that body.
func (a Answer) WantBody(t testing.TB, want []byte) Answer {
	t.Helper()
	if !bytes.Equal(a.Body, want) {
		at := 0
		for at < min(len(a.Body), len(want)) && a.Body[at] == want[at] {
			at++
		}
		t.Fatalf("%.200s: got %d bytes, want %d; from byte %d on, got %.40q, want %.40q",
			a.Request, len(a.Body), len(want), at, a.Body[at:], want[at:])
	}
	return a
}
