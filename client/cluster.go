package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ClusterFormat is the newest layout of cluster.json that this package reads. A new field does not raise it.
const ClusterFormat = 1

// Cluster says where a cluster is and how to be let in. It is the content of
// the cluster.json that "quarry up" and "quarry init" write, or of the clients.json
// beside it, which has no AdminToken, S3 key or Nodes.
type Cluster struct {
	// Format is [ClusterFormat], or zero in a file that was written by hand.
	Format int `json:"format,omitempty"`
	// Gateways are base URLs. Any gateway can serve any request.
	Gateways []string `json:"gateways"`
	Token    string   `json:"token"`
	// AdminToken is needed only for requests about the cluster itself. Without it they carry Token.
	AdminToken string `json:"admin_token,omitempty"`
	// CA is the PEM certificate of the authority that signs those of https gateways. Without it
	// the system's authorities are trusted.
	CA string `json:"ca,omitempty"`
	// RemovedGateways are the names of nodes whose certificates CA has signed, and which are no longer trusted.
	RemovedGateways []string `json:"removed_gateways,omitempty"`
	S3              S3       `json:"s3,omitzero"`
	Nodes           []Node   `json:"nodes,omitempty"`
}

// S3 is what an S3 client needs. Every gateway serves S3 on the port above its own;
// Endpoint is that of the first.
type S3 struct {
	Endpoint  string `json:"endpoint"`
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
}

// Node is one process of a cluster. PID, Dir and Argv are known only of those
// that "quarry up" started.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid,omitempty"`
	Dir  string `json:"dir,omitempty"`
	// HTTP is the base URL of /metrics and /healthz.
	HTTP string `json:"http"`
	// Argv starts the node again.
	Argv []string `json:"argv,omitempty"`
}

// LoadCluster reads a cluster.json or a clients.json, with or without a byte order mark.
// It refuses a repeated field, but not an unknown one, which a newer cluster may have written.
func LoadCluster(path string) (Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Cluster{}, err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return Cluster{}, fmt.Errorf("%s: %w", path, err)
	}
	var cluster Cluster
	// It reads on past a field of another type. Of two tokens, neither may win silently.
	err = json.Unmarshal(content, &cluster, jsonv1.DefaultOptionsV1(), jsontext.AllowDuplicateNames(false), jsonv1.MatchCaseSensitiveDelimiter(false))
	if broken, ok := errors.AsType[*jsonv1.SyntaxError](err); ok {
		line := 1 + bytes.Count(content[:min(broken.Offset, int64(len(content)))], []byte("\n"))
		err = fmt.Errorf("line %d: %w; it must be plain JSON, without comments or a comma after a last field", line, err)
	}
	if cluster.Format > ClusterFormat {
		err = fmt.Errorf("it has format %d and this program knows %d; use a newer one", cluster.Format, ClusterFormat)
	}
	if err != nil {
		return Cluster{}, fmt.Errorf("%s: %w", path, err)
	}
	if len(cluster.Gateways) == 0 {
		return Cluster{}, fmt.Errorf("%s names no gateway", path)
	}
	return cluster, nil
}

// TLSConfig trusts the cluster's gateways, for those who bring their own HTTP client.
func (c Cluster) TLSConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.CA != "" {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(c.CA)) {
			return nil, errors.New("the cluster's ca is not a PEM certificate")
		}
		config.VerifyConnection = c.refuseRemoved
		// The first asks a gateway that also has its operator's certificate for the one of this CA.
		config.NextProtos = []string{"quarry-cluster-ca", "http/1.1"}
	}
	return config, nil
}

func (c Cluster) refuseRemoved(state tls.ConnectionState) error {
	if name := state.PeerCertificates[0].Subject.CommonName; slices.Contains(c.RemovedGateways, name) {
		return fmt.Errorf("the certificate is that of %s, which was removed from the cluster", name)
	}
	return nil
}
