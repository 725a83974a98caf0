//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"
)

type link struct{ from, to node }

// counter counts one direction of a connection. The relay reads at once, so a read is nearly always one of the sender's writes.
type counter struct{ writes, bytes atomic.Int64 }

func (c *counter) note(size int) {
	c.writes.Add(1)
	c.bytes.Add(int64(size))
}

type amount struct{ writes, bytes int64 }

func (a amount) plus(b amount) amount { return amount{a.writes + b.writes, a.bytes + b.bytes} }

// second is what was sent in one.
type second map[link]amount

type traffic struct {
	mu       sync.Mutex
	counters map[*counter]link
}

func (t *traffic) add(l link, c *counter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counters == nil {
		t.counters = map[*counter]link{}
	}
	t.counters[c] = l
}

// sample returns the seconds until the context ends.
func (t *traffic) sample(ctx context.Context) (seconds []second) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return seconds
		case <-ticks:
		}
		sent := second{}
		t.mu.Lock()
		for c, l := range t.counters {
			sent[l] = sent[l].plus(amount{c.writes.Swap(0), c.bytes.Swap(0)})
		}
		t.mu.Unlock()
		seconds = append(seconds, sent)
	}
}

// staged is what the gateways sent to the stores, which tells the seconds of a load from those around it.
func (s second) staged() (bytes int64) {
	for l, sent := range s {
		if l.from.Role == "gateway" && l.to.Role == "store" {
			bytes += sent.bytes
		}
	}
	return bytes
}

// byRoles adds up the links between two roles. The meta node that sent the most counts as the leader.
func (s second) byRoles() map[string]amount {
	var leader node
	sentBy := map[node]int64{}
	for l, sent := range s {
		if l.from.Role == "meta" {
			if sentBy[l.from] += sent.bytes; sentBy[l.from] > sentBy[leader] {
				leader = l.from
			}
		}
	}
	role := func(n node) string {
		if n == leader {
			return "leader"
		}
		return n.Role
	}
	sums := map[string]amount{}
	for l, sent := range s {
		for _, name := range []string{role(l.from) + " to " + role(l.to), role(l.from) + " to all", "all"} {
			sums[name] = sums[name].plus(sent)
		}
	}
	return sums
}

// printTraffic gives the means over the seconds of the load.
func printTraffic(out io.Writer, seconds []second) error {
	if len(seconds) == 0 {
		return nil
	}
	slices.SortFunc(seconds, func(a, b second) int { return cmp.Compare(a.staged(), b.staged()) })
	full := seconds[len(seconds)*9/10].staged()
	seconds = slices.DeleteFunc(seconds, func(s second) bool { return s.staged() < full*3/4 })
	sums := map[string]amount{}
	for _, s := range seconds {
		for name, sent := range s.byRoles() {
			sums[name] = sums[name].plus(sent)
		}
	}
	count := int64(len(seconds))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "between nodes, in %d s of load\twrites/s\tkB/s\n", count)
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if sent := sums[name]; sent.writes >= 20*count {
			fmt.Fprintf(table, "%s\t%d\t%d\n", name, sent.writes/count, sent.bytes/count/1000)
		}
	}
	return table.Flush()
}
