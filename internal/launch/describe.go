package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// These two files lie in a cluster's directory, and the client package loads either.
const (
	// ClusterFile is the operator's. It has the admin token.
	ClusterFile = "cluster.json"
	// ClientsFile is for handing out. Its only secret is the token that reads and writes files.
	ClientsFile = "clients.json"
)

// Describe returns the cluster.json of a cluster whose keys were never rotated. It has no key of a node.
func Describe(authority *config.Authority) client.Cluster { return describeWithout(authority, nil) }

// describeWithout is Describe for an authority that may not know yet that some gateways were removed.
func describeWithout(authority *config.Authority, removed []string) client.Cluster {
	cluster := client.Cluster{Format: client.ClusterFormat, RemovedGateways: removedGateways(authority, removed)}
	ca, _ := authority.PublicCA(cluster.RemovedGateways) // rewriteDescription reports the error.
	for name, token := range keyring.FoundingTokens(authority.Secrets) {
		setToken(&cluster, name, token)
	}
	for _, member := range authority.Present() {
		if slices.Contains(removed, member.Name) {
			continue
		}
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: member.Name, Role: string(member.Role), HTTP: member.URL()})
		if member.Role == config.Gateway {
			cluster.Gateways = append(cluster.Gateways, member.URL())
		}
		cluster.S3.Endpoint = cmp.Or(cluster.S3.Endpoint, member.S3URL())
		if member.PublicTLS {
			cluster.CA = ca
		}
	}
	return cluster
}

// removedGateways adds the authority's to those that are known. It leaves out one that is void, as the cluster may give its name to another.
func removedGateways(authority *config.Authority, known []string) []string {
	names := slices.Clone(known)
	for _, member := range authority.Members {
		if member.Role == config.Gateway && member.Removed && !member.Void && !slices.Contains(names, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

// loadDescription reads dir's cluster.json, or if that is lost makes do with the authority.
func loadDescription(dir string, authority *config.Authority) (client.Cluster, error) {
	cluster, err := client.LoadCluster(filepath.Join(dir, ClusterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Describe(authority), nil
	}
	return cluster, err
}

// WriteDescription writes the first cluster.json and clients.json.
func WriteDescription(dir string, cluster client.Cluster) error {
	return writeBoth(filepath.Join(dir, ClusterFile), cluster, inheriting(forClients(cluster)))
}

// rewriteDescription writes the cluster.json at path and its clients.json anew, but for the addresses that the operator has edited in either.
func rewriteDescription(path string, authority *config.Authority, next client.Cluster) error {
	clientsPath := filepath.Join(filepath.Dir(path), ClientsFile)
	last, lost := client.LoadCluster(path) // A file that is lost or damaged has no edits to keep.
	lastForClients, _ := client.LoadCluster(clientsPath)
	if lost == nil { // Or what it has passed on is all that is left of them.
		lastForClients = withoutInherited(clientsPath, lastForClients)
	}
	change := changeBetween(authority, last, next)
	next = change.keepEdits(last, next)
	clients := change.keepClientsEdits(lastForClients, forClients(next))
	if authority != nil {
		authority.LearnFromCA(last.CA)
		for _, file := range []*client.Cluster{&next, &clients.Cluster} {
			var err error
			if file.CA, err = authority.RenewCA(file.CA, next.RemovedGateways); err != nil {
				return err
			}
		}
		if clients.Inherited.Gateways != "" { // That digest covers the CA.
			clients.Inherited.Gateways = inheriting(clients.Cluster).Inherited.Gateways
		}
	}
	return writeBoth(path, next, clients)
}

func writeBoth(path string, cluster client.Cluster, clients clientsDescription) error {
	if filepath.Base(path) == ClientsFile {
		return fmt.Errorf("%s is for clients, and must not get the admin token: name the operator's %s", path, ClusterFile)
	}
	if err := config.WriteJSON(path, cluster); err != nil {
		return err
	}
	return config.WriteJSON(filepath.Join(filepath.Dir(path), ClientsFile), clients)
}

func forClients(cluster client.Cluster) client.Cluster {
	return client.Cluster{
		Format: cluster.Format, Gateways: cluster.Gateways, Token: cluster.Token, CA: cluster.CA, S3: client.S3{Endpoint: cluster.S3.Endpoint},
		RemovedGateways: cluster.RemovedGateways,
	}
}

// tokenOf returns one of config.ClusterKeys as a bearer token.
func tokenOf(cluster client.Cluster, name string) string {
	return map[string]string{
		config.UserKey: cluster.Token, config.AdminKey: cluster.AdminToken, config.S3Key: cluster.S3.AccessKey + "." + cluster.S3.SecretKey,
	}[name]
}

func setToken(cluster *client.Cluster, name, token string) {
	switch name {
	case config.UserKey:
		cluster.Token = token
	case config.AdminKey:
		cluster.AdminToken = token
	case config.S3Key:
		cluster.S3.AccessKey, cluster.S3.SecretKey, _ = strings.Cut(token, ".")
	}
}

func copyTokens(to *client.Cluster, from client.Cluster) {
	for _, name := range config.ClusterKeys {
		setToken(to, name, tokenOf(from, name))
	}
}
