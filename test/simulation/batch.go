package simulation

import (
	"context"
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// appendBatch sends a few appends in one request, and repeats singly those that
// got no conclusive answer.
func (l *load) appendBatch(family int, h profile) {
	h.kinds, h.verbs, h.large = []kind{kindChange}, []catalog.Verb{catalog.Verb_VERB_APPEND}, 0
	gateway, batch := l.anyGateway(), make([]*operation, oneOf(l.world, 2, 4))
	appends := make([]files.Append, len(batch))
	for i := range batch {
		o := h.draw(l.world, family)
		batch[i], o.gateway = o, gateway.Name
		r := o.request
		appends[i] = files.Append{Name: r.Name, IdempotencyKey: r.IdempotencyKey, Conditions: r.Conditions, Expiry: r.Expiry, Data: o.data}
		l.begin(o)
	}
	results, err := ask(gateway, oneOf(l.world, 3*time.Second, 30*time.Second), func(ctx context.Context, g *node.Gateway) ([]files.Appended, error) {
		return g.Files.AppendBatch(ctx, strings.NewReader(""), 0, func([]byte) ([]files.Append, error) { return appends, nil })
	})
	if err == nil {
		l.checkBatchOrder(appends, results)
	}
	task.Each(l.director, len(batch), len(batch), func(i int) {
		first := answer{err: err}
		if err == nil {
			first = answer{info: results[i].Info, err: results[i].Err}
		}
		l.conclude(batch[i], first)
	})
}

// checkBatchOrder holds that a batch's appends to one name land in its order.
func (l *load) checkBatchOrder(appends []files.Append, results []files.Appended) {
	last := map[string]*catalog.Info{}
	for i, result := range results {
		if result.Err != nil {
			continue
		}
		name, info := appends[i].Name, result.Info
		if before := last[name]; before.GetFile() == info.File && before.Version >= info.Version {
			l.world.Fail(fmt.Errorf("in a batch, an append to %s, {%v}, overtook an earlier one, {%v}", name, info, before))
		}
		last[name] = info
		l.record.exercised["check: append in a batch"]++
	}
}
