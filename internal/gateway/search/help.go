package search

import (
	"context"
	"errors"
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// rememberedPatterns spares a helper the compiling of a pattern for each share.
const rememberedPatterns = 16

var errUnfitShare = errors.New("no search shares such work")

// help does a share of another gateway's search, unless it would have to wait for memory.
func (s *Service) help(ctx context.Context, share *Share) (*ShareDone, error) {
	q := Query{Pattern: share.Pattern, Invert: share.Invert, ByEvent: true, Period: files.Period{Since: share.Since, Until: share.Until}, Limit: math.MaxInt64, LimitPerFile: math.MaxInt64}
	for _, field := range share.Fields {
		q.Fields = append(q.Fields, logline.Field{Name: field.Name, Value: field.Value})
	}
	q.Encode = func(record []byte, m Match) []byte { return append(record, m.Line...) }
	if q.check() != nil || share.From < 0 || share.From >= share.To || share.To > share.Limit || share.Limit > entry.MaxSize ||
		share.Scan != nil && share.Limit-share.From > segmentBytes+MaxLineBytes || len(share.Extents) > mostSharedExtents || !catalog.ExtentsWellFormed(share.Extents) {
		return nil, errUnfitShare
	}
	key := flow.Key(share.FlowKey)
	r := s.newSearch(keyring.CountingAs(ctx, key), q)
	defer r.own.release()
	pattern, err := r.compile()
	if err != nil {
		return nil, err
	}
	r.filter = newFilter(q, pattern)
	file := &source{Snapshot: s.files.Borrow(share.Extents, share.Limit, files.Range{From: share.CommittedFrom, To: share.CommittedTo}), size: share.Limit, ctx: r.ctx}
	part := &segment{search: r, source: file, from: share.From, to: share.To, limit: share.Limit, first: share.Scan.GetFirst(), final: share.Scan.GetFinal(), cut: share.Scan.GetCut()}
	bytes := part.memoryBytes()
	if share.Scan == nil {
		bytes = probedBytes
	}
	memory, spare := s.aheadMemory.TryAcquire(key, bytes)
	defer memory.Release()
	switch {
	case !spare:
		return &ShareDone{Outcome: ShareOutcome_SHARE_OUTCOME_BUSY}, nil
	case share.Scan != nil:
		return part.scanForOther()
	}
	spans, err := r.plan(file, span{Range: files.Range{From: share.From, To: share.To}, limit: share.Limit, times: lineindex.AnyTimes}, joinedBands)
	done := &ShareDone{Outcome: ShareOutcome_SHARE_OUTCOME_DONE}
	for _, p := range spans {
		done.Spans = append(done.Spans, p.From, p.To, p.limit)
	}
	done.UntimedLines = s.peers.tellable(file.untimed.Load())
	return done, err
}

func (s *segment) scanForOther() (*ShareDone, error) {
	defer s.releaseBuffers()
	ended, err := s.scanOn()
	if err != nil && !errors.Is(err, errCut) {
		return nil, err
	} else if !ended || len(s.lines)+len(s.found)*bytesPerFound > sharedLineBytes {
		return &ShareDone{Outcome: ShareOutcome_SHARE_OUTCOME_DENSE}, nil
	}
	done, lines := &ShareDone{Outcome: ShareOutcome_SHARE_OUTCOME_DONE, Passed: s.passed, UntimedLines: s.search.peers.tellable(s.untimed)}, append([]byte(nil), s.lines...)
	for _, f := range s.found {
		done.Lines = append(done.Lines, &ShareLine{Offset: f.offset, Text: lines[f.from:f.to]})
	}
	return done, nil
}
