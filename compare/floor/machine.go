package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	recordBytes = 1 << 10
	pageBytes   = 4 << 10
	// ringPages are written beforehand, so that a sync has no metadata to save.
	ringPages = 2048
)

// Request is all that one machine sends to another.
type Request struct {
	Task   Task
	Record []byte
}

// Machine calls only the addresses that it was started with.
type Machine struct {
	self  string
	hosts map[role][]string
	peers map[string]func() (*rpc.Client, error)
	ring  *os.File
	syncs atomic.Int64
}

func newMachine(self string, hosts map[role][]string) *Machine {
	m := &Machine{self: self, hosts: hosts, peers: map[string]func() (*rpc.Client, error){}}
	for _, addresses := range hosts {
		for _, address := range addresses {
			m.peers[address] = sync.OnceValues(func() (*rpc.Client, error) { return rpc.Dial("tcp", address) })
		}
	}
	return m
}

// serve returns once the listener is closed.
func (m *Machine) serve(listener net.Listener, dir string) (err error) {
	if m.ring, err = os.CreateTemp(dir, "floor"); err != nil {
		return err
	}
	defer m.ring.Close()
	_, err = m.ring.Write(make([]byte, ringPages*pageBytes))
	server := rpc.NewServer()
	if err = errors.Join(err, m.ring.Sync(), os.Remove(m.ring.Name()), server.Register(m)); err == nil {
		server.Accept(listener)
	}
	return err
}

// Take is the one call between machines.
func (m *Machine) Take(request Request, _ *struct{}) error { return m.carryOut(request) }

func (m *Machine) carryOut(request Request) error {
	if request.Task.Sync {
		_, err := m.ring.WriteAt(request.Record, m.syncs.Add(1)%ringPages*pageBytes)
		if err = errors.Join(err, unix.Fdatasync(int(m.ring.Fd()))); err != nil {
			return err
		}
	}
	for _, quorums := range request.Task.Rounds {
		answers := make([]chan error, len(quorums))
		for i, q := range quorums {
			chosen := m.choose(q.Of, q.Ask)
			if len(chosen) < q.Await {
				return fmt.Errorf("want at least %d in -%s", q.Await, q.Of)
			}
			answers[i] = make(chan error, len(chosen))
			for _, address := range chosen {
				go func() { answers[i] <- m.send(address, Request{q.Task, request.Record}) }()
			}
		}
		for i, q := range quorums {
			for range q.Await {
				if err := <-answers[i]; err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *Machine) choose(of role, count int) (chosen []string) {
	if of == leader {
		return m.hosts[metas][:1]
	}
	all := m.hosts[of]
	for _, i := range rand.Perm(len(all))[:min(count, len(all))] {
		chosen = append(chosen, all[i])
	}
	return chosen
}

func (m *Machine) send(address string, request Request) error {
	if address == m.self {
		return m.carryOut(request)
	}
	peer, err := m.peers[address]()
	if err != nil {
		return err
	}
	return peer.Call("Machine.Take", request, &struct{}{})
}
