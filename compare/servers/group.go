// Package servers starts, meters and stops the processes of one cluster.
package servers

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 15 * time.Second
)

// Group is the servers of one cluster, and the folder that they keep their data in.
type Group struct {
	dir   string
	cores string
	// started are the group's own children, and metered the processes that do the work.
	started []*exec.Cmd
	metered []int
	logs    []string
}

// NewGroup creates dir. The servers will run on cores, in taskset's notation, unless it is empty.
func NewGroup(dir, cores string) (*Group, error) {
	return &Group{dir: dir, cores: cores}, os.Mkdir(dir, 0o700)
}

// Path names a file in the group's folder.
func (g *Group) Path(name string) string { return filepath.Join(g.dir, name) }

// Start starts a server, whose output goes to the file NAME.log.
func (g *Group) Start(name string, argv ...string) error {
	output, err := os.Create(g.Path(name + ".log"))
	if err != nil {
		return err
	}
	defer output.Close()
	if g.cores != "" {
		argv = append([]string{"taskset", "-c", g.cores}, argv...)
	}
	server := exec.Command(argv[0], argv[1:]...)
	server.Stdout, server.Stderr = output, output
	// A Ctrl-C reaches only the driver, which can then close its clients before the servers go.
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := server.Start(); err != nil {
		return err
	}
	g.started = append(g.started, server)
	g.metered = append(g.metered, server.Process.Pid)
	g.logs = append(g.logs, output.Name())
	return nil
}

// MeterInstead names the real servers, when what was started only launches them.
func (g *Group) MeterInstead(pids []int) { g.metered = pids }

// Stop ends the servers, and waits for them.
func (g *Group) Stop() {
	for _, server := range g.started {
		_ = server.Process.Signal(syscall.SIGTERM) // It fails only if the server has ended.
	}
	for _, server := range g.started {
		overdue := time.AfterFunc(stopTimeout, func() { _ = server.Process.Kill() })
		_ = server.Wait()
		overdue.Stop()
	}
}

// LastWords returns the end of each server's output, to explain a failed start.
func (g *Group) LastWords() string {
	var words []string
	for _, path := range g.logs {
		text, _ := os.ReadFile(path)
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		for _, line := range lines[max(0, len(lines)-2):] {
			words = append(words, filepath.Base(path)+": "+line)
		}
	}
	return strings.Join(words, "\n")
}

// Await repeats attempt until it succeeds, for as long as a cluster may take to start.
func Await(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting: %w", err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// AwaitOutput waits until one of the servers has written a line that matches pattern.
func (g *Group) AwaitOutput(ctx context.Context, pattern string) error {
	line := regexp.MustCompile("(?m)" + pattern)
	return Await(ctx, func(context.Context) error {
		for _, path := range g.logs {
			if text, _ := os.ReadFile(path); line.Match(text) {
				return nil
			}
		}
		return fmt.Errorf("no server has written %q", pattern)
	})
}
