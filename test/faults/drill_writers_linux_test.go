package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// The workload speaks HTTP itself. Here the Go client and "quarry append" write, and give up so soon
// that the faults leave many of their appends in doubt. What they then report must be true.
func TestWritersThatGiveUpReportWhatTheyStored(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.board = rewire(t, d.cluster)
	described, err := client.LoadCluster(filepath.Join(d.cluster.Dir, "cluster.json"))
	must(t, err)
	hasty, err := client.New(described, client.Options{RetryFor: 200 * time.Millisecond, StallTimeout: time.Second})
	must(t, err)
	produce := func(key string) claim { return produceLines(t.Context(), hasty.File("default", key)) }
	list := func(key string) claim { return listLines(t.Context(), hasty, key) }
	d.run(func() {
		claims := d.collectClaims(func() {
			d.strike(&history.Fault{Kind: "a storm of overlapping faults"}, d.storm)
			d.strike(&history.Fault{Kind: "pause all meta nodes"}, d.pause(outage, d.cluster.Role("meta")...))
			d.cluster.WaitHealthy(t)
		}, produce, produce, list, d.pipeLines, d.pipeLines)
		doubtful := 0
		for key, claim := range claims {
			if len(claim.perhaps) > 0 {
				doubtful++
			}
			d.wantClaim(key, claim)
		}
		if t.Logf("%d files, %d of them with an append in doubt", len(claims), doubtful); doubtful == 0 {
			t.Error("no append was left in doubt")
		}
	})
}

// A claim is what a writer says of its file: that it has these bytes, and behind them perhaps those of one more append.
type claim struct {
	stored, perhaps []byte
	broken          error // what the writer has got wrong in any case
}

// collectClaims has each writer fill one new file after another, for as long as the call lasts.
func (d *drill) collectClaims(meanwhile func(), writers ...func(key string) claim) map[string]claim {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var ended atomic.Bool
	claims := map[string]claim{}
	defer group.Wait()
	defer ended.Store(true)
	for index, write := range writers {
		group.Go(func() {
			for round := 0; !ended.Load(); round++ {
				key := fmt.Sprintf("claimed/%d-%d", index, round)
				claim := write(key)
				mutex.Lock()
				claims[key] = claim
				mutex.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	meanwhile()
	return claims
}

func (d *drill) wantClaim(key string, claim claim) {
	if claim.broken != nil {
		d.t.Errorf("%s: %v", key, claim.broken)
	}
	answer := d.ask(d.cluster.Gateway(0), "GET", testcluster.FilePath(key), "")
	var content []byte
	if answer.Status != http.StatusNotFound {
		content = answer.Want(d.t, http.StatusOK).Body
	}
	if rest, found := bytes.CutPrefix(content, claim.stored); !found || len(rest) > 0 && !bytes.Equal(rest, claim.perhaps) {
		d.t.Errorf("%s has %q, and its writer reported %q and perhaps %q", key, content, claim.stored, claim.perhaps)
	}
}

const linesPerFile = 100

func numberedLine(number int) []byte { return fmt.Appendf(nil, "%d\n", number) }

// note takes the result of the next line.
func (c *claim) note(line []byte, offset int64, err error) {
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		c.perhaps = append(c.perhaps, line...)
	case err == nil && (offset != int64(len(c.stored)) || len(c.perhaps) > 0):
		c.broken = fmt.Errorf("%q landed at %d, behind %d bytes and %d in doubt", line, offset, len(c.stored), len(c.perhaps))
	case err == nil:
		c.stored = append(c.stored, line...)
	}
}

func produceLines(ctx context.Context, file client.File) (c claim) {
	producer := file.Producer(ctx, linesPerFile)
	var records []client.Sent
	for number := range linesPerFile {
		record, err := producer.Send(numberedLine(number))
		if err != nil {
			break
		}
		records = append(records, record)
		time.Sleep(5 * time.Millisecond)
	}
	var failed error
	for number, record := range records {
		offset, err := record.Wait()
		if c.note(numberedLine(number), offset, err); err == nil && failed != nil {
			c.broken = fmt.Errorf("line %d was stored after one had failed: %w", number, failed)
		}
		failed = errors.Join(failed, err)
	}
	return c
}

// listLines has AppendAll write one line to the file at a time, each among appends to other files.
func listLines(ctx context.Context, cluster *client.Client, key string) (c claim) {
	for number := 0; number < linesPerFile && len(c.perhaps) == 0; number++ {
		line := numberedLine(number)
		result := cluster.AppendAll(ctx, []client.Append{
			{File: cluster.File("default", fmt.Sprint("beside/", number)), Data: line},
			{File: cluster.File("default", key), Data: line},
		})[1]
		c.note(line, result.Offset, result.Err)
		time.Sleep(5 * time.Millisecond)
	}
	return c
}

// pipeLines feeds "quarry append", and ends it with a signal. Each line that it has read must then be in the file, or named as unstored.
func (d *drill) pipeLines(key string) claim {
	unstored := filepath.Join(d.t.TempDir(), "unstored")
	input, feed, err := os.Pipe()
	if err != nil {
		return claim{broken: err}
	}
	defer input.Close()
	defer feed.Close()
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, testcluster.Binary(d.t), "--cluster", d.cluster.Dir, "--retry-for", "200ms", "append", "default/"+key, "--unstored", unstored)
	var complaints strings.Builder
	command.Stdin, command.Stderr = input, &complaints
	if err := command.Start(); err != nil {
		return claim{broken: err}
	}
	var fed []byte
	for number := range linesPerFile {
		fed = append(fed, numberedLine(number)...)
		_, _ = feed.Write(numberedLine(number)) // The pipe has room for all, and stays open.
		time.Sleep(10 * time.Millisecond)
	}
	_ = command.Process.Signal(syscall.SIGTERM)
	_ = command.Wait() // The exit code tells.
	_ = feed.Close()
	unread, err := io.ReadAll(input)
	if err != nil {
		return claim{broken: err}
	}
	named, _ := os.ReadFile(unstored) // There is none if all was stored.
	return claimOfPipe(fed[:len(fed)-len(unread)], named, complaints.String(), command.ProcessState.ExitCode())
}

func claimOfPipe(read, named []byte, complaints string, code int) (c claim) {
	wanted := 0
	if len(named) > 0 {
		wanted = 9
	}
	var found bool
	// On a busy machine the signal may come before the command has begun.
	if c.stored, found = bytes.CutSuffix(read, named); !found || code != wanted && len(read) > 0 {
		c.broken = fmt.Errorf("exit code %d after reading %q and naming %q as unstored: %s", code, read, named, complaints)
	} else if doubt := doubtfulBytes.FindStringSubmatch(complaints); doubt != nil {
		length, _ := strconv.Atoi(doubt[1]) // They are digits.
		c.perhaps = named[:min(length, len(named))]
	}
	return c
}

var doubtfulBytes = regexp.MustCompile(`perhaps not stored: [^(]*\((\d+) byte`)
