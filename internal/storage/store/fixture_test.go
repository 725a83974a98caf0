package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/storage/slab"
)

func must[T any](value T, err error) T {
	expect(nil, err)
	return value
}

// expect panics, which ends a simulated world and shows where.
func expect(want, got error) {
	if !errors.Is(got, want) {
		panic(fmt.Sprintf("got error %v, want %v", got, want))
	}
}

func check(holds bool, format string, arguments ...any) {
	if !holds {
		panic(fmt.Sprintf(format, arguments...))
	}
}

// scene is a simulated world of stores, with the test as their client.
type scene struct {
	*sim.World
	ctx      context.Context
	director *sim.Process
	network  *sim.Network
	client   Client
}

func play(t *testing.T, seeds uint64, script func(*scene)) {
	t.Parallel()
	for seed := range seeds {
		world := sim.NewWorld(seed)
		err := world.Run(func(director *sim.Process) {
			network := world.NewNetwork()
			script(&scene{world, context.Background(), director, network, Client{Network: network.From(director, "client")}})
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// node is a store and its disk.
type node struct {
	*scene
	address string
	disk    *sim.Disk
	process *sim.Process
	server  *Server
}

func (s *scene) newNode(address string) *node {
	n := &node{scene: s, address: address, disk: s.NewDisk()}
	n.boot()
	return n
}

func (n *node) boot() {
	n.process = n.NewProcess(n.address)
	n.server = must(Open(n.process, n.disk.Mount(n.process), n.network.From(n.process, n.address), slog.New(slog.DiscardHandler)))
	mux := rpc.Mux{}
	n.server.Register(mux)
	n.network.Serve(n.process, n.address, mux)
}

func (n *node) cutPower() {
	n.process.Kill()
	n.disk.Crash()
	n.boot()
}

func copyOf(slabID uint64) *CopyID { return &CopyID{Slab: slabID, Copy: 1} }

// chunks returns the frames of a slab that holds chunks of the given lengths.
func chunks(slabID uint64, lengths ...int) []byte {
	var frames []byte
	noise := rand.NewChaCha8([32]byte{byte(slabID)})
	for _, length := range lengths {
		payload := make([]byte, length)
		must(noise.Read(payload))
		frames = slab.AppendChunk(frames, slabID, int64(len(frames)), payload)
	}
	return frames
}

func shapeOf(frames []byte, gaps ...*Span) *Shape {
	return &Shape{Length: int64(len(frames)), Gaps: gaps}
}

func (n *node) append(slabID uint64, offset int, frames []byte, durability Durability) error {
	return n.client.Append(n.ctx, n.address, &AppendRequest{Id: copyOf(slabID), Offset: int64(offset), Frames: frames, Durability: durability})
}

func (n *node) put(slabID uint64, frames []byte) error {
	return n.append(slabID, 0, frames, Durability_DURABILITY_SYNCED)
}

func (n *node) read(slabID uint64, length int) ([]byte, error) {
	return n.client.Read(n.ctx, n.address, &ReadRequest{Id: copyOf(slabID), Offsets: []int64{0}, Lengths: []int64{int64(length)}})
}

func (n *node) mustHold(slabID uint64, frames []byte) {
	check(bytes.Equal(must(n.read(slabID, len(frames))), frames), "slab %d has the wrong bytes", slabID)
}

func (n *node) seal(slabID uint64, shape *Shape) error {
	return n.client.Seal(n.ctx, n.address, &ShapeRequest{Id: copyOf(slabID), Shape: shape})
}

func (n *node) verify(slabID uint64, shape *Shape) error {
	return n.client.Verify(n.ctx, n.address, &ShapeRequest{Id: copyOf(slabID), Shape: shape})
}

func (n *node) delete(slabID uint64) error {
	return n.client.Delete(n.ctx, n.address, []*CopyID{copyOf(slabID)})
}

func (n *node) stat(slabID uint64) *CopyInfo {
	return must(n.client.Stat(n.ctx, n.address, []*CopyID{copyOf(slabID)}))[0]
}

func (n *node) fetch(slabID uint64, shape *Shape, sources ...*node) error {
	request := &FetchRequest{Id: copyOf(slabID), Shape: shape}
	for _, source := range sources {
		request.Sources = append(request.Sources, &Source{Address: source.address, Copy: 1})
	}
	return n.client.Fetch(n.ctx, n.address, request)
}

func fileOf(slabID uint64) string { return slab.ID{Slab: slabID, Copy: 1}.FileName() }

// rot flips a byte behind the store's back.
func (n *node) rot(slabID uint64, offset int64) {
	file, one := must(n.disk.Mount(n.director).Open(fileOf(slabID))), []byte{0}
	must(file.ReadAt(one, offset))
	must(file.WriteAt([]byte{^one[0]}, offset))
}

// within returns the node as a client with a deadline sees it.
func (n *node) within(timeout time.Duration) (*node, context.CancelFunc) {
	impatient, s := *n, *n.scene
	var cancel context.CancelFunc
	s.ctx, cancel = s.director.WithTimeout(s.ctx, timeout)
	impatient.scene = &s
	return &impatient, cancel
}
