package launch

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"

	"fernhill.example/quarry/client"
)

// clientsDescription is what a clients.json holds.
type clientsDescription struct {
	client.Cluster
	Inherited inherited `json:"inherited,omitzero"`
}

// inherited tells the addresses that a clients.json was given by cluster.json from those that the operator has put there.
// It holds digests, as copies would be changed along with the addresses by whoever replaces a URL throughout the file.
type inherited struct {
	Gateways   string `json:"gateways,omitempty"`
	S3Endpoint string `json:"s3_endpoint,omitempty"`
}

// inheriting returns a description whose addresses all come from cluster.json.
func inheriting(clients client.Cluster) clientsDescription {
	digest := func(texts ...any) string {
		sum := sha256.Sum256(fmt.Appendf(nil, "%q", texts))
		return hex.EncodeToString(sum[:8])
	}
	return clientsDescription{clients, inherited{digest(clients.Gateways, clients.CA), digest(clients.S3.Endpoint)}}
}

// withoutInherited takes from the clients.json at path, as it was loaded, the addresses that nobody has edited there.
func withoutInherited(path string, clients client.Cluster) client.Cluster {
	var file clientsDescription
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &file) != nil {
		return clients // An editor has saved it in another encoding.
	}
	present := inheriting(clients).Inherited
	if file.Inherited.Gateways == present.Gateways {
		clients.Gateways = nil
	}
	if file.Inherited.S3Endpoint == present.S3Endpoint {
		clients.S3.Endpoint = ""
	}
	return clients
}

// keepClientsEdits is keepEdits for a clients.json.
func (c addressChange) keepClientsEdits(last, next client.Cluster) clientsDescription {
	file := inheriting(c.keepEdits(last, next))
	if isEdited(last, c.generated) {
		file.Inherited.Gateways = ""
	}
	if hasEditedEndpoint(last, c.generated) {
		file.Inherited.S3Endpoint = ""
	}
	return file
}
