package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/bench/wire"
)

// Ballast fills a cluster with large files that do not compress, and leaves them there for other
// scenarios to run beside. Their bytes follow from their names, so a later run can verify them.
type Ballast struct {
	// Set tells one driver's files from another's.
	Set     int
	Files   int
	Bytes   int64 // of each
	Workers int
	// Verify reads the files back, and writes none.
	Verify bool
}

func (b Ballast) run(ctx context.Context, s *session) error {
	verb, work := "put", b.put
	if b.Verify {
		verb, work = "get", b.verify
	}
	s.report.Title = fmt.Sprintf("%s ballast %d: %d files of %.0f MB", verb, b.Set, b.Files, megabytes(b.Bytes))
	start := time.Now()
	err := each(ctx, b.Files, b.Workers, func(ctx context.Context, i int) error {
		return work(ctx, s, fmt.Sprintf("%sbench/ballast/%d/%d", bucketPath, b.Set, i))
	})
	if err == nil {
		s.report.figure(verb+"_mb_per_second", megabytes(b.Bytes*int64(b.Files))/time.Since(start).Seconds())
	}
	return err
}

func (b Ballast) content(path string) *io.LimitedReader {
	return &io.LimitedReader{R: &noise{*rand.NewPCG(xxhash.Sum64String(path), 0)}, N: b.Bytes}
}

func (b Ballast) put(ctx context.Context, s *session, path string) error {
	_, err := persist(ctx, func() (wire.Response, error) {
		return s.do(&wire.Request{Method: http.MethodPut, Path: path, Stream: b.content(path)}, nil)
	})
	return err
}

func (b Ballast) verify(ctx context.Context, s *session, path string) error {
	want := blob{path: path, hash: xxhash.New()}
	if _, err := io.Copy(want.hash, b.content(path)); err != nil {
		return err
	}
	return want.verify(ctx, s)
}
