package simulation

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/node"
)

const primedRecord = "check: primed record"

// RunPriming is Run, or for one seed in three RunUpgrading, beside a producer so busy that the gateways stage all clients' appends primed.
func RunPriming(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		if c.priming = true; seed%3 == 0 {
			return directUpgrade(c)
		}
		return direct(c, endureFaults)
	})
}

// keepPriming sends logs that are each enough for a primer, and reads them back while they are staged, and again in the end.
func (l *load) keepPriming() {
	for round := 0; l.world.Elapsed() < l.end; round++ {
		l.sleepBetween(0, 3*time.Second)
		l.sleepIntoBurst()
		name := fmt.Sprint("default/primed/", round)
		if err := l.expectLog(name, l.sendLog(name)); err != nil {
			l.world.Fail(err)
		}
		l.retry(&operation{kind: kindLayout, request: files.Request{Name: name}})
	}
}

// expectLog reads a file now, and has it read again in the end.
func (l *load) expectLog(name string, want fingerprint) error {
	check := func() error {
		if a := l.retry(&operation{kind: kindRead, request: files.Request{Name: name}}); a.err != nil || a.read != want {
			return fmt.Errorf("%s has other bytes than were appended: %v", name, a.err) //nolint:errorlint // It may be nil.
		}
		return nil
	}
	l.leftovers, l.lastWords = append(l.leftovers, name), append(l.lastWords, check)
	return check()
}

// isPrimed relies on there being no ingest, whose records may have zstd.
func isPrimed(piece files.PlacedExtent) bool {
	return piece.Chunk.Staged && piece.Chunk.Compression != nil
}

// sendLog makes a file of one batch, whose text is like that of the other clients.
func (l *load) sendLog(name string) (content fingerprint) {
	const records, recordBytes = 28, 3 << 10
	appends := make([]files.Append, records)
	for i := range appends {
		for appends[i] = (files.Append{Name: name, IdempotencyKey: strconv.Itoa(i)}); len(appends[i].Data) < recordBytes; {
			appends[i].Data = append(appends[i].Data, profile{}.drawData(l.world)...)
		}
	}
	results, err := ask(l.anyGateway(), 30*time.Second, func(ctx context.Context, g *node.Gateway) ([]files.Appended, error) {
		return g.Files.AppendAll(ctx, appends), nil
	})
	task.Each(l.director, records, records, func(i int) {
		a := answer{err: err}
		if err == nil {
			a = answer{info: results[i].Info, err: results[i].Err}
		}
		if a.err != nil {
			a = l.retry(&operation{kind: kindChange, data: appends[i].Data, request: files.Request{Name: name, IdempotencyKey: appends[i].IdempotencyKey}})
		}
		content.add(a.info.GetOffset(), appends[i].Data)
		content.size += int64(len(appends[i].Data))
	})
	return content
}
