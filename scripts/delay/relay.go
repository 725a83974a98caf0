//go:build linux

package main

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// relay stands at one node's address.
type relay struct {
	to     node
	nodes  []node
	way    path
	counts *traffic
}

func (r relay) serve(ctx context.Context) error {
	// "quarry up" refuses to start a node whose address is taken, so the node goes first.
	for {
		conn, err := r.dial(ctx)
		if err == nil {
			_ = conn.Close()
			break
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(10 * time.Millisecond)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.to.Address)
	for err == nil {
		var near net.Conn
		if near, err = listener.Accept(); err == nil {
			go r.connect(ctx, near)
		}
	}
	return err
}

func (r relay) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", r.to.Listen)
}

func (r relay) connect(ctx context.Context, near net.Conn) {
	defer near.Close()
	far, err := r.dial(ctx)
	if err != nil {
		return
	}
	defer far.Close()
	there, back := new(counter), new(counter)
	go func() {
		if from, found := dialer(r.nodes, near); found {
			r.counts.add(link{from, r.to}, there)
			r.counts.add(link{r.to, from}, back)
		}
	}()
	// A connection that breaks is the nodes' own business: the other side learns of it by the close.
	go func() {
		_ = r.way.carry(near, far, back)
		_ = near.Close()
	}()
	_ = r.way.carry(far, near, there)
}

// path is the network between two nodes.
type path struct{ trip, jitter time.Duration }

type packet struct {
	due   time.Time
	bytes []byte
}

// carry delays each read by half a round trip and half the jitter, and keeps their order. It ends with either side.
func (p path) carry(to io.Writer, from io.Reader, count *counter) error {
	// Go's own timers may be a millisecond late, which is as much as the delays of interest.
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	timer := os.NewFile(uintptr(fd), "timer")
	defer timer.Close()
	packets, ended := make(chan packet, 256), make(chan struct{})
	defer close(ended)
	go p.receive(from, count, packets, ended)
	ticks := make([]byte, 8)
	for next := range packets {
		if wait := time.Until(next.due); wait > 0 {
			if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil); err != nil {
				return err
			}
			if _, err := timer.Read(ticks); err != nil {
				return err
			}
		}
		if _, err := to.Write(next.bytes); err != nil {
			return err
		}
	}
	return nil
}

func (p path) receive(from io.Reader, count *counter, packets chan<- packet, ended <-chan struct{}) {
	defer close(packets)
	buffer := make([]byte, 256<<10)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		count.note(size)
		delay := (p.trip + time.Duration(rand.ExpFloat64()*float64(p.jitter))) / 2
		select {
		case packets <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}:
		case <-ended:
			return
		}
	}
}
