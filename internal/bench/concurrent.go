package bench

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// each calls work for 0 to count-1, in order of their start, until one fails.
func each(ctx context.Context, count, workers int, work func(ctx context.Context, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < count && running.Err() == nil; i++ {
		group.Go(func() error { return work(running, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// repeat does a job every sweepInterval, until it fails or stop is closed.
func repeat(ctx context.Context, stop <-chan struct{}, job func(context.Context) error) error {
	for {
		select {
		case <-stop:
			return nil
		case <-time.After(sweepInterval):
		}
		if err := job(ctx); err != nil {
			return err
		}
	}
}

// inBackground starts work. The function that it returns ends work's context, and waits for it.
func inBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
