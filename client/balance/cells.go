package balance

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A large cluster's metadata is divided into cells of a few nodes. A gateway that is sent the writes of one
// cell alone commits them in a few large batches, and not in a small one to each node of the cluster.

// CellsPath is where a gateway says which cell each shard is in.
const CellsPath = "/v1/cells"

const (
	// A Balancer asks for the cells once it has picked for writesBeforeAsking writes, which
	// spares a short program the request. It asks again at a write that comes askPause later.
	writesBeforeAsking = 64
	askPause           = 30 * time.Second
	askTimeout         = 5 * time.Second
	maxCellsBytes      = 1 << 20
	// A write leaves its cell's gateways if the best of them has spillFactor times as
	// many requests as the other gateways have on average, and spillSlack more for chance.
	spillFactor, spillSlack = 1.3, 4
	writesWorthARequest     = 16
)

// AskCells sends a GET for [CellsPath] to any gateway, and hands the body of a success to read.
type AskCells func(ctx context.Context, read func(io.Reader) error) error

// router is what a Balancer knows of the cells.
type router struct {
	ask AskCells
	// ordered has the gateways in an order on which all clients agree.
	ordered []*Gateway
	cells   atomic.Pointer[cellMap]
	writes  atomic.Int64
	askAt   atomic.Int64
}

// cellMap has two cells or more, and never changes.
type cellMap struct {
	ofShard []int
	// gateways has those of each cell, in the Balancer's order of preference.
	gateways [][]*Gateway
}

func (c *cellMap) of(name string) int {
	return c.ofShard[xxhash.Sum64String(name)%uint64(len(c.ofShard))]
}

// RouteByCell makes [Balancer.PickFor] follow the cluster's cells, which it learns in the background. It must come before
// any other call. Clients that are given the same URLs, in whatever order, choose the same gateways for a cell.
func (b *Balancer) RouteByCell(urls []string, ask AskCells) {
	if len(b.gateways) > 1 {
		b.router.ask = ask
		b.router.ordered = slices.SortedFunc(slices.Values(b.gateways), func(x, y *Gateway) int {
			return cmp.Compare(strings.TrimSuffix(urls[x.Number], "/"), strings.TrimSuffix(urls[y.Number], "/"))
		})
	}
}

// PickFor is [Balancer.Pick] for a write to "bucket/key", or to several names if that is empty. It prefers
// the gateways of the name's cell, unless those have failed, or are slower or busier than the others.
func (b *Balancer) PickFor(name string) *Gateway {
	b.askForCellsIfDue()
	turn := b.turn.Add(1) // One for both choices, or a round-robin would skip every other gateway.
	if cells := b.router.cells.Load(); cells != nil && name != "" {
		if best := b.chooseInCell(cells.gateways[cells.of(name)], turn); best != nil {
			best.inFlight.Add(1)
			return best
		}
	}
	return b.pick(turn)
}

// InEachCell splits a batch of writes by cell, keeps the order within each part, and sends the parts side by side.
// Each comes with the name for [Balancer.PickFor]. A batch that is too small to be worth more requests stays whole.
func InEachCell[Write any](b *Balancer, batch []Write, nameOf func(Write) string, send func(part []Write, name string)) {
	cells := b.router.cells.Load()
	if cells == nil {
		send(batch, "")
		return
	}
	parts := make([][]Write, len(cells.gateways))
	for _, write := range batch {
		cell := cells.of(nameOf(write))
		parts[cell] = append(parts[cell], write)
	}
	parts = slices.DeleteFunc(parts, func(part []Write) bool { return part == nil })
	if len(parts) > 1 && len(batch) < writesWorthARequest*len(parts) {
		send(batch, "")
		return
	}
	var sending sync.WaitGroup
	for _, part := range parts {
		sending.Go(func() { send(part, nameOf(part[0])) })
	}
	sending.Wait()
}

// chooseInCell returns nil if another gateway would do better.
func (b *Balancer) chooseInCell(own []*Gateway, turn uint64) *Gateway {
	best, blind := b.choose(own, turn)
	if health(best.health.Load()) != sound {
		return nil
	}
	var others, inFlight int64
	for _, g := range b.gateways {
		if health(g.health.Load()) == sound && !slices.Contains(own, g) {
			others, inFlight = others+1, inFlight+g.inFlight.Load()
		}
	}
	if !blind && others > 0 && best.cost(time.Duration(b.usual.Load())) > spillFactor*float64(inFlight)/float64(others)+spillSlack {
		return nil
	}
	return best
}

func (b *Balancer) askForCellsIfDue() {
	r := &b.router
	if r.ask == nil || r.writes.Load() < writesBeforeAsking && r.writes.Add(1) < writesBeforeAsking {
		return
	}
	now, due := time.Since(b.began), r.askAt.Load()
	if int64(now) < due || !r.askAt.CompareAndSwap(due, int64(now+askTimeout)) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		if r.ask(ctx, b.readCells) == nil { // Any gateway serves any name, so old cells or none will do meanwhile.
			r.askAt.Store(int64(now + askPause))
		}
	}()
}

func (b *Balancer) readCells(from io.Reader) error {
	var answer struct {
		ShardCells []int `json:"shard_cells"`
	}
	if err := json.NewDecoder(io.LimitReader(from, maxCellsBytes)).Decode(&answer); err != nil {
		return err
	}
	b.router.cells.Store(b.divide(answer.ShardCells))
	return nil
}

// divide lays the gateways end to end, and gives each cell a stretch of them in proportion to its shards.
func (b *Balancer) divide(shardCells []int) *cellMap {
	const least = 1.0 / 8 // of a stretch, or half a gateway: a smaller overlap is not worth the calls to another cell.
	numbers := slices.Compact(slices.Sorted(slices.Values(shardCells)))
	if len(numbers) < 2 {
		return nil
	}
	cells, shards := &cellMap{gateways: make([][]*Gateway, len(numbers))}, make([]int, len(numbers))
	for _, number := range shardCells {
		cell, _ := slices.BinarySearch(numbers, number)
		cells.ofShard = append(cells.ofShard, cell)
		shards[cell]++
	}
	from := 0.0
	for cell := range numbers {
		length := float64(shards[cell]*len(b.gateways)) / float64(len(shardCells))
		cells.gateways[cell] = slices.DeleteFunc(slices.Clone(b.gateways), func(g *Gateway) bool {
			place := float64(slices.Index(b.router.ordered, g))
			return min(place+1, from+length)-max(place, from) < min(length*least, 0.5)
		})
		from += length
	}
	return cells
}
