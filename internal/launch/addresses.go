package launch

import (
	"cmp"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// An operator edits the addresses in cluster.json and clients.json, for a certificate of their own or a load balancer.
// The authority knows nothing of that, so a file that is written anew takes such addresses from its last version.

// generatedURLs are those that an unedited description of the authority's cluster may have, now or earlier.
func generatedURLs(authority *config.Authority) (urls []string) {
	for _, member := range gatewaysOf(authority) {
		urls = append(urls, member.URL(), member.S3URL())
	}
	return urls
}

// gatewaysOf includes the removed ones. A rotation may have no authority.
func gatewaysOf(authority *config.Authority) []config.Member {
	if authority == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(authority.Members), func(m config.Member) bool { return m.Role != config.Gateway })
}

// isEdited reports whether a description has a gateway's URL that is not among the generated ones.
func isEdited(cluster client.Cluster, generated []string) bool {
	return slices.ContainsFunc(cluster.Gateways, func(url string) bool { return !slices.Contains(generated, url) })
}

func hasEditedEndpoint(cluster client.Cluster, generated []string) bool {
	return cluster.S3.Endpoint != "" && !slices.Contains(generated, cluster.S3.Endpoint)
}

// addressChange is how a cluster's gateways have changed since its descriptions were written.
type addressChange struct {
	// generated are the URLs that are nobody's edit, and came those of the new gateways.
	generated, came []string
	// gone are the hosts and ports of the removed gateways.
	gone []string
}

// changeBetween compares the last cluster.json with the next.
func changeBetween(authority *config.Authority, last, next client.Cluster) addressChange {
	change := addressChange{generated: generatedURLs(authority)}
	var present []string
	for _, member := range gatewaysOf(authority) {
		ports := []string{hostAndPort(member.URL()), hostAndPort(member.S3URL())}
		if member.Removed || slices.Contains(next.RemovedGateways, member.Name) {
			change.gone = append(change.gone, ports...)
			continue
		}
		present = append(present, ports...)
		if hasNode(next, member.Name) && !hasNode(last, member.Name) {
			change.came = append(change.came, member.URL())
		}
	}
	change.gone = slices.DeleteFunc(change.gone, func(port string) bool { return slices.Contains(present, port) })
	return change
}

// keepEdits returns next with the addresses that the operator gave last.
func (c addressChange) keepEdits(last, next client.Cluster) client.Cluster {
	isGone := func(url string) bool { return slices.Contains(c.gone, hostAndPort(url)) }
	switch endpoint := last.S3.Endpoint; {
	case !hasEditedEndpoint(last, c.generated):
	case !isGone(endpoint):
		next.S3.Endpoint = endpoint
	case isSecure(endpoint):
		next.S3.Endpoint = secured(next.S3.Endpoint)
	}
	if !isEdited(last, c.generated) {
		return next
	}

	kept, came := slices.DeleteFunc(slices.Clone(last.Gateways), isGone), c.came
	if len(kept) == 0 {
		came = next.Gateways
	}
	ca := last.CA
	if !slices.ContainsFunc(last.Gateways, isSecure) {
		ca = cmp.Or(ca, next.CA) // No URL rests on the system's trust.
	}
	for _, url := range came {
		if !slices.ContainsFunc(last.Gateways, isPlain) {
			url = secured(url) // It serves once it has a certificate like the others. Until then it must get no token.
		}
		if !slices.Contains(kept, url) {
			kept = append(kept, url)
		}
	}
	next.Gateways, next.CA = kept, ca
	return next
}

// askable returns the URLs at which the authority may ask for the cluster's records. The description may be older than the
// authority, so it adds the authority's own. But a plain one gets no token if the operator may have turned on HTTPS there.
func askable(authority *config.Authority, description client.Cluster) []string {
	own := Describe(authority).Gateways
	if isEdited(description, generatedURLs(authority)) && slices.ContainsFunc(description.Gateways, isSecure) {
		own = slices.DeleteFunc(own, isPlain)
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(description.Gateways, own))))
}

func hasNode(cluster client.Cluster, name string) bool {
	return slices.ContainsFunc(cluster.Nodes, func(n client.Node) bool { return n.Name == name })
}

func isPlain(url string) bool { return strings.HasPrefix(url, "http://") }

func isSecure(url string) bool { return !isPlain(url) }

func secured(url string) string { return strings.Replace(url, "http://", "https://", 1) }

func hostAndPort(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	return strings.TrimSuffix(rest, "/")
}
