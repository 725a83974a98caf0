package load

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
)

// stored is a system that holds one file with the given content.
type stored struct {
	Client
	content []byte
}

func (s stored) Read(context.Context, int) ([]byte, error) { return s.content, nil }

func TestVerifyFindsEachKindOfWrongContent(t *testing.T) {
	d := new(Driver)
	file := d.newOrderedFile()
	first, second := d.ledger.write(file, 1), d.ledger.write(file, 2)
	unanswered, foreign := d.ledger.write(file, 1).data, d.ledger.write(0, 1).data
	d.ledger.acknowledge(first)
	d.ledger.acknowledge(second)
	damaged := slices.Clone(first.data)
	damaged[500] ^= 1

	for _, test := range []struct {
		content [][]byte
		problem string
	}{
		{[][]byte{first.data, second.data}, ""},
		{[][]byte{first.data, second.data, unanswered}, ""},
		{[][]byte{second.data, unanswered}, "missing"},
		{[][]byte{first.data, first.data, second.data}, "twice"},
		{[][]byte{second.data, first.data}, "out of order"},
		{[][]byte{damaged, second.data}, "damaged"},
		{[][]byte{first.data, second.data, foreign}, "not written to it"},
		{[][]byte{first.data, second.data[1:]}, "not whole records"},
	} {
		d.client = stored{content: slices.Concat(test.content...)}
		_, err := d.Verify(t.Context())
		if (err == nil) != (test.problem == "") || err != nil && !strings.Contains(err.Error(), test.problem) {
			t.Errorf("got %v, want %q", err, test.problem)
		}
	}
}

func TestSearchEndsJustUnderTheLimit(t *testing.T) {
	for _, limit := range []float64{700, 4999, 5000, 12_345, 150_000} {
		best, err := search(func(rate float64) (Result, error) {
			if rate > limit {
				return Result{}, errNotKeptUp
			}
			return Result{RecordsPerSecond: rate}, nil
		})
		if err != nil || best.RecordsPerSecond > limit || best.RecordsPerSecond*resolution < limit {
			t.Errorf("a limit of %v was found at %v, with error %v", limit, best.RecordsPerSecond, err)
		}
	}
}

func TestSearchDoesNotTakeABrokenClusterForASlowOne(t *testing.T) {
	broken := errors.New("a server has died")
	if _, err := search(func(float64) (Result, error) { return Result{}, broken }); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}
