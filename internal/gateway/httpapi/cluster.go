package httpapi

import (
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/maintenance/upgrade"
	"fernhill.example/quarry/internal/metadata/meta"
)

// maxIdentityBytes keeps a removal from swelling the roster.
const maxIdentityBytes = 1024

func (x *exchange) listNodes() error {
	list, err := x.Members.List(x.ctx)
	if err != nil {
		return err
	}
	return x.answerReport(list)
}

func (x *exchange) drainNode() error   { return x.Members.Drain(x.ctx, x.name) }
func (x *exchange) undrainNode() error { return x.Members.Undrain(x.ctx, x.name) }
func (x *exchange) removeNode() error  { return x.Members.Remove(x.ctx, x.name) }

func (x *exchange) removeNodeAcceptingLoss() error {
	return x.Members.RemoveAcceptingLoss(x.ctx, x.name)
}

func (x *exchange) revokeIdentity() error {
	var record config.NodeRecord
	if err := x.readJSON(&record, maxIdentityBytes); err != nil {
		return err
	}
	if record.ID == 0 || record.Name != x.name || record.Role == "" {
		return invalid("the body must have the node's id, name and role")
	}
	return x.Members.RevokeIdentity(x.ctx, record)
}

func (x *exchange) acceptLoss() error {
	list := func(parameter string) []string {
		return strings.FieldsFunc(x.query.Get(parameter), func(r rune) bool { return r == ',' })
	}
	return x.Members.AcceptLossWith(x.ctx, meta.Verdicts{Confirmed: list("confirm-removal"), Denied: list("deny-removal")})
}

func (x *exchange) setReplicas() error {
	count, err := x.number("count", 0)
	if err != nil {
		return err
	}
	return x.Members.SetReplicas(x.ctx, int(count))
}

func (x *exchange) finishUpgrade() error {
	if err := upgrade.Finish(x.ctx, x.Inspector); err != nil {
		return err
	}
	x.Buckets.SpreadRules(x.ctx)
	return nil
}

func (x *exchange) status() error {
	turn, err := x.statuses.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	status := x.Inspector.Status(x.ctx)
	turn.Release()
	return x.answerReport(status)
}

// cells answers from this gateway's own roster, as clients need only a hint.
func (x *exchange) cells() error {
	known := x.Inspector.Meta.Roster()
	cells := make([]uint32, known.Shards())
	for i := range cells {
		cells[i] = known.CellOf(uint32(i + 1))
	}
	return x.answerJSON(http.StatusOK, map[string]any{"shard_cells": cells})
}

func (x *exchange) fsck() error {
	after, err := strconv.ParseUint(x.query.Get("after"), 10, 64)
	if err != nil && x.query.Has("after") {
		return invalid(`after must be the "next" of an earlier answer, not %.80q`, x.query.Get("after"))
	}
	turn, err := x.fscks.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	result, err := x.Inspector.FsckAfter(x.ctx, after)
	if err != nil {
		return err
	}
	return x.answerReport(result)
}

func (x *exchange) pauseRepacking() error  { return x.Repacker.Pause(x.ctx) }
func (x *exchange) resumeRepacking() error { return x.Repacker.Resume(x.ctx) }

func (x *exchange) reclaim() error { return x.Repacker.Reclaim(x.ctx) }

func (x *exchange) reclaiming() error {
	turn, err := x.fscks.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	progress, err := x.Repacker.Reclaiming(x.ctx)
	if err != nil {
		return err
	}
	return x.answerReport(progress)
}
