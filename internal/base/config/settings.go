package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strings"

	"fernhill.example/quarry/internal/base/input"
)

// This file checks each setting in one way, whether it comes from a plan, a flag, or a file that was edited by hand.

func checkHost(host string) error {
	if _, err := netip.ParseAddr(host); err != nil && (host == "" || strings.ContainsAny(host, ":/ ")) {
		return fmt.Errorf("host %q must be a name or an IP address, without a port", host)
	}
	return nil
}

// SplitAddress reads HOST:PORT. An empty host means every interface.
func SplitAddress(address string) (host string, port int, err error) {
	host, digits, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, fmt.Errorf("%q is not an address like 10.0.0.1:7400", address)
	}
	number, err := input.Count(digits)
	if err != nil || number == 0 || number > math.MaxUint16 {
		return "", 0, fmt.Errorf("%q needs a fixed port, from 1 to %d", address, math.MaxUint16)
	}
	if host != "" {
		err = checkHost(host)
	}
	return host, int(number), err
}

// validate checks the plan that the cluster must have been founded with.
func (c Cluster) validate() error {
	if c.ID == "" || c.Shards == 0 || c.Replicas == 0 || c.ExpiryGranularity == 0 {
		return errors.New("the cluster's id, shards, replicas and expiry_granularity_ns cannot be missing or zero")
	}
	plan := Plan{Shards: c.Shards, Replicas: c.Replicas, ExpiryGranularity: c.ExpiryGranularity}
	for _, founder := range c.Founders {
		host, _, err := SplitAddress(founder.Address)
		if err != nil {
			return fmt.Errorf("founder %s: %w", founder.Name, err)
		}
		plan.Hosts = append(plan.Hosts, Host{Host: host, Roles: []Role{founder.Role}})
	}
	return plan.validateCounts()
}

// fixedSettings are those on which all nodes must agree. Certificates state them, so the spelling cannot change.
func (c Cluster) fixedSettings() string {
	return fmt.Sprintf("shards=%d replicas=%d granularity=%d", c.Shards, c.Replicas, c.ExpiryGranularity)
}

func (n *Node) validate() error {
	addresses := [][2]string{{"address", n.Address}, {"listen", n.Listen}, {"http_listen", n.HTTPListen}}
	if n.S3Listen != "" {
		addresses = append(addresses, [2]string{"s3_listen", n.S3Listen})
	}
	for _, field := range addresses {
		if _, _, err := SplitAddress(field[1]); err != nil {
			return fmt.Errorf("%s: %w", field[0], err)
		}
	}
	if n.Rack == "" {
		return errors.New("rack is empty: name the node's failure domain")
	}
	if n.Role != Store && n.Class != "" {
		return fmt.Errorf("class means nothing to a %s node: set it for the stores", n.Role)
	}
	if n.Role != Gateway && (n.S3Listen != "" || n.PublicTLS || n.S3Domain != "" || len(n.Aliases) > 0) {
		return fmt.Errorf("s3_listen, public_tls, s3_domain and aliases mean nothing to a %s node: set them for the gateways", n.Role)
	}
	host, _ := splitPort(n.Address)
	gateways := []Member{{Role: n.Role, Host: host}}
	return cmp.Or(checkHost(host), n.checkNames(gateways), n.Cluster.validate())
}

func (a *Authority) validate() error {
	if len(a.Members) < len(a.Cluster.Founders) {
		return errors.New("members lacks some of the founders; a member that was removed must stay listed")
	}
	return cmp.Or(a.checkNames(nil), a.Cluster.validate())
}
