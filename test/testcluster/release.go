package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// LastRelease returns the path of the newest release's program, from which a cluster must upgrade node by node. It speaks versions 10 and 11.
func LastRelease(t testing.TB) string {
	t.Helper()
	return Release(t, "c42108a5047b76d2440dfa7c717777d53f760ace")
}

// ReleaseOfVersion10 returns the path of the program before that, from which a cluster upgrades with all nodes stopped. It speaks versions 8 to 10.
func ReleaseOfVersion10(t testing.TB) string {
	t.Helper()
	return Release(t, "87df9c45e7727b4088a1fbdbf0533a36864cc448")
}

// ReleaseOfVersion9 returns the path of the program before that.
func ReleaseOfVersion9(t testing.TB) string {
	t.Helper()
	return Release(t, "2bcc5d75462f16a5c8fd82ec561849ed6ea5d401")
}

// releases has a function for each commit, which builds it once.
var releases sync.Map

// Release returns the path of an earlier release's program, which it builds from the repository's history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	once, _ := releases.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	return built(t, once.(func() (string, error)))
}

func buildRelease(commit string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	sources, err := os.MkdirTemp(buildDir, "release-")
	if err != nil {
		return "", err
	}
	archive, path := filepath.Join(sources, "sources.tar"), filepath.Join(sources, "quarry")
	if output, err := exec.Command("git", "-C", root, "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		return "", fmt.Errorf("this test builds the release %.7s from the repository's history, and git cannot find that in %s. "+
			"Run it in a full clone; \"git fetch --unshallow\" completes a shallow one: %w\n%s", commit, root, err, output)
	}
	// Without the paths, which differ each time, the tests of all packages share what has been compiled.
	for _, argv := range [][]string{{"tar", "-xf", archive}, {"go", "build", "-buildvcs=false", "-trimpath", "-o", path, "./cmd/quarry"}} {
		command := exec.Command(argv[0], argv[1:]...)
		command.Dir = sources
		command.Env = append(command.Environ(), "CGO_ENABLED=0", "GOWORK=off")
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the release %.7s: %w\n%s", commit, err, output)
		}
	}
	return path, nil
}

// UseProgram replaces the program, as an operator does in an upgrade. What runs goes on until it is restarted.
func (c *Cluster) UseProgram(path string) {
	c.options.Program = path
	for _, node := range c.Nodes {
		node.Argv[0] = path
	}
}

// Roll gives one node after another a program, and waits for the cluster's health in between.
func (c *Cluster) Roll(t testing.TB, program string) {
	t.Helper()
	for _, node := range c.Nodes {
		node.Install(t, program)
		c.WaitHealthy(t)
	}
	c.UseProgram(program)
}

// RestartWith kills all nodes, and starts them with another program.
func (c *Cluster) RestartWith(t testing.TB, program string) {
	t.Helper()
	c.KillAll(t)
	c.UseProgram(program)
	c.Up(t)
}

func (c *Cluster) program() (string, error) {
	if c.options.Program != "" {
		return c.options.Program, nil
	}
	return program()
}
