package tcp

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
)

// nap lies between two polls of a crowded Poller.
const nap = time.Millisecond

// mostEvents are taken from the kernel at once.
const mostEvents = 512

// Poller tells parked connections that bytes have come (park.go).
//
// As a rule it is woken by each arrival. But that costs a thread switch, and more than the read that follows. So while its
// server is crowded it looks once in each nap, and finds many requests. Those would have waited for their batch anyway.
type Poller struct {
	epoll int
	// bell is a second epoll, which holds only the first, and lies in Go's poller. It is muted for the naps.
	bell   *os.File
	events [mostEvents]unix.EpollEvent
	owners [mostEvents]*Inbox

	// life is held for reading while connections use epoll.
	life   sync.RWMutex
	closed bool

	// A load that begins adds thousands of connections, and each poll needs mu. So it is not held across a system call.
	mu task.BriefMutex
	// inboxes goes by descriptor.
	inboxes []*Inbox
}

// StartPoller returns a Poller, which must be closed after all its connections. It asks crowded before each wait.
func StartPoller(crowded func() bool) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}))
	p := &Poller{epoll: epoll, bell: os.NewFile(uintptr(bell), "")}
	raw, rawErr := p.bell.SyscallConn()
	if err = errors.Join(err, rawErr, p.bell.SetReadDeadline(time.Time{})); err != nil { // The last fails unless Go's poller has taken it.
		return nil, errors.Join(err, p.bell.Close(), unix.Close(epoll))
	}
	go p.run(raw, crowded)
	return p, nil
}

// Close does not wait.
func (p *Poller) Close() { _ = p.bell.Close() }

func (p *Poller) run(bell syscall.RawConn, crowded func() bool) {
	ringFor := func(events uint32) error {
		return bell.Control(func(descriptor uintptr) {
			_ = unix.EpollCtl(int(descriptor), unix.EPOLL_CTL_MOD, p.epoll, &unix.EpollEvent{Events: events}) // That needs no memory, and cannot fail.
		})
	}
	var polledAt time.Time
	pollUntilCrowded := func(uintptr) bool {
		polledAt = p.poll(time.Time{})
		return crowded()
	}
	for ringFor(unix.EPOLLIN) == nil && bell.Read(pollUntilCrowded) == nil && ringFor(0) == nil {
		for napping := true; napping; napping = crowded() {
			time.Sleep(nap)
			polledAt = p.poll(polledAt)
		}
	}
	p.life.Lock()
	defer p.life.Unlock()
	p.closed = true
	_ = unix.Close(p.epoll)
}

// poll reports all that has come since absentAt, and returns the next one.
func (p *Poller) poll(absentAt time.Time) (polledAt time.Time) {
	for {
		polledAt = time.Now()
		count, _, failure := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if failure != 0 { // Without a wait, only a signal can cause that.
			continue
		}
		owners := p.ownersOf(p.events[:count])
		for i, in := range owners {
			if in != nil { // An event for a descriptor's last owner costs its next one only a read.
				in.notice(absentAt, p.events[i].Events != unix.EPOLLIN)
			}
		}
		clear(owners)
		if int(count) < len(p.events) {
			return polledAt
		}
	}
}

func (p *Poller) ownersOf(events []unix.EpollEvent) []*Inbox {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, event := range events {
		p.owners[i] = p.inboxes[event.Fd]
		prefetch.Of(p.owners[i]).Fetch()
	}
	return p.owners[:len(events)]
}

func (p *Poller) add(descriptor int, in *Inbox) error {
	p.life.RLock()
	defer p.life.RUnlock()
	if p.closed {
		return os.ErrClosed
	}
	p.setOwner(descriptor, in) // An event may come at once.
	wanted := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET, Fd: int32(descriptor)}
	err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &wanted)
	if err != nil {
		p.setOwner(descriptor, nil)
	}
	return err
}

func (p *Poller) remove(descriptor int) {
	p.life.RLock()
	defer p.life.RUnlock()
	if !p.closed {
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil) // It was added, so this cannot fail.
	}
	p.setOwner(descriptor, nil)
}

func (p *Poller) setOwner(descriptor int, in *Inbox) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inboxes = append(p.inboxes, make([]*Inbox, max(descriptor+1-len(p.inboxes), 0))...)
	p.inboxes[descriptor] = in
}
