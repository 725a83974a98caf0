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
	"fernhill.example/quarry/internal/rpc"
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
		return err
	}
	network := rpc.NewClient(identity.PeerTLS())
	defer network.Close()
	registry := prometheus.NewRegistry()
	n, door, err := assemble(World{c, task.System(), network, logger}, identity, path, registry)
	if err != nil {
		return err
	}
	n.reporters = append(n.reporters, reportProcess)

	peers, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer peers.Close()
	public, err := httpapi.Listen(c.HTTPListen)
	if err != nil {
		return err
	}
	defer public.Close()
	if c.PublicTLS {
		public = tls.NewListener(public, identity.PublicTLSConfig())
	}
	n.jobs = append(n.jobs,
		func(ctx context.Context) error {
			return rpc.Serve(ctx, peers, identity.PeerTLS(), metrics.MeasureCalls(registry, n.Mux))
		},
		func(ctx context.Context) error {
			return httpapi.Serve(ctx, public, n.withMetrics(door, registry), logger)
		},
	)
	if c.Role == config.Gateway {
		n.always(func(ctx context.Context) { easeCollector(ctx, n.Runtime) })
	}
	logger.Info("serving", "peers", c.Listen, "http", c.HTTPListen)
	return n.Run(ctx)
}

// assemble returns a node on real disks, and what it serves over HTTP beside its metrics.
func assemble(w World, identity *config.Identity, path string, registry *prometheus.Registry) (n *Node, door http.Handler, err error) {
	door = http.NotFoundHandler()
	if w.Config.Role == config.Repacker {
		return NewRepacker(w), door, nil
	}
	dir, err := disk.Open(filepath.Join(path, map[config.Role]string{config.Meta: "log", config.Store: "slabs", config.Gateway: "scratch"}[w.Config.Role]))
	if err != nil {
		return nil, nil, err
	}
	dir = metrics.MeasureDisk(registry, dir)
	switch w.Config.Role {
	case config.Meta:
		state, err := kv.OpenPebble(filepath.Join(path, "state"), w.Logger)
		if err != nil {
			return nil, nil, err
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
			return nil, nil, err
		}
		requests := g.measureRequests(registry)
		return g.Node, httpapi.New(httpapi.Config{
			Files: g.Files, Repacker: g.Repacker, Inspector: g.Inspector,
			Keys: g.Keys, Metrics: requests.Door("http"), Logger: w.Logger,
		}), nil
	default:
		return nil, nil, fmt.Errorf("%q is not a role", w.Config.Role)
	}
}
