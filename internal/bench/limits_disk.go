package bench

import (
	"context"
	"errors"
	"os"
	"time"
)

const fsyncRounds = 500

func (l Limits) measureDisk(ctx context.Context, r *Report) (err error) {
	file, err := os.CreateTemp(l.Dir, "quarry-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()

	block, random := make([]byte, 4<<20), newNoise()
	random.fill(block)
	fsyncs := newHistogram()
	for range fsyncRounds {
		start := time.Now()
		if _, err := file.Write(block[:4<<10]); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		fsyncs.add(time.Since(start))
	}
	r.figure("fsync_4kib_p50_ms", fsyncs.percentile(50))
	r.figure("fsync_4kib_p99_ms", fsyncs.percentile(99))

	// Several writers that each wait for their own blocks keep the device busy.
	const writers, blocksPerSync = 4, 8
	stretch := int64(len(block)) * blocksPerSync
	stretches, start := max(1, l.Bytes/stretch), time.Now()
	err = each(ctx, int(stretches), writers, func(_ context.Context, i int) error {
		for offset := int64(0); offset < stretch; offset += int64(len(block)) {
			if _, err := file.WriteAt(block, int64(i+1)*stretch+offset); err != nil {
				return err
			}
		}
		return file.Sync()
	})
	rate := megabytes(stretches*stretch) / time.Since(start).Seconds()
	if err == nil {
		r.figure("disk_write_mb_per_second", rate)
		r.figure("disk_three_copies_mb_per_second", rate/3)
	}
	return err
}
