package testcluster

import "fernhill.example/quarry/client"

// What the cluster says about itself and its files is decoded as a client would.
type (
	// Fsck is the answer of POST /v1/fsck.
	Fsck = client.FsckReport
	// Layout is the answer of GET ?layout.
	Layout = client.Layout
	// Extent is one piece of a layout.
	Extent = client.Extent
)

// Status is the answer of GET /v1/status.
type Status client.Status

// Node returns the line of that node, or a zero one.
func (s Status) Node(name string) client.NodeStatus {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node
		}
	}
	return client.NodeStatus{}
}
