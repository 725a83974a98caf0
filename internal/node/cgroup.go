package node

import (
	"errors"
	"log/slog"
	"math"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
)

// allowance is the bytes of memory beyond which the kernel would kill a node.
type allowance int64

const (
	noLimit        allowance = math.MaxInt64
	leastAllowance allowance = 1 << 30
)

func cgroupAllowance(logger *slog.Logger) allowance {
	limit, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) {
		return noLimit
	} else if err != nil {
		logger.Info("no cgroup's memory limit is known", "error", err)
		return noLimit
	}
	if allowance(limit) < leastAllowance {
		logger.Warn("this cgroup has less memory than a node may need under load: allow it 1 GiB or more", "limit_bytes", limit)
	}
	return allowance(limit)
}

// collectorLimit is for limitGarbage. It leaves a quarter of the allowance for the
// program's code, its sockets' buffers and its dirty pages, which the cgroup counts too.
func (a allowance) collectorLimit(role config.Role, hotImageBytes func() int64) func(usedBytes int64) int64 {
	ceiling := int64(a - a/4)
	var meta metaLimit
	return func(usedBytes int64) int64 {
		switch role {
		case config.Gateway:
			return min(memoryLimit(usedBytes), ceiling)
		case config.Meta:
			return min(meta.next(usedBytes, hotImageBytes()), ceiling)
		default:
			return ceiling
		}
	}
}

// retainForAbsent is for a meta node. One that is short of memory must not be killed for the sake of another that is down.
func (a allowance) retainForAbsent() (times int64) {
	if a < 3<<30 {
		return 0
	}
	return 4
}

// fit shrinks a gateway's limit on memory, so that requests are refused before the allowance is used up.
func (a allowance) fit(name string, limit *flow.Limit) {
	const fixedBytes, wantedBytes, leastShare = 512 << 20, 4 << 30, 0.125
	if strings.HasSuffix(name, "_memory") {
		limit.Scale(min(max(float64(a-fixedBytes)/wantedBytes, leastShare), 1))
	}
}
