package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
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
	Rate       float64 // at which to try the driver out against it, or zero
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
	server := &http.Server{ // Timeouts would add to the cost, and only the parent connects.
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }),
	}
	go func() { _ = server.Serve(listener) }() // a failure shows as failed requests
	if _, err = fmt.Fprintf(out, "http://%s\n", listener.Addr()); err == nil {
		_, err = io.Copy(io.Discard, in)
	}
	return errors.Join(err, server.Close())
}

// measureNull saturates two threads, since a handler's cost is a limit only where
// no thread idles. Then, if there is a Rate, it shows what the driver costs and
// how well it keeps to that rate when no cluster holds it up.
func (l Limits) measureNull(ctx context.Context, r *Report) error {
	const threads, writers = 2, 256
	var requests *meter
	serverCPU, err := l.withNullServer(ctx, threads, func(s *session, request operation) {
		requests = newMeter(s.observe)
		requests.saturate(ctx, writers, nullDuration, request)
	})
	if err != nil {
		return err
	}
	defer r.figure("null_cpu_per_request_us", microseconds(serverCPU)/float64(requests.total().Requests))
	if l.Rate == 0 {
		return nil
	}
	_, err = l.withNullServer(ctx, DriverThreads, func(s *session, request operation) {
		s.prepareFor(l.Rate)
		requests, before := newMeter(s.observe), processCPU()
		requests.offer(ctx, l.Rate, nullDuration, request)
		driverCPU, total := processCPU()-before, requests.total()
		r.figure("driver_requests_per_second", float64(total.Requests)/time.Since(requests.start).Seconds())
		r.figure(latenessFigure, requests.lateness.percentile(99))
		r.figure("driver_null_p50_ms", total.P50)
		r.figure("driver_null_p99_ms", total.P99)
		r.figure("driver_cpu_per_request_us", microseconds(driverCPU)/float64(total.Requests))
	})
	return err
}

// withNullServer gives load the main benchmark's appends, aimed at a new null
// server, and returns the CPU that this server used.
func (l Limits) withNullServer(ctx context.Context, threads int, load func(*session, operation)) (time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := exec.CommandContext(ctx, l.NullServer[0], l.NullServer[1:]...) // It is this program.
	server.Env = append(server.Environ(), fmt.Sprint("GOMAXPROCS=", threads))
	lifeline, inErr := server.StdinPipe()
	announcement, outErr := server.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return 0, err
	}
	if err := server.Start(); err != nil {
		return 0, err
	}
	var address string
	_, err := fmt.Fscanln(announcement, &address)
	s := &session{Bench: Bench{Cluster: client.Cluster{Gateways: []string{address}, Token: "none"}}}
	if err = errors.Join(err, s.connect(ctx)); err == nil {
		files := newArchive(s, Appends{Files: 100_000, Skew: 1, Size: ledger.Mixed})
		load(s, func() (time.Time, error) { return files.append(ctx) })
	}
	if err := errors.Join(err, errors.Join(s.failed.examples...), lifeline.Close(), server.Wait()); err != nil {
		return 0, err
	}
	return server.ProcessState.UserTime() + server.ProcessState.SystemTime(), nil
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
