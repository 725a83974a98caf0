// Package load makes the loads of the comparison, times them, and checks what was stored.
// It treats every system alike, and knows each only as a [Client].
package load

import (
	"context"
	"time"

	"fernhill.example/quarry/compare/servers"
)

const (
	// warmUp is the start of each load, which is not measured.
	warmUp = time.Second
	// Timeout is how long an answer may take before the comparison fails.
	Timeout = 30 * time.Second
)

// AppendFunc starts an append. It calls done once, from any goroutine, when the data is durable
// or the append has failed.
type AppendFunc func(data []byte, done func(error))

// Client reaches one system. A file is known by its number, and is created by its first append.
type Client interface {
	// Append is an [AppendFunc] for any file. Appends that overlap may land in any order.
	Append(file int, data []byte, done func(error))
	// InOrder returns a way to append to a file such that up to inFlight appends overlap,
	// and yet land in the order of the calls.
	InOrder(file, inFlight int) AppendFunc
	// Read returns all of a file that has been appended to.
	Read(ctx context.Context, file int) ([]byte, error)
	Close()
}

// Connector is a [Client] that needs a connection for each append in flight.
type Connector interface {
	// Connect opens them ahead of a load, which would otherwise begin with a storm of dials.
	Connect(inFlight int)
}

// Meter tells what a system's servers take.
type Meter interface {
	Usage() (servers.Usage, error)
	MemoryBytes() (int64, error)
}

// Result describes the measured part of one load.
type Result struct {
	RecordsPerSecond         float64
	Median, P99              time.Duration
	ServerCores, DriverCores float64
	// MemoryBytes is known only of an idle cluster.
	MemoryBytes int64
}

// Driver runs loads against one cluster, one after the other, and remembers all that it wrote.
type Driver struct {
	client   Client
	meter    Meter
	measured time.Duration
	ledger   ledger
	// ordered are the files that had a single writer each.
	ordered []int
}

// NewDriver returns a Driver that measures each load for the given time.
func NewDriver(client Client, meter Meter, measured time.Duration) *Driver {
	return &Driver{client: client, meter: meter, measured: measured}
}

// Idle measures a cluster that has nothing to do. It first lets the work of starting die down.
func (d *Driver) Idle(ctx context.Context) (Result, error) {
	if err := sleep(ctx, 4*warmUp); err != nil {
		return Result{}, err
	}
	result, err := d.newStep().run(ctx, func(context.Context) {})
	if err == nil {
		result.MemoryBytes, err = d.meter.MemoryBytes()
	}
	return result, err
}

// OneAtATime has one writer append to a new file, and wait for each answer. Each append
// holds the given number of records.
func (d *Driver) OneAtATime(ctx context.Context, records int) (Result, error) {
	file := d.newOrderedFile()
	return d.closedLoop(ctx, file, 1, records, d.appendTo(file))
}

// InOrder has one writer append single records to a new file, with inFlight of them unanswered.
func (d *Driver) InOrder(ctx context.Context, inFlight int) (Result, error) {
	file := d.newOrderedFile()
	return d.closedLoop(ctx, file, inFlight, 1, d.client.InOrder(file, inFlight))
}

func (d *Driver) closedLoop(ctx context.Context, file, inFlight, records int, send AppendFunc) (Result, error) {
	s := d.newStep()
	window := make(chan struct{}, inFlight)
	return s.run(ctx, func(ctx context.Context) {
		ctx, cancel := context.WithDeadline(ctx, s.to)
		defer cancel()
		for {
			next := d.ledger.write(file, records)
			select {
			case window <- struct{}{}:
				s.send(send, next, time.Now(), func() { <-window })
			case <-ctx.Done():
				return
			}
		}
	})
}

func (d *Driver) newOrderedFile() int {
	file := sharedFiles + len(d.ordered)
	d.ordered = append(d.ordered, file)
	return file
}

func (d *Driver) appendTo(file int) AppendFunc {
	return func(data []byte, done func(error)) { d.client.Append(file, data, done) }
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
