package simulation

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/store"
)

const hedgeWon, hedgeInVain = "check: a standby came first", "check: a standby came second"

// RunStandbys is Run beside a producer so hasty that the gateways keep standby slabs, to which all clients' writes are hedged.
func RunStandbys(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.hasty = true
		return direct(c, endureFaults)
	})
}

// hiccuping holds some appends back on their way to a store.
type hiccuping struct {
	rpc.Network
	rt task.Runtime
}

func (h hiccuping) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	const odds, longest = 40, 50 * time.Millisecond
	if _, ok := request.(*store.AppendRequest); ok && h.rt.Random()%odds == 0 {
		task.Sleep(ctx, h.rt, task.Jitter(h.rt, longest))
	}
	return h.Network.Call(ctx, address, route, request, response)
}

// keepHasty writes short logs record by record, and reads them back while they are staged, and again in the end.
func (l *load) keepHasty() {
	for round := 0; l.world.Elapsed() < l.end; round++ {
		l.sleepBetween(0, 5*time.Second)
		l.sleepIntoBurst()
		name := fmt.Sprint("default/hasty/", round)
		if err := l.expectLog(name, l.sendHastily(name)); err != nil {
			l.world.Fail(err)
		}
	}
}

// sendHastily keeps to one gateway while that works.
func (l *load) sendHastily(name string) (content fingerprint) {
	const records = 40
	through := l.anyGateway()
	for i := range records {
		record := files.Append{Name: name, IdempotencyKey: strconv.Itoa(i), Data: profile{}.drawData(l.world)}
		result, err := ask(through, 30*time.Second, func(ctx context.Context, g *node.Gateway) (files.Appended, error) {
			before := g.Inspector.Chunks.Hedging()
			appended := g.Files.AppendAll(ctx, []files.Append{record})[0]
			after := g.Inspector.Chunks.Hedging()
			l.record.exercised[hedgeWon] += int(after.Won - before.Won)
			l.record.exercised[hedgeInVain] += int(after.Hedged - after.Won - before.Hedged + before.Won)
			return appended, appended.Err
		})
		a := answer{info: result.Info, err: err}
		if err != nil {
			a = l.retry(&operation{kind: kindChange, data: record.Data, request: files.Request{Name: name, IdempotencyKey: record.IdempotencyKey}})
			through = l.anyGateway()
		}
		content.add(a.info.GetOffset(), record.Data)
		content.size += int64(len(record.Data))
	}
	return content
}
