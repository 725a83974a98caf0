// Expectfail runs the tests that are marked with knownbug.Open, and prints a line for each. It is started in the
// root of the module, and takes the names of bugs, or none for all.
//
// Each test has a process group and a temporary folder of its own, so it may crash, hang or leave nodes behind.
// No result of a test is an error, since some bugs need luck to show. A test that cannot be built or started is one.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

var (
	limit    = flag.Duration("limit", 4*time.Minute, "the time for one test")
	together = flag.Int("together", max(2, runtime.NumCPU()*3/4), "how many tests run at once, which bounds the memory")
	logs     = flag.String("logs", "", "a folder in which to keep each test's output")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runAll(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runAll(ctx context.Context, bugs []string) error {
	marks, err := choose(bugs)
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "quarry-bugs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if err := build(ctx, work, marks); err != nil {
		return err
	}

	var running sync.WaitGroup
	places, errs := make(chan struct{}, *together), make([]error, len(marks))
	for index, mark := range marks {
		places <- struct{}{}
		running.Go(func() {
			defer func() { <-places }()
			began := time.Now()
			verdict, err := run(ctx, work, mark)
			if err != nil {
				errs[index] = fmt.Errorf("%s: %w", mark.Test, err)
				return
			}
			fmt.Printf("known bug %s: %s (%s, %.0f s)\n", mark.Bug, verdict, mark.Test, time.Since(began).Seconds())
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(errs...)
}

func choose(bugs []string) ([]knownbug.Mark, error) {
	marks, err := knownbug.Marks(os.DirFS("."))
	if err != nil || len(bugs) == 0 {
		return marks, err
	}
	for _, bug := range bugs {
		if !slices.ContainsFunc(marks, func(m knownbug.Mark) bool { return m.Bug == bug }) {
			return nil, fmt.Errorf("no test is marked with %s", bug)
		}
	}
	return slices.DeleteFunc(marks, func(m knownbug.Mark) bool { return !slices.Contains(bugs, m.Bug) }), nil
}

func program(work string) string { return filepath.Join(work, "quarry") }

func testProgram(work, folder string) string { return filepath.Join(work, folder, "test") }

// build makes the program once for all tests, and each package's tests.
func build(ctx context.Context, work string, marks []knownbug.Mark) error {
	quarry := exec.CommandContext(ctx, "go", "build", "-o", program(work), "./cmd/quarry")
	quarry.Env = append(quarry.Environ(), "CGO_ENABLED=0") // As "make build" does.
	commands := map[string]*exec.Cmd{"": quarry}
	for _, mark := range marks {
		commands[mark.Folder] = exec.CommandContext(ctx, "go", "test", "-c", "-tags", "tools", "-o", testProgram(work, mark.Folder), "./"+mark.Folder)
	}
	for _, command := range commands {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return nil
}

func run(ctx context.Context, work string, mark knownbug.Mark) (verdict string, err error) {
	temporary, err := os.MkdirTemp(work, "")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporary)
	// With a pipe, a node that outlives the test would hold up the wait.
	log, err := os.Create(filepath.Join(temporary, "output"))
	if err != nil {
		return "", err
	}
	defer log.Close()

	// The test's own limit comes first, and prints where it hangs.
	ctx, cancel := context.WithTimeout(ctx, *limit+10*time.Second)
	defer cancel()
	test := exec.CommandContext(ctx, testProgram(work, mark.Folder), "-test.v", "-test.run", "^"+mark.Test+"$", "-test.timeout", limit.String())
	test.Dir, test.Stdout, test.Stderr = mark.Folder, log, log
	test.Env = append(test.Environ(), knownbug.Variable+"=1", "QUARRY_BINARY="+program(work), "TMPDIR="+temporary)
	test.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := test.Start(); err != nil {
		return "", err
	}
	exit := test.Wait()
	_ = syscall.Kill(-test.Process.Pid, syscall.SIGKILL) // The group is empty unless the test left something behind.
	killDetached("TMPDIR=" + temporary)
	if errors.Is(ctx.Err(), context.Canceled) {
		return "", ctx.Err()
	}

	output, err := os.ReadFile(log.Name())
	if err == nil && *logs != "" {
		err = os.WriteFile(filepath.Join(*logs, mark.Test+".log"), output, 0o600)
	}
	if err != nil {
		return "", err
	}
	return judge(os.DirFS(mark.Folder), string(output), exit)
}

// killDetached ends the processes that have inherited a test's own variable. "quarry node add" starts
// its nodes outside the process group.
func killDetached(variable string) {
	environments, _ := filepath.Glob("/proc/[0-9]*/environ") // The pattern is valid.
	for _, path := range environments {
		environment, _ := os.ReadFile(path) // The process may have ended, or be another user's.
		pid, err := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if err == nil && bytes.Contains(environment, []byte(variable+"\x00")) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}
