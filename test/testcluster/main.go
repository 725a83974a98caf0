// Package testcluster runs real Quarry clusters for tests: the real program,
// started by "quarry up", with a process for each node. It knows only what a
// user knows, so it imports nothing of Quarry's.
//
// A package that uses it hands over its TestMain:
//
//	func TestMain(m *testing.M) { testcluster.Main(m) }
//
//	func TestSurvivesAStore(t *testing.T) {
//		t.Parallel()
//		cluster := testcluster.Start(t, testcluster.Options{})
//		cluster.Gateway(0).Do(t, "PUT", "/v1/files/default/a", []byte("one")).Want(t, 200)
//		cluster.Node("store-1").Kill(t)
//		...
//	}
//
// The program is built once, with the race detector if the test has it, unless
// QUARRY_BINARY names one. A race report or a panic in any node fails the test.
package testcluster

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// What the clusters of one test process have in common.
var (
	buildDir string
	program  = sync.OnceValues(build)
	// slots bounds the clusters that run at once. They mostly wait, so even a
	// small machine gets a few.
	slots = make(chan struct{}, max(6, runtime.NumCPU()/2))
)

// Main runs a package's tests, then stops the shared clusters and removes the
// program. It does not return.
func Main(m *testing.M, shared ...*Shared) {
	flag.Parse()
	letTestsWaitTogether()
	passOnNoIgnoredSignal()
	var err error
	if buildDir, err = os.MkdirTemp("", "quarry-program-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	for _, s := range shared {
		if s.cluster == nil {
			continue
		}
		if code != 0 {
			fmt.Fprintln(os.Stderr, s.cluster.Logs())
		}
		err = errors.Join(err, s.cluster.Close())
	}
	if err = errors.Join(err, os.RemoveAll(buildDir)); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		code = 1
	}
	os.Exit(code)
}

// letTestsWaitTogether lifts go test's default of one parallel test a core:
// these tests spend their time waiting for leases and expiries.
func letTestsWaitTogether() {
	chosen := false
	flag.Visit(func(f *flag.Flag) { chosen = chosen || f.Name == "test.parallel" || f.Name == "test.fuzz" })
	if !chosen {
		_ = flag.Set("test.parallel", fmt.Sprint(max(16, runtime.NumCPU())))
	}
}

// passOnNoIgnoredSignal lets tests signal their children. Under nohup(1), or in a script's background, the test starts
// with a signal ignored, which a child would inherit. One that is caught, and dropped, is reset for the child.
func passOnNoIgnoredSignal() {
	for _, ignored := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(ignored) {
			signal.Notify(make(chan os.Signal, 1), ignored)
		}
	}
}

// Binary returns the path of the program under test.
func Binary(t testing.TB) string {
	t.Helper()
	return built(t, program)
}

func built(t testing.TB, once func() (string, error)) string {
	t.Helper()
	path, err := once()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func build() (string, error) {
	if path := os.Getenv("QUARRY_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	if buildDir == "" {
		return "", errors.New("the package's TestMain must call testcluster.Main")
	}
	if err := dependOnSources(); err != nil {
		return "", fmt.Errorf("look at the program's sources: %w", err)
	}
	path := filepath.Join(buildDir, "quarry")
	return path, compile(path)
}

func compile(path string, flags ...string) error {
	build := exec.Command("go", "build", "-o", path, fmt.Sprint("-race=", RaceDetector()))
	build.Args = append(append(build.Args, flags...), "fernhill.example/quarry/cmd/quarry")
	if !RaceDetector() {
		build.Env = append(build.Environ(), "CGO_ENABLED=0") // As "make build" does.
	}
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the program: %w\n%s", err, output)
	}
	return nil
}

// dependOnSources lists the program's folders. Go caches a test's result by what the
// test imports and opens, and would otherwise repeat a pass after the program has changed.
func dependOnSources() error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	for _, name := range []string{"go.mod", "cmd", "client", "internal"} {
		path := filepath.Join(root, name)
		err = errors.Join(err, filepath.WalkDir(path, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

func moduleRoot() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	return strings.TrimSpace(string(output)), err
}

// RaceDetector reports whether the test was built with -race.
func RaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
