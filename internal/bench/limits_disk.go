package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"
)

const (
	fsyncRounds = 500
	// A virtual disk's first pass over fresh blocks can be several times slower than its next.
	diskPasses = 3
)

func (l Limits) measureDisk(ctx context.Context, r *Report) error {
	block := make([]byte, 4<<20)
	newNoise().fill(block)
	fsyncs := newHistogram()
	err := l.withScratchFile(func(file *os.File) error {
		for range fsyncRounds {
			start := time.Now()
			_, err := file.Write(block[:4<<10])
			if err = errors.Join(err, file.Sync()); err != nil {
				return err
			}
			fsyncs.add(time.Since(start))
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.figure("fsync_4kib_p50_ms", fsyncs.percentile(50))
	r.figure("fsync_4kib_p99_ms", fsyncs.percentile(99))

	rates, lateRates := make([]float64, diskPasses), make([]float64, diskPasses)
	for pass := range rates {
		if rates[pass], lateRates[pass], err = l.writeSequentially(ctx, block); err != nil {
			return err
		}
	}
	r.figure("disk_write_worst_mb_per_second", slices.Min(rates))
	r.figure("disk_write_second_half_mb_per_second", slices.Max(lateRates))
	r.figure("disk_write_mb_per_second", slices.Max(rates))
	r.figure("disk_three_copies_mb_per_second", slices.Max(rates)/3)
	return nil
}

// writeSequentially writes three files side by side, as three copies are, and returns the
// megabytes a second of all together: overall, and in the second half. Only that shows what a disk
// with a write cache sustains, and only if the first half has filled the cache.
func (l Limits) writeSequentially(ctx context.Context, block []byte) (overall, late float64, err error) {
	const writers, blocksPerSync = 3, 8
	blocks := max(1, int(l.Bytes)/writers/len(block))
	var halfway, elapsed [writers]time.Duration
	start := time.Now()
	err = each(ctx, writers, writers, func(ctx context.Context, i int) error {
		return l.withScratchFile(func(file *os.File) (err error) {
			for written := 1; written <= blocks && err == nil && ctx.Err() == nil; written++ {
				if _, err = file.Write(block); err == nil && (written%blocksPerSync == 0 || written == blocks/2 || written == blocks) {
					err = file.Sync()
				}
				if written == blocks/2 {
					halfway[i] = time.Since(start)
				}
			}
			elapsed[i] = time.Since(start)
			return err
		})
	})
	rate := func(blocks int, took time.Duration) float64 {
		return megabytes(int64(writers*blocks*len(block))) / took.Seconds()
	}
	end := slices.Max(elapsed[:])
	return rate(blocks, end), rate(blocks-blocks/2, end-slices.Min(halfway[:])), err
}

func (l Limits) withScratchFile(use func(*os.File) error) error {
	file, err := os.CreateTemp(l.Dir, "quarry-bench-")
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close(), os.Remove(file.Name()))
}
