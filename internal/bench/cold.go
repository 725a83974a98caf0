package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/wire"
)

const coldTimeout = 10 * time.Minute

var errNoStripes = errors.New("this cluster keeps cold data in copies")

// Cold moves a large file and many small ones to the cold tier, weighs them, and
// compares whole reads of the large one with those of a hot twin.
type Cold struct {
	Bytes      int64 // of the large file
	SmallFiles int
	SmallBytes int64 // of each
	Reads      int   // of each kind; the median counts
	// StoreDown is how long to wait for someone to stop a store, to read again without it.
	StoreDown time.Duration
}

func (b Cold) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("a cold file of %.0f MB against a hot one, and %d cold files of %d bytes", megabytes(b.Bytes), b.SmallFiles, b.SmallBytes)
	status, err := s.status()
	if err != nil {
		return err
	}
	if status.Cold.Redundancy == "3 copies" {
		return fmt.Errorf("%w: %s", errNoStripes, status.Cold.Reason)
	}
	s.report.note("the stripes are %s", status.Cold.Redundancy)
	hot, err := s.putNoise(s.path("hot", 0), b.Bytes)
	if err != nil {
		return err
	}
	if _, err := b.cool(ctx, s, "small", b.SmallFiles, b.SmallBytes); err != nil {
		return err
	}
	large, err := b.cool(ctx, s, "large", 1, b.Bytes)
	if err != nil {
		return err
	}
	twins := [2]blob{hot, large[0]}
	hotSpeed, coldSpeed, err := b.compare(ctx, s, twins)
	if err != nil {
		return err
	}
	s.report.figure("hot_mb_per_second", hotSpeed)
	s.report.figure("cold_mb_per_second", coldSpeed)
	s.report.figure("cold_to_hot", coldSpeed/hotSpeed)
	if b.StoreDown == 0 {
		return nil
	}
	s.Progress("stop a store now")
	anyDown := func(now client.Status) bool {
		return slices.ContainsFunc(now.Nodes, func(n client.NodeStatus) bool { return n.Role == "store" && !n.Up })
	}
	if _, err := s.awaitStatus(ctx, b.StoreDown, "a store to be down", anyDown); err != nil {
		return err
	}
	if _, coldSpeed, err = b.compare(ctx, s, twins); err == nil {
		s.report.figure("store_down_mb_per_second", coldSpeed)
		s.report.figure("store_down_to_hot", coldSpeed/hotSpeed)
	}
	return err
}

// cool puts files and makes them cold, and reports what they then take on the disks.
func (b Cold) cool(ctx context.Context, s *session, kind string, count int, bytes int64) ([]blob, error) {
	before, err := s.awaitQuiet(ctx)
	if err != nil {
		return nil, err
	}
	s.Progress("putting %s files, and making them cold", kind)
	blobs := make([]blob, count)
	err = each(ctx, count, 64, func(_ context.Context, i int) (err error) {
		blobs[i], err = s.putNoise(s.path(kind, i), bytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	start, total := time.Now(), int64(count)*bytes
	err = each(ctx, count, 64, func(ctx context.Context, i int) error {
		_, err := s.retry(ctx, &wire.Request{Method: http.MethodPost, Path: blobs[i].path, Query: "?tier=cold"}, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	striped := func(now client.Status) bool { return now.Cold.StripedBytes >= before.Cold.StripedBytes+total }
	if _, err := s.awaitStatus(ctx, coldTimeout, "the stripes", striped); err != nil {
		return nil, err
	}
	s.report.figure(kind+"_striped_mb_per_second", megabytes(total)/time.Since(start).Seconds())
	after, err := s.awaitQuiet(ctx)
	if err != nil {
		return nil, err
	}
	s.report.figure(kind+"_stored_per_byte", float64(after.StoredBytes-before.StoredBytes)/float64(total))
	return blobs, each(ctx, count, 64, func(ctx context.Context, i int) error { return blobs[i].verify(ctx, s) })
}

// compare reads the files in turn, so that both meet the same disturbances.
func (b Cold) compare(ctx context.Context, s *session, twins [2]blob) (hotSpeed, coldSpeed float64, err error) {
	s.Progress("reading")
	var times [2][]time.Duration
	for i := range 2 * b.Reads {
		start := time.Now()
		if err := twins[i%2].verify(ctx, s); err != nil {
			return 0, 0, err
		}
		times[i%2] = append(times[i%2], time.Since(start))
	}
	return megabytes(b.Bytes) / median(times[0]).Seconds(), megabytes(b.Bytes) / median(times[1]).Seconds(), nil
}
