package workload

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// UseMounts has a writer on each mount of one prefix append to one file, which the next mount then reads. Then they take a new one.
//
// Other programs make the calls. If this one had a file open there, a node that it restarts would wait for the cluster as it closed that file.
func (w *Workload) UseMounts(ctx context.Context, mounts []string) {
	const writes = 10
	c := w.newClient(7<<32, "")
	var files []string
	for ctx.Err() == nil {
		file := fmt.Sprint("log-", len(files))
		files = append(files, file)
		var hosts []func(*client)
		for i, mount := range mounts {
			hosts = append(hosts, func(c *client) {
				for done := 0; done < writes && sleep(ctx, c.upTo(time.Second)); done++ {
					c.writeMounted(ctx, mount, file)
					c.readMounted(ctx, mounts[(i+1)%len(mounts)], file)
				}
			})
		}
		c.together(hosts...)
	}
	for _, file := range files {
		c.readMounted(ctx, mounts[0], file)
	}
}

func (c *client) writeMounted(ctx context.Context, mount, file string) {
	s := history.Shipment{ID: c.lastID.Add(1), Protocol: "mount", Files: []string{file}, Lines: 1 + c.random.IntN(200), Attempts: 1, Call: c.recorder.Now()}
	var lines strings.Builder
	for line := range s.Lines {
		fmt.Fprintf(&lines, "%q\n", shippedLine(s.ID, line, file))
	}
	s.Status, s.Failure = runProgram(ctx, lines.String(),
		"dd", "bs=1M", "iflag=fullblock", "oflag=append", "conv=notrunc", "status=none", "of="+filepath.Join(mount, file))
	s.Return = c.recorder.Now()
	c.recorder.Record(history.Event{MountWrite: &s})
}

func (c *client) readMounted(ctx context.Context, mount, file string) {
	read := history.ShippedFile{File: file, Call: c.recorder.Now()}
	var output string
	if read.Status, output = runProgram(ctx, "", "cat", filepath.Join(mount, file)); read.Status == http.StatusOK {
		findRuns(&read, output)
	} else {
		read.Failure = output[max(len(output)-200, 0):]
	}
	read.Return = c.recorder.Now()
	c.recorder.Record(history.Event{MountRead: &read})
}

// runProgram lets it finish even after ctx is done, and gives its outcome as the status that a request would have had.
func runProgram(ctx context.Context, input, name string, arguments ...string) (status int, output string) {
	command := exec.CommandContext(context.WithoutCancel(ctx), name, arguments...)
	command.Stdin, command.Env = strings.NewReader(input), []string{"LC_ALL=C"}
	said, err := command.CombinedOutput()
	if output = string(said); err == nil {
		status = http.StatusOK
	} else if strings.HasSuffix(output, "No such file or directory\n") {
		status = http.StatusNotFound
	}
	return status, output
}
