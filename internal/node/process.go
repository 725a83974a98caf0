package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/httpapi"
	"fernhill.example/quarry/internal/kv"
	"fernhill.example/quarry/internal/metrics"
	"fernhill.example/quarry/internal/patient"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/s3api"
	"fernhill.example/quarry/internal/task"
)

// Run is a real node: it takes a data directory and its ports, and serves until
// ctx ends. Nothing depends on a clean stop, so it does not attempt much of one.
func Run(ctx context.Context, identity *config.Identity, path string, logger *slog.Logger) error {
	c := identity.Node
	defer runtime.KeepAlive(tuneRuntime(c.Role))
	dir, err := disk.Open(path)
	if err != nil {
		return err
	}
	lock, err := disk.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := disk.Claim(dir, string(c.Role), c.Cluster.ID, c.Name); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	memory, err := disk.Open(identity.Dir())
	if err != nil {
		return err
	}
	network := rpc.NewClient(identity.PeerTLS())
	defer network.Close()
	registry := prometheus.NewRegistry()
	n, doors, err := assemble(World{c, task.System(), network, logger, memory}, identity, path, registry)
	if err != nil {
		return err
	}
	n.reporters = append(n.reporters, reportProcess)

	peers, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer peers.Close()
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		return rpc.Serve(ctx, peers, identity.PeerTLS(), metrics.MeasureCalls(registry, n.Mux))
	})
	for address, handler := range map[string]http.Handler{c.HTTPListen: n.withMetrics(doors.native, registry), c.S3Listen: doors.s3} {
		if address == "" {
			continue
		}
		public, err := patient.Listen(address)
		if err != nil {
			return err
		}
		defer public.Close()
		if c.PublicTLS {
			public = tls.NewListener(public, identity.PublicTLSConfig())
		}
		n.jobs = append(n.jobs, func(ctx context.Context) error { return patient.Serve(ctx, public, handler, logger) })
	}
	if c.Role == config.Gateway || c.Role == config.Meta {
		n.always(func(ctx context.Context) { paceCollector(ctx, n.Runtime) })
	}
	logger.Info("serving", "peers", c.Listen, "http", c.HTTPListen)
	return n.Run(ctx)
}

// doors are what a node serves over HTTP beside its metrics.
type doors struct{ native, s3 http.Handler }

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
