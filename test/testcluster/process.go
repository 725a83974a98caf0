package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
)

// A process was either started here or adopted from cluster.json.
type process struct {
	handle *os.Process
	done   chan struct{} // nil if adopted
	exit   error         // set before done closes
	paused atomic.Bool
	dead   atomic.Bool // an adopted process was seen to have ended
}

func startProcess(argv []string, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = endWithParent()
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{handle: command.Process, done: make(chan struct{})}
	go func() {
		p.exit = command.Wait()
		close(p.done)
	}()
	return p, nil
}

func adoptProcess(pid int) *process {
	handle, _ := os.FindProcess(pid) // never fails on Unix
	return &process{handle: handle}
}

// signal does nothing to a process that has ended.
func (p *process) signal(signal syscall.Signal) error {
	if err := p.handle.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) ended() bool {
	if p.done == nil {
		// While its parent reaps it, a process takes signals and is no longer a zombie.
		if p.handle.Signal(syscall.Signal(0)) != nil || isZombie(p.handle.Pid) {
			p.dead.Store(true)
		}
		return p.dead.Load()
	}
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *process) awaitEnd() error {
	return poll(Timeout, func() error {
		if !p.ended() {
			return fmt.Errorf("process %d still runs", p.handle.Pid)
		}
		return nil
	})
}

// awaitStandstill follows a SIGSTOP. One thread gets that, and while it waits for a core or a disk, the others run on.
func (p *process) awaitStandstill() error {
	return poll(Timeout, func() error {
		if !isStopped(p.handle.Pid) && !p.ended() {
			return fmt.Errorf("process %d has not stopped", p.handle.Pid)
		}
		return nil
	})
}
