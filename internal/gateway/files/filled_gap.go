package files

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// lookUpFilledGap returns the zeros that stand for a gap just before an offset, as one hole or none (catalog/gaps.go).
func (f *fetcher) lookUpFilledGap(ctx context.Context, file uint64, end int64) (*catalog.Times, error) {
	gap, err := f.findFilledGap(ctx, file, end)
	if errors.Is(err, chunks.ErrLost) || errors.Is(err, ErrNotFound) || errors.Is(err, errNoZero) { // Lost bytes must not prevent a truncation.
		return &catalog.Times{File: file}, nil
	}
	return gap, err
}

func (f *fetcher) findFilledGap(ctx context.Context, file uint64, end int64) (*catalog.Times, error) {
	for span := min(4<<10, end); ; span = min(16*span, end) {
		times, err := f.lookUpTimes(ctx, file, Range{end - span, end})
		if err != nil {
			return nil, err
		}
		switch index := timeindex.Index(times.Index); {
		case !index.Describes(span) || index.FinalHole() == 0:
			return &catalog.Times{File: file}, nil
		case index.FinalHole() < span || span == end:
			times.Index = timeindex.Of(timeindex.Run{Length: index.FinalHole(), Hole: true})
			return times, f.checkZeros(ctx, file, Range{end - index.FinalHole(), end})
		}
	}
}

// checkZeros reads what is about to be dropped, because an import may have called any bytes a hole.
func (f *fetcher) checkZeros(ctx context.Context, file uint64, part Range) error {
	r, err := f.open(ctx, &catalog.Target{Pointer: &catalog.Pointer{File: file}}, part, f.askUnconfined)
	if err != nil {
		return err
	}
	defer r.Close()
	_, err = r.WriteTo(onlyZeros{})
	return err
}

var errNoZero = errors.New("a byte is not zero")

type onlyZeros struct{}

func (onlyZeros) Write(data []byte) (int, error) {
	if slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
		return 0, errNoZero
	}
	return len(data), nil
}

// finalZeros counts those at the end of an import's bytes. Only they can be the gap that its times claim.
type finalZeros int64

func (z *finalZeros) Write(data []byte) (int, error) {
	rest := len(bytes.TrimRight(data, "\x00"))
	if rest > 0 {
		*z = 0
	}
	*z += finalZeros(len(data) - rest)
	return len(data), nil
}
