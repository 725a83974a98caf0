package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/task"
)

// tuneRuntime fits Go's runtime to a role, unless the environment already does.
// The result must be kept alive.
func tuneRuntime(role config.Role) (ballast []byte) {
	// Work comes in bursts, and each burst wakes every idle thread that there is.
	threads := map[config.Role]int{config.Gateway: 10, config.Meta: 8, config.Store: 4, config.Repacker: 8}[role]
	if os.Getenv("GOMAXPROCS") == "" && threads < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threads)
	}
	if role == config.Gateway {
		task.ReserveDescriptors()
	}
	// Little is live and much passes through, so the collector would run all the time.
	// It counts these bytes as live, though they are never touched and take no memory.
	if role == config.Store || role == config.Gateway {
		return make([]byte, 16<<20)
	}
	return make([]byte, 64<<20)
}

// easeCollector trades memory for fewer collections while there are many
// connections: each collection scans all their stacks, and requests wait for it.
func easeCollector(ctx context.Context, rt task.Runtime) {
	const manyGoroutines, headroomBytes = 1000, 384 << 20
	if os.Getenv("GOGC") != "" {
		return
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
	task.Every(ctx, rt, time.Second, func() {
		wanted := 100
		if runtime.NumGoroutine() >= manyGoroutines {
			metrics.Read(live)
			wanted *= int(min(max(headroomBytes/(live[0].Value.Uint64()+1), 1), 4))
		}
		if wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	})
}
