package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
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
	// Refused, if set, hears of each call or message that a handler refuses. It must not wait.
	Refused func(route rpc.Route, caller rpc.Caller, refusal *rpc.Refusal)
	// TargetsOnly fails the run at a call that gives a bare address, which a real network would not send.
	TargetsOnly bool

	world *World
	hosts map[string]*host
}

// host is an address, which outlives the processes that serve it.
type host struct {
	address string
	process *Process
	mux     rpc.Mux
	// identity is what the host's processes prove to their peers.
	identity rpc.Identity
	speaks   protocol.Range
	links    map[*host]*link
}

// link is one direction between two hosts.
type link struct {
	cut         bool
	lastArrival time.Duration
	// extraDelay comes on top of the network's.
	extraDelay time.Duration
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

// Certify gives the processes at an address their identity, as a certificate would.
func (n *Network) Certify(address string, identity rpc.Identity) { n.host(address).identity = identity }

// Install has the processes at an address speak other versions than this program's.
func (n *Network) Install(address string, speaks protocol.Range) { n.host(address).speaks = speaks }

// From returns the network as a process at an address sees it.
func (n *Network) From(p *Process, address string) rpc.Network {
	return &endpoint{network: n, process: p, host: n.host(address), connections: map[*host]context.Context{}}
}

// Cut drops all that one address sends to another. The way back stays open.
func (n *Network) Cut(from, to string) { n.host(from).linkTo(n.host(to)).cut = true }

// Delay makes the way from one address to another take so much longer.
func (n *Network) Delay(from, to string, extra time.Duration) {
	n.host(from).linkTo(n.host(to)).extraDelay = extra
}

// Reconnect undoes one Cut.
func (n *Network) Reconnect(from, to string) { n.host(from).linkTo(n.host(to)).cut = false }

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
		h = &host{address: address, speaks: protocol.Spoken(), links: map[*host]*link{}}
		n.hosts[address] = h
	}
	return h
}

// reach returns the host of a target, and reports whether the node that is meant listens
// there. A test that plays a node's peers may give a bare address, and reach whoever it is.
func (n *Network) reach(target string) (*host, bool) {
	meant, err := rpc.ParseTarget(target)
	if err == nil {
		h := n.host(meant.Address)
		return h, h.listening() && meant.Check(h.identity) == nil
	}
	if n.TargetsOnly && target != "" {
		n.world.Fail(err)
	}
	return n.host(target), n.host(target).listening()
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

// handler returns what a caller at one host reaches at another. Of a handler's errors,
// a refusal crosses the network as it is, and any other as its text.
func (n *Network) handler(from, to *host, route rpc.Route) rpc.Handler {
	handler, caller := to.mux[route.Name], rpc.Caller{Identity: from.identity, Speaks: from.speaks}
	return func(ctx context.Context, request []byte) (rpc.Message, error) {
		if handler == nil {
			return nil, &rpc.RemoteError{Message: "no handler for " + route.Name}
		}
		response, err := handler(rpc.WithCaller(ctx, caller), request)
		if refusal, ok := err.(*rpc.Refusal); ok { //nolint:errorlint // One that is wrapped is of a call that the handler made.
			if n.Refused != nil {
				n.Refused(route, caller, refusal)
			}
			return nil, refusal
		} else if err != nil {
			return nil, &rpc.RemoteError{Message: err.Error()}
		}
		return response, nil
	}
}

// carry calls arrive when a message has crossed a link, and reports whether
// it will. But for stragglers, messages keep their order.
func (n *Network) carry(l *link, arrive func()) bool {
	w := n.world
	if l.cut || w.Chance(n.Conditions.Loss) {
		return false
	}
	delay := l.extraDelay + w.Between(n.Conditions.ShortestDelay, n.Conditions.LongestDelay)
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
