package cli

import (
	"errors"
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/bench"
	"fernhill.example/quarry/internal/bench/ledger"
)

// positiveFlag is a number above zero.
type positiveFlag[T int | int64 | float64] struct{ value *T }

func positive[T int | int64 | float64](value *T) positiveFlag[T] { return positiveFlag[T]{value} }

func (f positiveFlag[T]) Type() string   { return "number" }
func (f positiveFlag[T]) String() string { return fmt.Sprint(*f.value) }

func (f positiveFlag[T]) Set(text string) error {
	number, err := input.Number(text)
	if err != nil {
		return err
	}
	if number == 0 || number > math.MaxInt32 || float64(T(number)) != number {
		return errors.New("want a number above zero, and a whole one for a count")
	}
	*f.value = T(number)
	return nil
}

// recordSize is a flag for the size of a benchmark's appends.
type recordSize ledger.Size

var namedSizes = map[string]ledger.Size{"mixed": ledger.Mixed, "long": ledger.Long}

func (f *recordSize) Type() string { return "size" }

func (f *recordSize) String() string {
	for name, size := range namedSizes {
		if ledger.Size(*f) == size {
			return name
		}
	}
	return humanize.IBytes(uint64(*f))
}

func (f *recordSize) Set(text string) error {
	if size, named := namedSizes[text]; named {
		*f = recordSize(size)
		return nil
	}
	bytes, err := input.Size(text)
	if err != nil {
		return fmt.Errorf("want mixed, long or a size: %w", err)
	}
	if bytes < int64(ledger.MinSize) || bytes > int64(ledger.MaxSize) {
		return fmt.Errorf("want mixed, long, or a size from %d B to %s", ledger.MinSize, humanize.IBytes(uint64(ledger.MaxSize)))
	}
	*f = recordSize(bytes)
	return nil
}

// targetList is a flag that may be given many times, each with a bound on a figure.
type targetList []bench.Target

func (f *targetList) Type() string   { return "bound" }
func (f *targetList) String() string { return "" }

func (f *targetList) Set(text string) error {
	target, err := bench.ParseTarget(text)
	*f = append(*f, target)
	return err
}
