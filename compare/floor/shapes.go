package main

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

type role string

const (
	metas    role = "metas"
	stores   role = "stores"
	gateways role = "gateways"
	leader   role = "leader"
)

// Task is what one machine does with a record: it may sync it, and then passes it on in rounds, one after the other.
type Task struct {
	Sync   bool
	Rounds [][]Quorum
}

// Quorum gives a task to some machines of a role, and waits for the first few. The quorums of a round start together.
type Quorum struct {
	Of         role
	Ask, Await int
	Task       Task
}

func synced(of role, await, ask int) Quorum { return Quorum{of, ask, await, Task{Sync: true}} }

func through(one role, rounds ...[]Quorum) Quorum { return Quorum{one, 1, 1, Task{Rounds: rounds}} }

func round(quorums ...Quorum) []Quorum { return quorums }

type shape struct {
	name  string
	first Quorum
}

func shapesFor(hosts map[role][]string) []shape {
	replicas, panel := len(hosts[metas]), min(len(hosts[stores]), 9)
	commit := func(witnessesAsked int) Quorum {
		return through(leader, round(synced(metas, replicas/2+1, replicas), synced(stores, panel/2+1, witnessesAsked)))
	}
	return []shape{
		{"a round trip", through(gateways)},
		{"a round trip and a sync", synced(stores, 1, 1)},
		{"two rounds, asking no spare store", through(gateways, round(synced(stores, 3, 3)), round(commit(panel/2+1)))},
		{"two rounds, with first quorums", through(gateways, round(synced(stores, 3, 4)), round(commit(panel)))},
		{"one round, with first quorums", through(gateways, round(synced(stores, 3, 4), commit(panel)))},
	}
}

// measure starts the shapes in turn at a fixed pace, whether or not the earlier ones have ended.
func measure(out io.Writer, client *Machine, duration time.Duration) error {
	const pace = 4 * time.Millisecond
	shapes := shapesFor(client.hosts)
	var (
		mu       sync.Mutex
		waits    = make([][]time.Duration, len(shapes))
		failure  error
		underWay sync.WaitGroup
	)
	ticker := time.NewTicker(pace)
	defer ticker.Stop()
	for turn := range max(int(duration/pace), len(shapes)) {
		<-ticker.C
		underWay.Go(func() {
			i, began := turn%len(shapes), time.Now()
			err := client.carryOut(Request{Task{Rounds: [][]Quorum{{shapes[i].first}}}, make([]byte, recordBytes)})
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			if waits[i] = append(waits[i], took); err != nil {
				failure = fmt.Errorf("%s: %w", shapes[i].name, err)
			}
		})
	}
	if underWay.Wait(); failure != nil {
		return failure
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "shape\tp50, ms\tp90\tp99\twrites")
	for i, sorted := range waits {
		slices.Sort(sorted)
		at := func(percent int) float64 { return sorted[len(sorted)*percent/100].Seconds() * 1000 }
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%d\n", shapes[i].name, at(50), at(90), at(99), len(sorted))
	}
	return table.Flush()
}
