package bench

import (
	"context"
	"fmt"
	"time"
)

// Large puts large files side by side, and then has several readers get each.
type Large struct {
	Files   int
	Bytes   int64 // of each
	Readers int
}

func (b Large) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%d puts of %.0f MB at once, then %d readers of all", b.Files, megabytes(b.Bytes), b.Readers)
	blobs := make([]blob, b.Files)
	s.Progress("putting")
	start := time.Now()
	err := each(ctx, b.Files, b.Files, func(_ context.Context, i int) (err error) {
		blobs[i], err = s.putNoise(s.path("large", i), b.Bytes)
		return err
	})
	if err != nil {
		return err
	}
	total := megabytes(b.Bytes * int64(b.Files))
	s.report.figure("put_mb_per_second", total/time.Since(start).Seconds())

	s.Progress("getting")
	start = time.Now()
	err = each(ctx, b.Readers*b.Files, b.Readers, func(ctx context.Context, i int) error {
		return blobs[i%b.Files].verify(ctx, s)
	})
	if err == nil {
		s.report.figure("get_mb_per_second", total*float64(b.Readers)/time.Since(start).Seconds())
	}
	return err
}
