package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/rpc"
)

// Conditions say how badly a network behaves. Chances are for each message.
type Conditions struct {
	// ShortestDelay and LongestDelay bound the usual time of one way.
	ShortestDelay, LongestDelay time.Duration
	// Loss drops requests, responses and sent messages.
	Loss float64
	// LostAnswers drops responses only: the peer has acted, and nobody knows.
	LostAnswers float64
	// Duplicates delivers a sent message again, later. A call is never
	// repeated, as on a real connection, but its caller's retry can overtake it.
	Duplicates float64
	// Stragglers holds a message back for up to StragglerDelay.
	Stragglers     float64
	StragglerDelay time.Duration
}

// Calm is a healthy network in one data centre.
func Calm() Conditions {
	return Conditions{ShortestDelay: 50 * time.Microsecond, LongestDelay: 500 * time.Microsecond}
}

// Network connects processes by address.
type Network struct {
	// Conditions may be changed at any time.
	Conditions Conditions
	// Called, if set, hears of each call as it leaves. It must not wait.
	Called func(from, to string, route rpc.Route)

	world *World
	hosts map[string]*host
}

// host is an address, which outlives the processes that serve it.
type host struct {
	address string
	process *Process
	mux     rpc.Mux
	links   map[*host]*link
}

// link is one direction between two hosts.
type link struct {
	cut         bool
	lastArrival time.Duration
}

// NewNetwork returns a calm network.
func (w *World) NewNetwork() *Network {
	return &Network{Conditions: Calm(), world: w, hosts: map[string]*host{}}
}

// Serve has a process answer at an address for as long as it lives.
func (n *Network) Serve(p *Process, address string, mux rpc.Mux) {
	h := n.host(address)
	h.process, h.mux = p, mux
}

// From returns the network as a process at an address sees it.
func (n *Network) From(p *Process, address string) rpc.Network {
	return &endpoint{network: n, process: p, host: n.host(address)}
}

// Cut drops all that one address sends to another. The way back stays open.
func (n *Network) Cut(from, to string) { n.host(from).linkTo(n.host(to)).cut = true }

// Mend undoes one Cut.
func (n *Network) Mend(from, to string) { n.host(from).linkTo(n.host(to)).cut = false }

// Heal undoes every Cut.
func (n *Network) Heal() {
	for _, h := range n.hosts {
		for _, l := range h.links {
			l.cut = false
		}
	}
}

func (n *Network) host(address string) *host {
	h := n.hosts[address]
	if h == nil {
		h = &host{address: address, links: map[*host]*link{}}
		n.hosts[address] = h
	}
	return h
}

func (h *host) linkTo(other *host) *link {
	l := h.links[other]
	if l == nil {
		l = &link{}
		h.links[other] = l
	}
	return l
}

func (h *host) listening() bool { return h.process != nil && !h.process.dead }

func (h *host) handler(route rpc.Route) rpc.Handler {
	if handler := h.mux[route.Name]; handler != nil {
		return handler
	}
	return func(context.Context, []byte) (rpc.Message, error) {
		return nil, fmt.Errorf("no handler for %s", route.Name)
	}
}

// carry calls arrive when a message has crossed a link, and reports whether
// it will. But for stragglers, messages keep their order.
func (n *Network) carry(l *link, arrive func()) bool {
	w := n.world
	if l.cut || w.Chance(n.Conditions.Loss) {
		return false
	}
	delay := w.Between(n.Conditions.ShortestDelay, n.Conditions.LongestDelay)
	if w.Chance(n.Conditions.Stragglers) {
		delay += w.Between(0, n.Conditions.StragglerDelay)
	} else {
		l.lastArrival = max(l.lastArrival, w.now+delay)
		delay = l.lastArrival - w.now
	}
	w.After(delay, arrive)
	return true
}

func (n *Network) marshal(message rpc.Message) ([]byte, error) {
	buffer := rpc.Marshal(message)
	if len(buffer) > rpc.MaxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is too large", len(buffer))
	}
	n.world.Note(xxhash.Sum64(buffer))
	return buffer, nil
}
