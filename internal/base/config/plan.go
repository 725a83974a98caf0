package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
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
	Shards int `yaml:"shards"`
	// Replicas is how many meta nodes hold each shard: three, or all if there are fewer.
	Replicas          int           `yaml:"replicas"`
	ExpiryGranularity time.Duration `yaml:"expiry_granularity"`
	// Port is each host's lowest port, unless the host has its own.
	Port        int    `yaml:"port"`
	Hosts       []Host `yaml:"hosts"`
	PublicNames `yaml:",inline"`
	// InsecureHTTP keeps the public port plain, even off loopback.
	// It spares clients the cluster's CA and both sides the work of TLS; that gain was not measured. It is off
	// because tokens and files would cross the network unencrypted. Turn it on only on a network that you trust.
	// No journal entry weighs it: see docs/deploy.md, and journal/bugs/plain-http-comes-back.md for gateways that
	// are added later.
	InsecureHTTP bool `yaml:"-"`
}

// Host is one machine of a plan.
type Host struct {
	// Host is the name or IP address by which the others reach it.
	Host string `yaml:"host"`
	// Bind is the address to listen on: Host if that is an IP address, and
	// otherwise every interface.
	Bind string `yaml:"bind"`
	// Rack is the failure domain; by default each host is its own.
	Rack string `yaml:"rack"`
	// Roles has one element for each node, so a host with four disks lists four stores.
	Roles []Role `yaml:"roles"`
	Port  int    `yaml:"port"`
}

// ReadPlan reads a plan in YAML or JSON. A field that it does not know is an
// error, since a misspelt rack would silently weaken the cluster.
func ReadPlan(path string) (Plan, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Plan{}, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	var plan Plan
	if err := decoder.Decode(&plan); err != nil && !errors.Is(err, io.EOF) { // Validate says what an empty plan lacks.
		return Plan{}, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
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

// Validate says why a plan cannot make a working cluster.
func (p Plan) Validate() error {
	for _, host := range p.Hosts {
		if err := host.validate(); err != nil {
			return err
		}
	}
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
	if h.Host == "" || net.ParseIP(h.Host) == nil && strings.ContainsAny(h.Host, ":/ ") {
		return fmt.Errorf("host %q must be a name or an IP address, without a port", h.Host)
	}
	if h.Port < 0 || h.Port > math.MaxUint16 {
		return fmt.Errorf("host %s: %d is not a port", h.Host, h.Port)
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
