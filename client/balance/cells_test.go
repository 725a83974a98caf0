package balance

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

const testShards = 64

// trueCell is that of a cluster whose shards take the cells in turn.
func trueCell(name string, cells int) int { return int(entry.ShardOfName(name, testShards)-1) % cells }

func cellsAnswer(cells int) io.Reader {
	shardCells := make([]int, testShards)
	for i := range shardCells {
		shardCells[i] = i % cells
	}
	text, _ := json.Marshal(map[string][]int{"shard_cells": shardCells})
	return strings.NewReader(string(text))
}

func routed(t *testing.T, gateways, cells int) *Balancer {
	b, urls := New(gateways, func(context.Context, int) bool { return false }), []string(nil)
	for i := range gateways {
		urls = append(urls, fmt.Sprintf("http://gateway-%02d", i))
	}
	b.RouteByCell(urls, nil)
	if err := b.readCells(cellsAnswer(cells)); err != nil {
		t.Fatal(err)
	}
	return b
}

// write makes 20,000 writes, 50 at a time for each gateway, and counts those of each gateway by cell.
func write(b *Balancer, cells int, name func(int) string, latency func(gateway int) time.Duration) [][]int {
	var chosen []*Gateway
	counts, inFlight := make([][]int, len(b.gateways)), 50*len(b.gateways)
	for i := range counts {
		counts[i] = make([]int, cells)
	}
	for i := range 20_000 {
		if i >= inFlight {
			chosen[i-inFlight].Done()
		}
		g := b.PickFor(name(i))
		g.Took(latency(g.Number))
		chosen = append(chosen, g)
		counts[g.Number][trueCell(name(i), cells)]++
	}
	return counts
}

func anyName(i int) string    { return fmt.Sprint("default/log-", i) }
func quick(int) time.Duration { return 10 * ms }

func sum(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

func TestEachGatewayGetsAnEvenShareFromFewCells(t *testing.T) {
	for _, of := range []struct{ gateways, cells, served int }{{2, 2, 1}, {3, 2, 2}, {4, 2, 1}, {2, 5, 3}, {5, 5, 1}, {7, 5, 2}, {20, 5, 1}} {
		for gateway, counts := range write(routed(t, of.gateways, of.cells), of.cells, anyName, quick) {
			share := float64(sum(counts)*of.gateways) / 20_000
			if slices.Sort(counts); share < 0.8 || share > 1.2 || sum(counts[:of.cells-of.served]) > sum(counts)/20 {
				t.Errorf("%+v: gateway %d got %v", of, gateway, counts)
			}
		}
	}
}

func TestWritesLeaveACellsGatewayThatIsDeadSlowOrBusy(t *testing.T) {
	b := routed(t, 3, 3)
	b.router.ordered[0].Failed(time.Hour)
	if got := write(b, 3, anyName, quick); sum(got[0]) > 0 {
		t.Errorf("with the first dead: %v", got)
	}
	slowFirst := func(gateway int) time.Duration { return []time.Duration{50 * ms, 10 * ms, 10 * ms}[gateway] }
	if got := write(routed(t, 3, 3), 3, anyName, slowFirst); sum(got[0]) > 300 {
		t.Errorf("with the first slow: %v", got)
	}
	oneName := func(int) string { return "default/log" }
	if got := write(routed(t, 3, 3), 3, oneName, quick); sum(got[trueCell(oneName(0), 3)]) > 9000 {
		t.Errorf("with one name: %v", got)
	}
}

func TestCellsAreLearnedInTheBackgroundAndKeptThroughFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, asked := New(2, nil), 0
		answers := []io.Reader{cellsAnswer(2), strings.NewReader("<html>"), strings.NewReader(`{"shard_cells": [-1, 9999999]}`), cellsAnswer(1)}
		b.RouteByCell([]string{"http://a", "http://b"}, func(_ context.Context, read func(io.Reader) error) error {
			asked++
			return read(answers[asked-1])
		})
		for i, known := range []bool{true, true, true, false} {
			write(b, 2, anyName, quick)
			if time.Sleep(askPause); asked != i+1 || (b.router.cells.Load() != nil) != known {
				t.Fatalf("after answer %d: asked %d times, and knows %v", i, asked, b.router.cells.Load())
			}
		}
	})
}

func TestALargeBatchIsSplitByCellInItsOrder(t *testing.T) {
	for size, want := range map[int]int{1: 1, 20: 1, 200: 3} {
		batch := make([]int, size)
		for i := range batch {
			batch[i] = i
		}
		var mu sync.Mutex
		parts, sent := 0, 0
		InEachCell(routed(t, 3, 3), batch, anyName, func(part []int, name string) {
			mu.Lock()
			defer mu.Unlock()
			parts, sent = parts+1, sent+len(part)
			if !slices.IsSorted(part) || (name == "") != (size == 20) ||
				name != "" && slices.ContainsFunc(part, func(i int) bool { return trueCell(anyName(i), 3) != trueCell(name, 3) }) {
				t.Errorf("%v go with %q", part, name)
			}
		})
		if parts != want || sent != size {
			t.Errorf("%d of %d writes went in %d parts", sent, size, parts)
		}
	}
}

func TestARepeatedWriteTriesEveryGatewayOnceAllHaveFailed(t *testing.T) {
	for count := 2; count <= 6; count++ {
		b, tried := New(count, nil), map[int]bool{}
		b.router.ordered = b.gateways
		b.router.cells.Store(b.divide([]int{0, 1}))
		for _, g := range b.gateways {
			g.Failed(time.Minute)
		}
		for range count {
			tried[b.PickFor("default/log").Number] = true
		}
		if len(tried) != count {
			t.Errorf("of %d gateways it tried %v", count, tried)
		}
	}
}
