package launch

import (
	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/keyring"
)

// ClusterFile, in a cluster's directory, is what clients load.
const ClusterFile = "cluster.json"

// Describe returns what a client needs to know of a cluster, and no key of a node.
func Describe(authority *config.Authority) client.Cluster {
	cluster := client.Cluster{Format: client.ClusterFormat, Token: authority.Token, AdminToken: authority.AdminToken}
	for _, member := range authority.Present() {
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: member.Name, Role: string(member.Role), HTTP: member.URL()})
		if member.Role == config.Gateway {
			cluster.Gateways = append(cluster.Gateways, member.URL())
		}
		if cluster.S3.Endpoint == "" && member.S3Port != 0 {
			cluster.S3.Endpoint = member.S3URL()
			cluster.S3.AccessKey, cluster.S3.SecretKey = keyring.DefaultS3(authority.AdminToken)
		}
		if member.PublicTLS {
			cluster.CA = authority.CA
		}
	}
	return cluster
}
