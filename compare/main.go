// Command compare gives Quarry, NATS JetStream and Ceph the same small durable appends, checks
// what they stored, and prints a table. run.sh builds and starts it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"fernhill.example/quarry/compare/ceph"
	"fernhill.example/quarry/compare/jetstream"
	"fernhill.example/quarry/compare/load"
	"fernhill.example/quarry/compare/quarry"
	"fernhill.example/quarry/compare/servers"
)

type system struct {
	name  string
	title string
	start func(context.Context, *servers.Group) (load.Client, error)
}

var systems = []system{
	{"quarry", "Quarry", quarry.Start},
	{"jetstream", "JetStream", jetstream.Start},
	{"ceph", "Ceph", ceph.Start},
}

// longestMeasure keeps what is written within Ceph's disks.
const longestMeasure = 10 * time.Second

// -server-cores keeps the servers and the driver from taking each other's CPU; that gain was not measured. It is
// off because it depends on the machine; run.sh sets it from eight cores on. No journal entry treats it: see
// README.md in this folder.
var (
	measured    = flag.Duration("measure", 3*time.Second, "how long each load is measured, after its warm-up")
	serverCores = flag.String("server-cores", "", "the cores of the servers, such as 0-21 (default: the driver's)")
)

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	debug.SetGCPercent(400) // The driver's own collections would count as a system's latency.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, names []string) (err error) {
	if *measured < time.Second || *measured > longestMeasure {
		return fmt.Errorf("-measure must be between 1s and %v", longestMeasure)
	}
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	// Nothing is deleted before the end, because a deletion would slow the next system's fsyncs.
	dir, err := os.MkdirTemp("", "compare")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	var columns []column
	for _, s := range chosen {
		figures, err := s.run(ctx, filepath.Join(dir, s.name))
		if err != nil {
			return fmt.Errorf("%s: %w", s.title, err)
		}
		columns = append(columns, column{s.title, figures})
	}
	fmt.Print(table(columns))
	return nil
}

func choose(names []string) (chosen []system, err error) {
	if len(names) == 0 {
		return systems, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(systems, func(s system) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("%q is not one of quarry, jetstream and ceph", name)
		}
		chosen = append(chosen, systems[i])
	}
	return chosen, nil
}

// run starts a fresh cluster in dir, measures it and stops it.
func (s system) run(ctx context.Context, dir string) (figures, error) {
	log.Printf("starting %s", s.title)
	group, err := servers.NewGroup(dir, *serverCores)
	if err != nil {
		return figures{}, err
	}
	defer group.Stop()
	client, err := s.start(ctx, group)
	if err != nil {
		return figures{}, fmt.Errorf("%w\n%s", err, group.LastWords())
	}
	defer client.Close()
	return measure(ctx, load.NewDriver(client, group, *measured))
}
