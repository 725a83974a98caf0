// Command ordered compares ways for one writer to keep 64 records in flight to one file, in order.
//
//	go run ./scripts/ordered CLUSTER.JSON SECONDS
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
)

const inFlight, recordBytes = 64, 1 << 10

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A sender appends records that belong at an offset, if they have a guard.
type sender func(c *client.Client, file client.File, records [][]byte, at int64, guarded bool) error

func batch(c *client.Client, file client.File, records [][]byte, at int64, guarded bool) error {
	appends := make([]client.Append, len(records))
	for i, record := range records {
		if appends[i] = (client.Append{File: file, Data: record}); guarded {
			appends[i].Options = []client.WriteOption{client.IfSize(at + int64(i*recordBytes))}
		}
	}
	var errs []error
	for _, result := range c.AppendAll(ctx, appends) {
		errs = append(errs, result.Err)
	}
	return errors.Join(errs...)
}

func joined(_ *client.Client, file client.File, records [][]byte, at int64, guarded bool) error {
	var options []client.WriteOption
	if guarded {
		options = append(options, client.IfSize(at))
	}
	_, err := file.Append(ctx, slices.Concat(records...), options...)
	return err
}

// measure has some requests in flight. One that overtook the one before it is refused
// for its size, and is sent again once that one has landed.
func measure(c *client.Client, name string, send sender, requests int, duration time.Duration) {
	file, log := c.File("default", fmt.Sprint("ordered-", rand.Uint64())), ledger.New(rand.Uint64(), recordBytes)
	must(file.Append(ctx, nil))
	var running sync.WaitGroup
	var overtook atomic.Int64
	room, landed := make(chan struct{}, requests), make(chan struct{})
	close(landed)
	count, began := 0, time.Now()
	for ; time.Since(began) < duration; count += inFlight / requests {
		records := make([][]byte, inFlight/requests)
		for i := range records {
			sequence := log.Issue()
			records[i] = log.Record(nil, sequence)
			log.Acknowledge(sequence, int64(sequence)*recordBytes, recordBytes)
		}
		room <- struct{}{}
		before, this, at := landed, make(chan struct{}), int64(count*recordBytes)
		landed = this
		running.Go(func() {
			err := send(c, file, records, at, requests > 1)
			if <-before; errors.Is(err, client.ErrPreconditionFailed) {
				overtook.Add(1)
				err = send(c, file, records, at, true)
			}
			must(0, err)
			close(this)
			<-room
		})
	}
	running.Wait()
	rate := float64(count) / time.Since(began).Seconds()
	reader := must(file.Open(ctx))
	must(0, errors.Join(log.Verify(io.Reader(reader)), reader.Close(), file.Delete(ctx)))
	fmt.Printf("%s x%d %.0f (%.0f%% again); ", name, requests, rate, float64(100*overtook.Load()*int64(inFlight/requests))/float64(count))
}

func main() {
	c, duration := must(client.Load(os.Args[1])), must(time.ParseDuration(os.Args[2]+"s"))
	for _, requests := range []int{1, 2} {
		measure(c, "batch", batch, requests, duration)
		measure(c, "joined", joined, requests, duration)
	}
	fmt.Println()
}
