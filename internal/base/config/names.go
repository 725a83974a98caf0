package config

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
)

// PublicNames are the host names, besides their own, under which clients reach the gateways.
type PublicNames struct {
	// S3Domain serves S3 with the bucket in the host name, as BUCKET.S3Domain.
	// That lets in S3 clients which cannot put the bucket in the path; there is no gain to measure. A plan has
	// none by default ("quarry up" has localhost), because it needs a wildcard in your DNS and a guess could write
	// to another bucket. Set it for such clients. See journal/requests-with-two-meanings.md.
	S3Domain string `json:"s3_domain,omitempty" yaml:"s3_domain"`
	// Aliases are the names or addresses of load balancers, and other names in DNS.
	// They go into the gateways' certificates, and S3 serves them; there is no gain to measure. There are none by
	// default, as only the operator knows them. List each name under which clients come, or S3 refuses it if it
	// has a dot. See journal/requests-with-two-meanings.md.
	Aliases []string `json:"aliases,omitempty" yaml:"aliases"`
}

var dnsName = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// checkNames validates the names for a cluster with these members.
func (n PublicNames) checkNames(members []Member) error {
	if n.S3Domain != "" && (!dnsName.MatchString(n.S3Domain) || net.ParseIP(n.S3Domain) != nil) {
		return fmt.Errorf("the S3 domain %q must be a host name in lower case, without a port or a wildcard", n.S3Domain)
	}
	names := slices.Clone(n.Aliases)
	for _, alias := range names {
		if !dnsName.MatchString(alias) && net.ParseIP(alias) == nil {
			return fmt.Errorf("the alias %q must be an IP address or a host name in lower case, without a port or a wildcard", alias)
		}
	}
	for _, member := range members {
		if member.Role == Gateway && !member.Removed {
			names = append(names, strings.ToLower(member.Host))
		}
	}
	for _, name := range names {
		if bucket, under := strings.CutSuffix(name, "."+n.S3Domain); under && n.S3Domain != "" {
			return fmt.Errorf("%s would mean both a gateway and the bucket %q: choose an S3 domain that has no gateway under it", name, bucket)
		}
	}
	return nil
}

// SameNames reports whether two sets of names differ at most in their order.
func (n PublicNames) SameNames(other PublicNames) bool {
	return n.S3Domain == other.S3Domain && slices.Equal(slices.Sorted(slices.Values(n.Aliases)), slices.Sorted(slices.Values(other.Aliases)))
}

// certified returns the names that a gateway on a host has in its certificate.
func (n PublicNames) certified(host string) []string {
	names := append([]string{host}, n.Aliases...)
	if n.S3Domain != "" {
		names = append(names, n.S3Domain, "*."+n.S3Domain)
	}
	return names
}

// HostNames returns the node's own host name and its aliases, in lower case.
func (n Node) HostNames() []string {
	host, _, _ := net.SplitHostPort(n.Address) // The authority has joined them.
	names := append([]string{host}, n.Aliases...)
	for i, name := range names {
		names[i] = strings.TrimSuffix(strings.ToLower(name), ".")
	}
	return names
}
