package launch

import (
	"errors"
	"fmt"
	"net"
	"time"

	"fernhill.example/quarry/internal/base/config"
)

const loopback = "127.0.0.1"

// Options describe a cluster on one machine.
type Options struct {
	// Program is the absolute path of the quarry executable.
	Program string
	Dir     string

	// The rest counts only when Dir is new.

	// Listen is the first gateway's address. All other ports lie just above it.
	Listen                            string
	Meta, Stores, Gateways, Repackers int
	Shards, Replicas                  int
	// HardDisks is how many of the stores, the last ones, have the class hdd.
	HardDisks int
	// Racks is how many racks each role is dealt over. Zero gives each node its own.
	Racks int
	// Zones is how many zones the racks are dealt over, or zero.
	Zones             int
	ExpiryGranularity time.Duration
	InsecureHTTP      bool // Off by default: config.Plan.InsecureHTTP says why, and when to turn it on.
	HTTPS             bool // So does config.Plan.HTTPS.
	config.PublicNames
}

// ListensAs reports whether a first gateway that was founded with these options would have a member's address.
func (o Options) ListensAs(m config.Member) bool {
	host, port, err := config.SplitAddress(o.Listen)
	public, _ := hostsFor(host)
	return err == nil && port == m.HTTPPort && public.Holds(m)
}

// hostsFor returns the gateways' host, and that of the other nodes.
func hostsFor(listen string) (public, private config.Host) {
	public, private = config.Host{Host: listen}, config.Host{Host: loopback}
	switch {
	case listen == "" || net.ParseIP(listen).IsUnspecified():
		public = config.Host{Host: loopback, Bind: "0.0.0.0"}
	case config.IsLoopback(listen):
		private = public
	}
	return public, private
}

// rackOf deals a role's nodes evenly over the zones, and within each over its racks. All count from zero.
func (o Options) rackOf(node int) int {
	zones := max(o.Zones, 1)
	zone := node % zones
	racksInZone := (o.Racks - zone + zones - 1) / zones
	return zone + zones*(node/zones%racksInZone)
}

func (o Options) plan() (config.Plan, error) {
	host, port, err := config.SplitAddress(o.Listen)
	if err != nil {
		return config.Plan{}, fmt.Errorf("listen address: %w", err)
	}
	if o.Repackers < 0 || o.Racks < 0 || o.Zones < 0 {
		return config.Plan{}, errors.New("the number of repackers, racks or zones cannot be negative")
	}
	if o.Racks > 0 && o.Racks < o.Zones {
		return config.Plan{}, fmt.Errorf("%d zones need as many racks, and there are %d", o.Zones, o.Racks)
	}
	if o.HardDisks < 0 || o.HardDisks > max(o.Stores, 0) {
		return config.Plan{}, fmt.Errorf("%d of %d stores cannot be on hard disks", o.HardDisks, o.Stores)
	}
	public, private := hostsFor(host)
	plan := config.Plan{
		Shards: o.Shards, Replicas: o.Replicas, ExpiryGranularity: o.ExpiryGranularity,
		Port: port, InsecureHTTP: o.InsecureHTTP, HTTPS: o.HTTPS, PublicNames: o.PublicNames,
	}
	add := func(host config.Host, role config.Role, count int) {
		for index := range count {
			host.Roles, host.Rack = []config.Role{role}, fmt.Sprintf("%s-%d", role, index+1)
			if o.Racks > 0 {
				host.Rack = fmt.Sprintf("rack-%d", o.rackOf(index)+1)
			}
			if o.Zones > 0 {
				host.Zone = fmt.Sprintf("zone-%d", index%o.Zones+1)
			}
			if role == config.Store && index >= count-o.HardDisks {
				host.Class = config.HDD
			}
			plan.Hosts = append(plan.Hosts, host)
		}
	}
	add(private, config.Meta, o.Meta)
	add(private, config.Store, o.Stores)
	add(public, config.Gateway, o.Gateways)
	add(private, config.Repacker, o.Repackers)
	return plan, nil
}
