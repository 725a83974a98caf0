// Package audit writes the audit trail, as docs/audit.md describes it.
//
// It decides little. A shard or the root group refuses a change that needs a line (catalog/trail.go, roster/audit.go).
// The request then has the line written, waits until that is durable, and tries again. A second line tells how it ended.
//
//	request.go   the lines of one request
//	detail.go    what a request has asked for
//	refusals.go  sums up refusals and admins' reads
//	queue.go     the lines that wait, and whose turn it is
//	writer.go    appends all of a gateway's lines to one file at a time
//	line.go      a line's form, and its seal
package audit

import (
	"context"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// step is a wait that does not make a request count as stalled.
	step = sender.LongestStep / 2
	// A change waits for roomWait until its key's share of the queue has room for its lines. The operator has operatorRoomBytes beyond all shares.
	roomWait, operatorRoomBytes = 5 * time.Second, 2 << 20
)

// Config holds what a Trail needs of its gateway.
type Config struct {
	Gateway string
	Runtime task.Runtime
	Meta    *meta.Client
	Files   *files.Service
	Keys    *keyring.Ring
	Logger  *slog.Logger
	Memory  budget.Memory
}

// Trail is one gateway's part of the audit trail.
type Trail struct {
	*Config
	writer   writer
	refusals refusals
}

// New returns a Trail, which writes nothing unless it is Run.
func New(c Config) *Trail {
	t := &Trail{Config: &c}
	room := flow.NewLimit(c.Runtime, flow.Config{Capacity: c.Memory.Of(budget.AuditTrail), OperatorRoom: operatorRoomBytes, Queue: flow.Unbounded, Wait: roomWait})
	t.writer = writer{Config: &c, room: room, wake: make(chan struct{}, 1)}
	t.refusals = refusals{wake: make(chan struct{}, 1), tallies: map[Line]*tally{}, perKey: map[share]int{}}
	return t
}

// Limits visits the limit of the queue, for metrics.
func (t *Trail) Limits(visit func(name string, limit *flow.Limit)) {
	visit("audit_memory", t.writer.room)
}

// Run works until ctx ends. Then it tries once more to write the lines that wait, and logs those that it could not.
func (t *Trail) Run(ctx context.Context) {
	summing := task.Start(t.Runtime, func() (struct{}, error) {
		t.sumUp(ctx)
		return struct{}{}, nil
	})
	t.writer.run(ctx)
	_, _ = summing.Result()
	t.writer.finish(context.WithoutCancel(ctx))
}

// cached is nil if the trail is off, as far as the gateway has heard.
func (t *Trail) cached() *entry.AuditTrail { return t.Meta.Roster().RuleSet.GetAudit() }

// current asks the root group, and reports whether that has answered.
func (t *Trail) current(ctx context.Context) (_ *entry.AuditTrail, sure bool) {
	if t.Meta.IsDown(roster.RootGroup) {
		return t.cached(), false
	}
	ctx, cancel := t.Runtime.WithTimeout(ctx, step)
	defer cancel()
	_, err := t.Meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	return t.cached(), err == nil
}

func (c *Config) now() time.Time { return c.Meta.ClusterTime().UTC() }

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
