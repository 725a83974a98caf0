package config_test

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

func TestGatewaysAreCertifiedForTheirPublicNames(t *testing.T) {
	dir := found(t, "s3_domain: s3.example.com\naliases: [balancer.example.com, 10.9.9.9]"+threeHosts)
	authority := must(config.LoadAuthority(dir))
	added := must(authority.Admit(config.NodeSpec{Role: config.Gateway, Host: "Late.example"}))
	must(authority.Save(dir))
	for _, node := range []string{"gateway-1", added.Name, "store-1"} {
		certificate := identity(dir, node).PublicTLSConfig().Certificates[0].Leaf
		for _, name := range []string{"s3.example.com", "logs.s3.example.com", "balancer.example.com", "10.9.9.9"} {
			if err := certificate.VerifyHostname(name); (err == nil) != (node != "store-1") {
				t.Errorf("%s as %s: %v", node, name, err)
			}
		}
	}
	late := identity(dir, added.Name)
	if late.S3Domain != "s3.example.com" || !slices.Equal(late.HostNames(), []string{"late.example", "balancer.example.com", "10.9.9.9"}) {
		t.Errorf("a late gateway has the domain %q and the names %q", late.S3Domain, late.HostNames())
	}
	if _, err := authority.Admit(config.NodeSpec{Role: config.Gateway, Host: "logs.s3.example.com"}); err == nil {
		t.Error("a gateway got the name of a bucket")
	}
}

func TestBadPublicNamesAreRefused(t *testing.T) {
	for _, names := range []string{
		`s3_domain: "*.example.com"`, "s3_domain: example.com:7401", "s3_domain: 10.0.0.1", "aliases: [https://example.com]",
		"s3_domain: example", "s3_domain: example.com\naliases: [logs.example.com]",
	} {
		if _, err := config.NewAuthority(must(readPlan(t, names+threeHosts))); err == nil {
			t.Errorf("%s: accepted", names)
		}
	}
}
