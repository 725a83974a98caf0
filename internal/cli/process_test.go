package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// process is the real program at the end of a real pipe.
type process struct {
	*exec.Cmd
	t *testing.T
	// stdin is the pipe's near end. The test keeps the far end open too, to see what was left in it.
	stdin, unread *os.File
	outputPath    string
}

func start(t *testing.T, cluster string, arguments ...string) *process {
	t.Helper()
	p := &process{t: t, outputPath: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(p.outputPath)
	check(t, err)
	defer output.Close()
	p.unread, p.stdin, err = os.Pipe()
	check(t, err)
	p.Cmd = exec.CommandContext(t.Context(), testcluster.Binary(t), append([]string{"--cluster", cluster}, arguments...)...)
	p.Stdin, p.Stdout, p.Stderr = p.unread, output, output
	check(t, p.Start())
	t.Cleanup(func() { _ = errors.Join(p.stdin.Close(), p.unread.Close()) })
	return p
}

// output is what it has printed so far, on stdout and stderr.
func (p *process) output() string { return string(readFile(p.t, p.outputPath)) }

func (p *process) await(text string) {
	p.t.Helper()
	testcluster.Eventually(p.t, testcluster.Timeout, func() error {
		if output := p.output(); !strings.Contains(output, text) {
			return fmt.Errorf("no %q in %q", text, output)
		}
		return nil
	})
}

func (p *process) write(text string) {
	p.t.Helper()
	check(p.t, p.stdin.SetWriteDeadline(time.Now().Add(testcluster.Timeout)))
	_, err := p.stdin.WriteString(text)
	check(p.t, err)
}

// exits requires an exit code, and that the output has each of the texts.
func (p *process) exits(code int, texts ...string) {
	p.t.Helper()
	_ = p.Wait() // The exit code tells.
	output := p.output()
	if p.ProcessState.ExitCode() != code {
		p.t.Fatalf("%v: %v, want exit code %d\n%.2000s", p.Args[3:], p.ProcessState, code, output)
	}
	for _, text := range texts {
		if !strings.Contains(output, text) {
			p.t.Errorf("%v: no %q in\n%.2000s", p.Args[3:], text, output)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	check(t, err)
	return content
}

func wantFile(t *testing.T, path, want string) {
	t.Helper()
	if got := readFile(t, path); !bytes.Equal(got, []byte(want)) {
		t.Errorf("%s holds %.80q, want %.80q", path, got, want)
	}
}
