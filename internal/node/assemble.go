package node

import (
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/httpapi"
	"fernhill.example/quarry/internal/kv"
	"fernhill.example/quarry/internal/metrics"
	"fernhill.example/quarry/internal/s3api"
)

// doors are what a node serves over HTTP beside its metrics.
type doors struct{ native, s3 http.Handler }

// assemble returns a node on real disks, and its doors.
func assemble(w World, identity *config.Identity, path string, registry *prometheus.Registry) (n *Node, door doors, err error) {
	door.native = http.NotFoundHandler()
	if w.Config.Role == config.Repacker {
		return NewRepacker(w), door, nil
	}
	dir, err := openPart(w.Config, path, map[config.Role]string{config.Meta: "log", config.Store: "slabs", config.Gateway: "scratch"}[w.Config.Role])
	if err != nil {
		return nil, door, err
	}
	dir = metrics.MeasureDisk(registry, dir)
	switch w.Config.Role {
	case config.Meta:
		if _, err := openPart(w.Config, path, "state"); err != nil {
			return nil, door, err
		}
		state, err := kv.OpenPebble(filepath.Join(path, "state"), w.Logger)
		if err != nil {
			return nil, door, err
		}
		if n, err = NewMeta(w, MetaDisk{Log: dir, Store: state, Founding: identity.Founding()}); err == nil && identity.Founding() {
			err = identity.Founded()
		}
		return n, door, err
	case config.Store:
		n, err = NewStore(w, dir)
		return n, door, err
	case config.Gateway:
		g, err := NewGateway(w, dir)
		if err != nil {
			return nil, door, err
		}
		requests := g.measureRequests(registry)
		door.s3 = s3api.New(s3api.Config{Files: g.Files, Keys: g.Keys, Metrics: requests.Door("s3"), Logger: w.Logger})
		door.native = httpapi.New(httpapi.Config{
			Files: g.Files, Repacker: g.Repacker, Inspector: g.Inspector, Members: g.Operator(),
			Keys: g.Keys, Metrics: requests.Door("http"), Logger: w.Logger,
		})
		return g.Node, door, nil
	default:
		return nil, door, fmt.Errorf("%q is not a role", w.Config.Role)
	}
}

// openPart opens a folder of a node's directory. It has a mark of its own, because it
// may be a disk of its own, and so end up in the wrong node.
func openPart(c config.Node, path, part string) (disk.Dir, error) {
	path = filepath.Join(path, part)
	dir, err := disk.Open(path)
	if err == nil {
		err = disk.ClaimWhole(dir, part, c.Cluster.ID, c.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return dir, nil
}
