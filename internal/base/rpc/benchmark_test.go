package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall's processor time is that of both ends together.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct {
		name           string
		class          TrafficClass
		bytes, callers int
	}{
		{"small", Small, 128, 1},
		{"small", Small, 128, 256},
		{"small", Small, 64 << 10, 16},
		{"bulk", Bulk, 4 << 20, 1},
		{"bulk", Bulk, 4 << 20, 8},
	} {
		b.Run(fmt.Sprintf("%s/bytes=%d/callers=%d", load.name, load.bytes, load.callers), func(b *testing.B) {
			response := make(blob, load.bytes)
			p := newPair(b, Mux{"get": func(context.Context, []byte) (Message, error) { return &response, nil }})
			must(p.call(b.Context(), "get", load.class, nil))
			b.SetBytes(int64(load.bytes))
			b.ReportAllocs()
			b.ResetTimer()
			before := processorTime()
			var started atomic.Int64
			var callers sync.WaitGroup
			for range load.callers {
				callers.Go(func() {
					ctx, cancel := context.WithCancel(b.Context())
					defer cancel()
					for started.Add(1) <= int64(b.N) {
						must(p.call(ctx, "get", load.class, nil))
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
