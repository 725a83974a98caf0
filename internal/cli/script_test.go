package cli_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// TestScripts runs the real program against a real cluster. Each script has a
// bucket name of its own in $B, and these commands beside testscript's:
//
//	exits CODE ARG...   runs quarry, again if it met an election, and requires that exit code
//	await FILE TEXT     waits until a local file contains the text
//	mark BUCKET/KEY/    stores a folder's marker, as a mount does
//	remember NAME REGEXP   sets a variable to what the group matches in stdout
func TestScripts(t *testing.T) {
	cluster, program := shared.Get(t), testcluster.Binary(t)
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(program)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("QUARRY_CLUSTER", cluster.Dir)
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("B", "test-"+strings.ToLower(rand.Text()))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "await": await, "remember": remember, "mark": mark},
	})
}

// A busy machine can bring on an election. During one a sound cluster answers with these.
const unknownOutcome, needsAttention = 7, 8

// mayBeElection holds for a status that should be sound, and for a write that should be refused. No other command is repeated.
func mayBeElection(args []string, code int) bool {
	if args[0] == "0" {
		return code == needsAttention && args[1] == "status"
	}
	return code == unknownOutcome
}

func exits(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(100 * time.Millisecond) {
		code, err := 0, ts.Exec("quarry", args[1:]...)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			code = exit.ExitCode()
		} else {
			ts.Check(err)
		}
		if strconv.Itoa(code) == args[0] {
			return
		}
		if !mayBeElection(args, code) || time.Now().After(deadline) {
			ts.Fatalf("want exit code %s, got %d", args[0], code)
		}
	}
}

func await(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(testcluster.Timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if content, _ := os.ReadFile(ts.MkAbs(args[0])); strings.Contains(string(content), args[1]) {
			return
		}
	}
	ts.Fatalf("%s never held %q", args[0], args[1])
}

func remember(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("stdout has no %q", args[1])
	}
	ts.Setenv(args[0], match[1])
}

func mark(ts *testscript.TestScript, _ bool, args []string) {
	c, err := client.Load(filepath.Join(ts.Getenv("QUARRY_CLUSTER"), "cluster.json"))
	ts.Check(err)
	defer c.Close()
	bucket, key, _ := strings.Cut(args[0], "/")
	_, err = c.File(bucket, key).Put(context.Background(), strings.NewReader(""))
	ts.Check(err)
}
