package repack

import (
	"errors"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// mostRounds may be under way, however short they are.
	mostRounds = 64
	// A file that will be gone this soon is not worth repacking.
	aboutToExpire = 30 * time.Second
)

// ErrInputsChanged means that a user changed something that a repack had consumed.
var ErrInputsChanged = errors.New("the file changed during the repack")

// Repacker repacks files.
type Repacker struct {
	rt      task.Runtime
	meta    *meta.Client
	session *lease.Session
	chunks  *chunks.Client
	logger  *slog.Logger
	memory  Memory
	// rounds and windows count bytes of that.
	rounds, windows *flow.Limit
	encodes         *flow.Limit
	// reserves is held by the one shard that is being served in a full cluster.
	reserves *flow.Limit
	// requested shares the repacks that users ask for between their keys.
	requested   *flow.Limit
	throttle    *throttle
	slabWriters slabWriters
	buffers     rpc.BufferPool
	// lostAt holds when extents were last found lost.
	lostAt *lru.Cache[chunks.Place, time.Duration]
}

// Memory is how many bytes a Repacker has for its rounds, and for the windows that wait for those.
type Memory struct{ Rounds, Windows int64 }

// New returns a Repacker that writes under the session's leases.
func New(rt task.Runtime, metadata *meta.Client, session *lease.Session, data *chunks.Client, memory Memory, logger *slog.Logger) *Repacker {
	lostAt, _ := lru.New[chunks.Place, time.Duration](rememberedLost) // It fails only for a size of zero.
	return &Repacker{
		lostAt: lostAt, memory: memory, windows: flow.NewSemaphore(rt, memory.Windows),
		rt: rt, meta: metadata, session: session, chunks: data.ForBulk(), logger: logger,
		rounds: flow.NewSemaphore(rt, memory.Rounds), reserves: flow.NewSemaphore(rt, 1), throttle: newThrottle(rt, metadata.Shards()),
		requested: flow.NewSemaphore(rt, requestedAtOnce), encodes: flow.NewSemaphore(rt, mostEncodes),
	}
}
