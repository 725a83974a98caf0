package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// Run is a real node: it takes a data directory and its ports, and serves until
// ctx ends. Nothing depends on a clean stop, so it does not attempt much of one.
func Run(ctx context.Context, identity *config.Identity, path string, logger *slog.Logger) error {
	c := identity.Node
	ballast := tuneRuntime(c.Role)
	defer runtime.KeepAlive(ballast)
	dir, err := disk.Open(path)
	if err != nil {
		return err
	}
	lock, err := disk.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	memory, err := disk.Open(identity.Dir())
	if err != nil {
		return err
	}
	network := rpc.NewClient(identity.PeerTLS())
	defer network.Close()
	w := World{Config: c, Runtime: task.System(), Network: network, Logger: logger, RosterCacheDir: memory, Memory: cgroupMemory(logger)}
	if w.format, err = startingFormat(ctx, w, identity.PeerTLS()); err != nil {
		return err
	}
	if err := claim(c, dir, path, w.format); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	n, handlers, err := assemble(w, identity, path, registry)
	if err != nil {
		return err
	}
	n.markFolders = func(version uint32) error { return raiseFormats(w, path, version) }
	n.measureProcess(registry)

	peers, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer peers.Close()
	callBytes := int64(rpc.NoMemoryBound) // The long calls of other roles have limits of their own.
	if c.Role == config.Store {
		callBytes = w.Memory.Of(budget.Transfers)
	}
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		return rpc.ServeRestricting(ctx, peers, identity.PeerTLS(), metrics.MeasureCalls(registry, n.Handlers()), callBytes, n.guard.Restricts)
	})
	admission := httpserver.NewAdmission(n.Runtime, httpConnections(c.Role, w.Memory))
	admission.AwaitRequests = c.Role != config.Gateway
	if c.Role == config.Gateway {
		admission.Scratch = path
		n.limits = append(n.limits, func(visit func(string, *flow.Limit)) { visit("requests", admission.Requests()) })
		n.watchLimits(registry)
	}
	for address, handler := range map[string]http.Handler{
		c.HTTPListen: httpserver.InFrontOf(handlers.native, handlers.readiness.before(ctx, n.withPages(handlers.native, registry))),
		c.S3Listen:   handlers.readiness.before(ctx, handlers.s3),
	} {
		if address == "" {
			continue
		}
		public, err := admission.Listen(address)
		if err != nil {
			return err
		}
		defer public.Close()
		if c.PublicTLS {
			public = tls.NewListener(public, identity.PublicTLSConfig())
		}
		n.jobs = append(n.jobs, func(ctx context.Context) error {
			return httpserver.Serve(ctx, public, handler, w.Memory, logger)
		})
	}
	if c.Role == config.Gateway || c.Role == config.Meta {
		n.always(func(ctx context.Context) { paceCollector(ctx, n.Runtime, admission.Connections) })
		n.always(func(ctx context.Context) { paceTimers(ctx, n.Runtime, n.slow) })
	}
	if c.Role == config.Gateway {
		n.always(func(ctx context.Context) { paceThreads(ctx, n.Runtime, admission.Connections) })
	}
	n.always(func(ctx context.Context) {
		limitGarbage(ctx, n.Runtime, collectorLimit(w.Memory, int64(len(ballast)), c.Role, n.hotImageBytes))
	})
	logger.Info("serving", "peers", c.Listen, "http", c.HTTPListen, "release", protocol.Release(), "speaks", n.Speaks)
	serving, stop := handlers.readiness.outlast(ctx)
	defer stop()
	return n.Run(serving)
}
