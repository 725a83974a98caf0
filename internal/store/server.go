package store

import (
	"context"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/slab"
	"fernhill.example/quarry/internal/task"
)

// Usage is the state of a store's disk.
type Usage = slab.Usage

// Server is a store.
type Server struct {
	rt      task.Runtime
	engine  *slab.Engine
	peers   Client
	logger  *slog.Logger
	buffers rpc.BufferPool
	pacer   *pacer
	coder   *slab.Coder

	// Each kind of work has a gate of its own, so that none can crowd out another.
	appends, reads, seals, deletes, surveys, fetches, verifies *gate
}

// Open starts a store on a directory. It uses the network to fetch from other stores.
func Open(rt task.Runtime, dir disk.Dir, network rpc.Network, logger *slog.Logger) (*Server, error) {
	engine, err := slab.Open(rt, dir, logger)
	if err != nil {
		return nil, err
	}
	const (
		// A caller that has waited this long has usually gone elsewhere.
		patience = 10 * time.Second
		// Waiting fetches and verifies take up bulk calls, which users need too.
		backgroundQueue = 32
		queue           = 4096
	)
	return &Server{
		rt: rt, engine: engine, peers: Client{Network: network}, logger: logger,
		pacer:    &pacer{rt: rt},
		coder:    slab.NewCoder(),
		appends:  newGate(rt, 256, queue, patience),
		reads:    newGate(rt, 128, queue, patience),
		seals:    newGate(rt, 16, queue, patience),
		deletes:  newGate(rt, 2, queue, patience),
		surveys:  newGate(rt, 4, queue, patience),
		fetches:  newGate(rt, 2, backgroundQueue, task.Forever),
		verifies: newGate(rt, 1, backgroundQueue, task.Forever),
	}, nil
}

// Register adds the store's routes.
func (s *Server) Register(mux rpc.Mux) {
	rpc.Handle(mux, appendRoute, keepingNothing(acknowledged(s.appends, s.append)))
	rpc.Handle(mux, sealRoute, acknowledged(s.seals, s.seal))
	rpc.Handle(mux, deleteRoute, acknowledged(s.deletes, s.delete))
	rpc.Handle(mux, fetchRoute, acknowledged(s.fetches, s.fetch))
	rpc.Handle(mux, verifyRoute, acknowledged(s.verifies, s.verify))
	rpc.Handle(mux, statRoute, surveyed(s.surveys, s.stat))
	rpc.Handle(mux, listRoute, surveyed(s.surveys, s.list))
	rpc.Handle(mux, tallyRoute, s.tally)
	rpc.Handle(mux, readRoute, s.read)
}

// Usage makes one cheap call to the disk.
func (s *Server) Usage() Usage { return s.engine.Usage() }

// acknowledged makes a handler of work that yields only success or a refusal.
func acknowledged[Request any](g *gate, work func(context.Context, Request) error) func(context.Context, Request) (*Ack, error) {
	return func(ctx context.Context, request Request) (*Ack, error) {
		refusal, err := asRefusal(g.pass(ctx, func() error { return work(ctx, request) }))
		return &Ack{Refusal: refusal}, err
	}
}

// finalAck acknowledges a request whose bytes are no longer needed.
type finalAck struct{ *Ack }

func (finalAck) ReturnsRequest() {}

func keepingNothing[Request any](serve func(context.Context, Request) (*Ack, error)) func(context.Context, Request) (finalAck, error) {
	return func(ctx context.Context, request Request) (finalAck, error) {
		ack, err := serve(ctx, request)
		return finalAck{ack}, err
	}
}

// surveyed makes a handler of work that describes copies.
func surveyed[Request any](g *gate, work func(Request) ([]slab.Info, error)) func(context.Context, Request) (*CopyInfoList, error) {
	return func(ctx context.Context, request Request) (*CopyInfoList, error) {
		var found []slab.Info
		refusal, err := asRefusal(g.pass(ctx, func() (err error) {
			found, err = work(request)
			return err
		}))
		response := &CopyInfoList{Refusal: refusal, Copies: make([]*CopyInfo, len(found))}
		for i, info := range found {
			response.Copies[i] = &CopyInfo{
				Id:      &CopyID{Slab: info.ID.Slab, Copy: info.ID.Copy},
				Present: info.Present, SizeBytes: info.SizeBytes, ModifiedUnix: info.ModifiedUnix, Growing: info.Growing,
			}
		}
		return response, err
	}
}
