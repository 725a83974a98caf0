package launch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"fernhill.example/quarry/internal/base/config"
)

// logTailBytes is how much of its log explains a node's failure to start.
const logTailBytes = 2 << 10

// process is one node of a local cluster, whoever started it.
type process struct {
	member                 config.Member
	identity, dir, logPath string
	argv                   []string
	// detached keeps the node out of the reach of its starter's terminal.
	detached bool

	// child is set if Up started the node, and exited is closed once it is reaped.
	child  *exec.Cmd
	exited chan struct{}
}

func newProcess(program, dir string, member config.Member) *process {
	p := &process{
		member:   member,
		identity: config.IdentityDir(dir, member.Name),
		dir:      filepath.Join(dir, member.Name),
		logPath:  filepath.Join(dir, "logs", member.Name+".log"),
	}
	p.argv = []string{program, string(member.Role), "--identity", p.identity, "--dir", p.dir}
	return p
}

// start runs the node, unless one outlived an earlier Up, and returns its pid.
func (p *process) start() (int, error) {
	if pid, err := lockOwner(p.identity); err != nil || pid != 0 {
		p.signal(syscall.SIGCONT)
		return pid, err
	}
	if err := os.MkdirAll(filepath.Dir(p.logPath), 0o700); err != nil {
		return 0, err
	}
	// A file and not a pipe, so that the node does not depend on this process.
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	child := &exec.Cmd{Path: p.argv[0], Args: p.argv, Stdout: log, Stderr: log, SysProcAttr: &syscall.SysProcAttr{Setsid: p.detached}}
	if err := child.Start(); err != nil {
		return 0, fmt.Errorf("start %s: %w", p.member.Name, err)
	}
	p.child, p.exited = child, make(chan struct{})
	go func() {
		defer close(p.exited)
		_ = child.Wait() // How it ended is in child.ProcessState.
	}()
	return child.Process.Pid, nil
}

// checkPorts fails if something other than the node has one of its ports.
func (p *process) checkPorts(ctx context.Context) error {
	if p.running() {
		return nil
	}
	peer, http := p.member.ListenAddresses()
	for _, address := range []string{http, peer, p.member.S3Listen()} {
		if address == "" {
			continue
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("%s cannot have its port: %w", p.member.Name, err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (p *process) childExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// running counts a child that has yet to lock its identity.
func (p *process) running() bool {
	pid, _ := lockOwner(p.identity)
	return pid != 0 || p.child != nil && !p.childExited()
}

// signal ignores errors: a process may end at any moment, and running tells the result.
func (p *process) signal(signal syscall.Signal) {
	if p.child != nil {
		_ = p.child.Process.Signal(signal)
	}
	if pid, _ := lockOwner(p.identity); pid != 0 && (p.child == nil || p.childExited() || pid != p.child.Process.Pid) {
		_ = syscall.Kill(pid, signal)
	}
}

// failure describes the end of a child, in its own last words.
func (p *process) failure() error {
	ended := fmt.Sprintf("%s ended while starting (%s)", p.member.Name, p.child.ProcessState)
	log, err := os.Open(p.logPath)
	if err != nil {
		return fmt.Errorf("%s: %w", ended, err)
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(io.LimitReader(log, logTailBytes))
	return fmt.Errorf("%s; %s ends:\n%s", ended, p.logPath, bytes.TrimSpace(tail))
}
