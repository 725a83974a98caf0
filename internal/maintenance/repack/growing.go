package repack

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A file that is still being written waits until it has been quiet for catalog.RepackDelay, so that one swap takes more of its appends.
const (
	longestWait = 5 * time.Minute
	// A file with so many staged extents is slow to read, and waits no longer.
	mostWaitingExtents = 128
	rememberedGrowing  = 1 << 20
)

// putOffGrowing returns the files that are to be repacked now, and the reports that put off the others.
func (r *Repacker) putOffGrowing(ctx context.Context, shard uint32, files []uint64) (due []uint64, reports []*catalog.RepackReport) {
	queries := make([]*catalog.Query, len(files))
	for i, file := range files {
		queries[i] = (&catalog.FileQuery{Target: byID(file), Detail: true}).Query()
	}
	answers, err := r.meta.AskAll(ctx, shard, queries)
	if err != nil {
		return files, nil
	}
	for i, answer := range answers {
		if e := answer.Entry; e != nil && r.mayWait(e, answer.Now) {
			reports = append(reports, &catalog.RepackReport{File: e.Id, Round: e.Progress.Round, PostponeUntil: e.ModifiedAt + int64(catalog.RepackDelay)})
		} else {
			r.waitingSince.Remove(files[i])
			due = append(due, files[i])
		}
	}
	return due, reports
}

func (r *Repacker) mayWait(e *entry.Entry, now int64) bool {
	p := e.Progress
	if p.Due > now || p.Cursor != 0 || p.Refusals > 0 || p.StagedExtents >= mostWaitingExtents || p.StagedBytes >= catalog.LargeExtent ||
		now-e.ModifiedAt > int64(catalog.RepackDelay-5*time.Second) {
		return false
	}
	since, known, _ := r.waitingSince.PeekOrAdd(e.Id, now)
	return !known || now-since < int64(longestWait-2*catalog.RepackDelay)
}
