package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/domain"
)

// What a plan means where it is silent.
const (
	DefaultPort              = 7400
	DefaultExpiryGranularity = time.Minute
	defaultShards            = 64
	defaultReplicas          = 3
)

// MinStores is the number of copies that each write needs.
const MinStores = 3

// MaxShards is as many as the ids of files and slabs can tell apart.
const MaxShards = 4095

// Plan is the cluster that an operator asks for.
type Plan struct {
	Shards int
	// Replicas is how many meta nodes hold each shard: three, or all if there are fewer.
	Replicas          int
	ExpiryGranularity time.Duration
	// Port is each host's lowest port, unless the host has its own.
	Port  int
	Hosts []Host
	PublicNames
	// InsecureHTTP keeps the public port plain, even off loopback.
	// It spares clients the cluster's CA and both sides the work of TLS; that gain was not measured. It is off
	// because tokens and files would cross the network unencrypted. Turn it on only on a network that you trust.
	// No journal entry weighs it: see docs/deploy.md, and journal/bugs/plain-http-comes-back.md for gateways that
	// are added later.
	InsecureHTTP bool
	// HTTPS encrypts the public port even on loopback. That gains no safety and costs clients the CA, so it is off.
	// Turn it on to try a client, or to time the gateway, as they will run across a network (journal/the-gateway-per-append.md).
	HTTPS bool
}

// Host is one machine of a plan.
type Host struct {
	// Host is the name or IP address by which the others reach it.
	Host string
	// Bind is the address to listen on: Host if that is an IP address, and
	// otherwise every interface.
	Bind string
	// Rack is the failure domain; by default each host is its own.
	Rack string
	// Zone is the failure domain above the rack. Either all hosts have one, or none.
	Zone string
	// Roles has one element for each node, so a host with four disks lists four stores.
	Roles []Role
	// Class is that of its stores. A machine with both kinds of disk is listed twice.
	Class Class
	Port  int
}

// Holds reports whether a member has the host's name and the address to listen on, and its rack if it names one.
func (h Host) Holds(m Member) bool {
	return m.Host == h.Host && m.Bind == h.bind() && (h.Rack == "" || m.Rack == h.Rack)
}

func (p Plan) count(role Role) int {
	count := 0
	for _, host := range p.Hosts {
		for _, hosted := range host.Roles {
			if hosted == role {
				count++
			}
		}
	}
	return count
}

// ProductionReplicas is five if the plan's meta nodes allow that, and otherwise zero, for the default.
// Five must fit two to a rack and two to a zone, unless there are too few of those for three replicas to outlive one either.
func (p Plan) ProductionReplicas() int {
	const five = 5
	var metas []domain.Path
	for _, host := range p.Hosts {
		path := domain.Path{host.Zone, cmp.Or(host.Rack, host.Host), host.Host}
		metas = append(metas, slices.Repeat([]domain.Path{path}, Plan{Hosts: []Host{host}}.count(Meta))...)
	}
	if domain.Seats(metas, domain.MinorityCaps(metas, five)) >= five {
		return five
	}
	return 0
}

// Validate says why a plan cannot make a working cluster.
func (p Plan) Validate() error {
	racks := map[string]string{}
	for _, host := range p.Hosts {
		if err := host.validate(); err != nil {
			return err
		}
		if other, seen := racks[strings.ToLower(host.Rack)]; seen && other != host.Rack {
			return fmt.Errorf("the racks %q and %q would count as two: spell them alike, or rename one", other, host.Rack)
		}
		racks[strings.ToLower(host.Rack)] = host.Rack
	}
	return cmp.Or(p.validateZones(), p.validateCounts())
}

func (p Plan) validateCounts() error {
	switch metas := p.count(Meta); {
	case metas == 0:
		return errors.New("a cluster needs a meta node")
	case p.count(Store) < MinStores:
		return fmt.Errorf("a cluster needs at least %d stores, one for each copy", MinStores)
	case p.count(Gateway) == 0:
		return errors.New("a cluster needs a gateway")
	case p.Replicas > metas:
		return fmt.Errorf("%d replicas need as many meta nodes, but there are %d", p.Replicas, metas)
	case p.Replicas < 0 || p.Shards < 0 || p.ExpiryGranularity < 0:
		return errors.New("shards, replicas and the expiry granularity must be positive")
	case p.Shards > MaxShards:
		return fmt.Errorf("a cluster has at most %d shards", MaxShards)
	case p.Port < 0 || p.Port > math.MaxUint16:
		return fmt.Errorf("%d is not a port", p.Port)
	}
	return nil
}

func (h Host) validate() error {
	if err := checkHost(h.Host); err != nil {
		return err
	}
	if err := checkHost(cmp.Or(h.Bind, h.Host)); err != nil {
		return fmt.Errorf("host %s: bind: %w", h.Host, err)
	}
	// Resolvers disagree on 010.0.0.1 and 10.0.1. An identity that has such a host may be in use, so only new ones are refused.
	for _, host := range []string{h.Host, h.Bind} {
		if host != "" && strings.Trim(host, "0123456789.") == "" && net.ParseIP(host) == nil {
			return fmt.Errorf("%q is no IP address: write four numbers up to 255, without leading zeros", host)
		}
	}
	if h.Port < 0 || h.Port > math.MaxUint16 {
		return fmt.Errorf("host %s: %d is not a port", h.Host, h.Port)
	}
	if h.Class != "" && !slices.Contains(h.Roles, Store) {
		return fmt.Errorf("host %s: only a store has a class", h.Host)
	}
	for _, role := range h.Roles {
		if role != Meta && role != Store && role != Gateway && role != Repacker {
			return fmt.Errorf("host %s: role %q is none of meta, store, gateway and repacker", h.Host, role)
		}
	}
	return nil
}

// bind returns the address to listen on; "" is every interface. A name is not
// bound, because on its own machine it often resolves to loopback.
func (h Host) bind() string {
	if net.ParseIP(h.Host) != nil || h.Host == "localhost" {
		return cmp.Or(h.Bind, h.Host)
	}
	return h.Bind
}

// IsLoopback reports whether only this machine can reach a host.
func IsLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
