package cli

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

// refuseOtherShape keeps "quarry up" from bringing back a cluster that is not the one its flags describe. Whoever gives
// another --listen, say, may mean to take the cluster off a network.
func refuseOtherShape(shape *pflag.FlagSet, asked launch.Options) error {
	authority, err := config.LoadAuthority(asked.Dir)
	if err != nil {
		return nil //nolint:nilerr // The folder is new, or launch.Up says what is wrong with it.
	}
	// A service's command line stays as it was when nodes are added or replaced. So a flag may describe the founding, or the present.
	founders := slices.DeleteFunc(slices.Clone(authority.Members), func(m config.Member) bool { return m.Serial != 0 })
	then, now := shapeOf(authority, founders, asked), shapeOf(authority, authority.Present(), asked)
	var others []string
	shape.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && !then[flag.Name].fits && !now[flag.Name].fits {
			others = append(others, fmt.Sprintf("--%s is %v there", flag.Name, now[flag.Name].value))
		}
	})
	if len(others) > 0 {
		return usagef(`%s holds a cluster, which flags cannot change: %s. Leave those flags out, change its nodes with "quarry node", or give a new --dir`,
			asked.Dir, strings.Join(others, ", "))
	}
	return nil
}

// trait is what a cluster has in place of a flag, and whether that is what was asked for.
type trait struct {
	value any
	fits  bool
}

func traitOf[T comparable](value, asked T) trait { return trait{value, value == asked} }

// shapeOf has a trait for each flag of a cluster's shape.
func shapeOf(authority *config.Authority, members []config.Member, asked launch.Options) map[string]trait {
	counts, racks, zones := map[config.Role]int{}, map[string]bool{}, map[string]bool{}
	hardDisks, mostOfARole, encrypted, listen := 0, 0, false, trait{value: "no address"}
	for _, m := range members {
		counts[m.Role]++
		mostOfARole, encrypted = max(mostOfARole, counts[m.Role]), encrypted || m.PublicTLS
		if m.Class == config.HDD {
			hardDisks++
		}
		if strings.HasPrefix(m.Rack, "rack-") {
			racks[m.Rack] = true
		}
		if m.Zone != "" {
			zones[m.Zone] = true
		}
		if m.Role == config.Gateway && counts[m.Role] == 1 {
			listen = trait{net.JoinHostPort(m.Bind, strconv.Itoa(m.HTTPPort)), asked.ListensAs(m)}
		}
	}
	exposed := slices.ContainsFunc(members, func(m config.Member) bool { return m.Role == config.Gateway && !config.IsLoopback(m.Bind) })
	return map[string]trait{
		"listen":             listen,
		"meta":               traitOf(counts[config.Meta], asked.Meta),
		"store":              traitOf(counts[config.Store], asked.Stores),
		"hard-disks":         traitOf(hardDisks, asked.HardDisks),
		"gateways":           traitOf(counts[config.Gateway], asked.Gateways),
		"repackers":          traitOf(counts[config.Repacker], asked.Repackers),
		"shards":             traitOf(authority.Cluster.Shards, asked.Shards),
		"replicas":           {authority.Cluster.Replicas, asked.Replicas == 0 || asked.Replicas == authority.Cluster.Replicas},
		"racks":              traitOf(len(racks), min(asked.Racks, mostOfARole)),
		"zones":              traitOf(len(zones), min(asked.Zones, mostOfARole)),
		"expiry-granularity": traitOf(authority.Cluster.ExpiryGranularity, asked.ExpiryGranularity),
		"s3-domain":          {strconv.Quote(authority.S3Domain), strings.EqualFold(authority.S3Domain, asked.S3Domain)},
		"alias":              {authority.Aliases, authority.SameNames(config.PublicNames{S3Domain: authority.S3Domain, Aliases: asked.Aliases})},
		"insecure-http":      {!encrypted, !exposed || encrypted != asked.InsecureHTTP},
		"https":              {encrypted, encrypted == asked.HTTPS || exposed && encrypted},
	}
}
