package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
)

const nullDuration = 5 * time.Second

// Limits measures what this machine could do at best, to set a cluster's figures against.
type Limits struct {
	// NullServer is the command line of a process that calls ServeNull. Being a
	// process of its own, its CPU can be told from the driver's.
	NullServer []string
	Rate       float64 // of requests to it, a second
	Dir        string  // on the disk to measure
	Bytes      int64   // to write there
}

// Measure needs no cluster, and is disturbed by a busy one.
func (l Limits) Measure(ctx context.Context) (*Report, error) {
	report := &Report{Title: "the limits of this machine, and of the disk under " + l.Dir, Started: time.Now()}
	if err := l.measureNull(ctx, report); err != nil {
		return report, fmt.Errorf("measure a null handler: %w", err)
	}
	if err := l.measureDisk(ctx, report); err != nil {
		return report, fmt.Errorf("measure the disk: %w", err)
	}
	return report, nil
}

// ServeNull answers every request with nothing, on a loopback port whose URL it
// writes as a line to out, until in ends.
func ServeNull(ctx context.Context, in io.Reader, out io.Writer) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := &http.Server{ //nolint:gosec // timeouts would add to the cost, and only the parent connects
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }),
	}
	go func() { _ = server.Serve(listener) }() // a failure shows as failed requests
	if _, err = fmt.Fprintf(out, "http://%s\n", listener.Addr()); err == nil {
		_, err = io.Copy(io.Discard, in)
	}
	return errors.Join(err, server.Close())
}

// measureNull sends the appends of the main benchmark, and so also shows what the driver costs.
func (l Limits) measureNull(ctx context.Context, r *Report) error {
	server := exec.CommandContext(ctx, l.NullServer[0], l.NullServer[1:]...) //nolint:gosec // it is this program
	lifeline, inErr := server.StdinPipe()
	announcement, outErr := server.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return err
	}
	requests, driverCPU, err := l.drive(ctx, announcement)
	if err = errors.Join(err, lifeline.Close(), server.Wait()); err != nil {
		return err
	}
	total := requests.publish(r, "null")
	r.Timeline, r.Overview = nil, nil
	r.figure("null_requests_per_second", float64(total.Requests-total.Failed)/nullDuration.Seconds())
	r.figure("driver_cpu_per_request_us", microseconds(driverCPU)/float64(total.Requests))
	r.figure("null_cpu_per_request_us", microseconds(server.ProcessState.UserTime()+server.ProcessState.SystemTime())/float64(total.Requests))
	return nil
}

func (l Limits) drive(ctx context.Context, announcement io.Reader) (*meter, time.Duration, error) {
	address, err := bufio.NewReader(announcement).ReadString('\n')
	if err != nil {
		return nil, 0, err
	}
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	s := &session{Bench: Bench{Cluster: client.Cluster{Gateways: []string{strings.TrimSpace(address)}, Token: "none"}}}
	if err := s.connect(ctx); err != nil {
		return nil, 0, err
	}
	files := newArchive(s, Appends{Files: 100_000, Skew: 1, Size: ledger.Mixed})
	requests, before := newMeter(s.observe), processCPU()
	requests.offer(ctx, l.Rate, nullDuration, func() (time.Time, error) { return files.append(ctx) })
	return requests, processCPU() - before, errors.Join(s.failed.examples...)
}

// SetAgainst adds a machine's limits to the report, and its own figures as
// multiples or shares of them.
func (r *Report) SetAgainst(limits *Report) {
	for _, name := range []string{"null_cpu_per_request_us", "fsync_4kib_p50_ms", "disk_write_mb_per_second"} {
		r.figure(name, limits.Figures[name])
	}
	if cpu, ok := r.Figures["server_cpu_per_append_us"]; ok {
		r.figure("server_cpu_per_append_null_requests", cpu/limits.Figures["null_cpu_per_request_us"])
	}
	for _, kind := range []string{"put", "write", "repacked"} {
		if rate, ok := r.Figures[kind+"_mb_per_second"]; ok {
			r.figure(kind+"_of_disk_limit_percent", 100*rate/limits.Figures["disk_three_copies_mb_per_second"])
		}
	}
}
