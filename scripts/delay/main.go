//go:build linux

// Delay puts a delay with jitter between the nodes of a cluster of "quarry up", and counts what they send. It needs
// neither root nor netem, and works with any build, as it only relays their TCP connections. scripts/bench.sh runs it.
//
//	delay -move DIR                      while the cluster is stopped: its nodes will listen on 127.0.0.2
//	delay -trip 3ms -jitter 4ms DIR      relays from their former addresses, and prints the counts when it is ended
//
// Clients are not delayed. The nodes' kernels see no delay, so it says nothing about TCP's windows.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	var way path
	move := flag.Bool("move", false, "only move the nodes' listeners out of the relay's way")
	flag.DurationVar(&way.trip, "trip", 0, "the least round trip")
	flag.DurationVar(&way.jitter, "jitter", 0, "the mean of a random time that is added to it, distributed exponentially")
	flag.Parse()
	nodes, err := readNodes(flag.Arg(0))
	switch {
	case err != nil:
	case *move:
		err = moveListeners(nodes)
	default:
		err = relayUntilEnded(nodes, way)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "delay:", err)
		os.Exit(1)
	}
}

func relayUntilEnded(nodes []node, way path) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var counts traffic
	for _, to := range nodes {
		go func() { fail(relay{to: to, nodes: nodes, way: way, counts: &counts}.serve(ctx)) }()
	}
	seconds := counts.sample(ctx)
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return printTraffic(os.Stdout, seconds)
}
