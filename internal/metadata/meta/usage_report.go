package meta

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// In one call a second, each meta node tells the root group's leader what the buckets have in the shards that it
// leads. The answer names the buckets that are full, and the node commits that list to its shards if it has changed.
// Every round starts from the shards' own records, so a lost or late message is put right by the next.
const (
	usagePause = time.Second
	// pausePerUsage lengthens that for each record, up to a limit, so that thousands of buckets take a few hundredths of a core.
	pausePerUsage, longestUsagePause = 20 * time.Microsecond, 3 * time.Second
	// countPause leaves a shard to its users between two pages of the files that an earlier version has stored.
	countPause = 10 * time.Millisecond
)

func (s *Server) keepReportingUsage(ctx context.Context) {
	commits := task.NewJobs[uint32](s.rt) // A stopped shard must not hold up the reports of the others.
	defer commits.Wait()
	var noted notedCharges
	task.Every(ctx, s.rt, usagePause, func() {
		records := s.reportUsage(ctx, commits, &noted)
		task.Sleep(ctx, s.rt, min(time.Duration(records)*pausePerUsage, longestUsagePause-usagePause))
	})
}

func (s *Server) reportUsage(ctx context.Context, commits *task.Jobs[uint32], noted *notedCharges) (records int) {
	reports, told := make([]*ShardUsage, s.cluster.Shards+1), make([]*catalog.FullBuckets, s.cluster.Shards+1)
	const peeksAtOnce = 8
	task.Each(s.rt, s.cluster.Shards, peeksAtOnce, func(i int) { reports[i+1], told[i+1] = s.peekUsage(uint32(i + 1)) })
	request := &UsageRequest{}
	for _, report := range reports {
		if report == nil {
			continue
		}
		request.Shards, records = append(request.Shards, report), records+len(report.Buckets)
		if !report.Whole {
			commits.Start(report.Shard, func() { s.countUsage(ctx, report.Shard) })
		}
	}
	if len(request.Shards) == 0 {
		*noted = nil
		return 0
	}
	asking, cancel := s.rt.WithTimeout(ctx, 2*attemptTimeout) // Retries must not make an old report pass for a new one.
	defer cancel()
	response, _, _ := s.client.call(asking, roster.RootGroup, reportUsageRoute, request, attemptTimeout) // The next round is the retry.
	totals := response.GetUsage()
	for _, report := range request.Shards {
		if full := totals.fullAfter(told[report.Shard]); !full.EqualVT(told[report.Shard]) {
			command := &catalog.Command{Kind: &catalog.Command_SetFullBuckets{SetFullBuckets: full}}
			commits.Start(report.Shard, func() { _, _ = s.client.Do(ctx, report.Shard, command) }) // Likewise.
		}
	}
	*noted = s.noteCharges(ctx, request.Shards, *noted)
	return records
}

// peekUsage returns nil unless this node leads the shard.
func (s *Server) peekUsage(shard uint32) (*ShardUsage, *catalog.FullBuckets) {
	view, err := s.peek(shard)
	if err != nil {
		return nil, nil
	}
	defer view.Close()
	report := &ShardUsage{Shard: shard, Index: view.snapshot.Index}
	report.Buckets, report.Whole = view.Usage()
	return report, view.FullBuckets()
}

// countUsage has a shard count all its files, or gives up at the first failure.
func (s *Server) countUsage(ctx context.Context, shard uint32) {
	for {
		result, err := s.client.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_CountUsage{CountUsage: true}})
		if _, leading := s.host.Leading(shard); !leading || err != nil || !result.SweepAgain || !task.Sleep(ctx, s.rt, countPause) {
			return
		}
	}
}
