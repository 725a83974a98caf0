package flow_test

import (
	"net"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/flow"
)

// guests admits connections by name, and notes the order in which they are closed.
type guests struct {
	connLimit *flow.ConnLimit
	closed    []string
}

type closer func()

func (c closer) Close() error { c(); return nil }

func (g *guests) enter(key flow.Key, name string) *flow.ConnSlot {
	return g.connLimit.Enter(key, 1, closer(func() { g.closed = append(g.closed, name) }))
}

func (g *guests) want(t *testing.T, closed ...string) {
	t.Helper()
	if !slices.Equal(g.closed, closed) {
		t.Fatalf("closed %v, want %v", g.closed, closed)
	}
	g.closed = nil
}

func TestAFullConnLimitClosesTheLongestIdleOfTheHeaviestKey(t *testing.T) {
	g := &guests{connLimit: flow.NewConnLimit(5)}
	g.enter("modest", "oldest")
	used, busy := g.enter("hog", "used"), g.enter("hog", "busy")
	idle := g.enter("hog", "idle")
	g.enter("hog", "young")
	busy.Pin("hog")
	used.Pin("hog")
	used.Unpin()
	g.want(t)

	g.enter("newcomer", "new")
	g.want(t, "idle")
	if idle.Pin("hog") {
		t.Error("a closed connection was pinned")
	}
	idle.Leave()
	g.enter("hog", "another")
	g.want(t, "young")
	busy.Leave()
	g.enter("hog", "last")
	g.want(t)
}

func TestAConnectionThatGrowsPaysForItself(t *testing.T) {
	g := &guests{connLimit: flow.NewConnLimit(10)}
	for range 3 {
		g.enter("address", "known").Pin("key")
	}
	returning := g.enter("address", "returning")
	returning.Pin("key")
	returning.Unpin()
	g.enter("address", "small")
	g.enter("address", "growing").Resize(7)
	g.want(t, "growing")
}

func TestPeersAreKeyedByAddressOrNetwork(t *testing.T) {
	key := func(ip string, port int) flow.Key {
		return flow.AddressKey((&net.TCPAddr{IP: net.ParseIP(ip), Port: port}).String())
	}
	if key("10.0.0.1", 1) != key("10.0.0.1", 2) || key("10.0.0.1", 1) == key("10.0.0.2", 1) {
		t.Error("an IPv4 peer is not known by its address")
	}
	if key("2001:db8::1", 1) != key("2001:db8::2", 1) || key("2001:db8::1", 1) == key("2001:db8:1::1", 1) {
		t.Error("an IPv6 peer is not known by its network")
	}
}

func BenchmarkPinAndUnpin(b *testing.B) {
	slot := (&guests{connLimit: flow.NewConnLimit(1)}).enter("key", "only")
	b.ReportAllocs()
	for b.Loop() {
		slot.Pin("key")
		slot.Unpin()
	}
}
