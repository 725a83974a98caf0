package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// Of the shared files, the busiest are read back, and some of the others at random.
	busiestChecked = 20
	othersChecked  = 200
	readers        = 16
)

// Verify reads back each file that had a single writer, and a sample of the shared ones. It returns
// how many records it found, or an error if one was lost, damaged, repeated or out of order.
func (d *Driver) Verify(ctx context.Context) (records int, err error) {
	acknowledged := d.ledger.acknowledged()
	var found atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, file := range d.sample(acknowledged) {
		group.Go(func() error {
			records, err := d.verifyFile(ctx, file, acknowledged[file])
			if err != nil {
				return fmt.Errorf("reading back file %d: %w", file, err)
			}
			found.Add(int64(records))
			return nil
		})
	}
	err = group.Wait()
	return int(found.Load()), err
}

func (d *Driver) sample(acknowledged map[int]int) (files []int) {
	var others []int
	for file := range acknowledged {
		if file < busiestChecked || slices.Contains(d.ordered, file) {
			files = append(files, file)
		} else {
			others = append(others, file)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(files, others[:min(len(others), othersChecked)]...)
}

func (d *Driver) verifyFile(ctx context.Context, file, acknowledged int) (records int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*Timeout)
	defer cancel()
	content, err := d.client.Read(ctx, file)
	if err != nil {
		return 0, err
	}
	serials, err := d.ledger.check(file, content, acknowledged)
	if err == nil && slices.Contains(d.ordered, file) && !slices.IsSorted(serials) {
		err = errors.New("its records are out of order")
	}
	return len(serials), err
}
