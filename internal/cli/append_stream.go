package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

const (
	// announceAfter keeps an election from being reported as an outage.
	announceAfter = 3 * time.Second
	// signalEcho is how long further signals count as the first: timeout(1) and shells send theirs twice.
	signalEcho   = time.Second
	checkTimeout = 3 * time.Second
	// longestClientRetry is within what a client accepts.
	longestClientRetry = 8 * time.Minute

	waitingMessage = "quarry: waiting for the cluster:"
)

var errInterrupted = errors.New("interrupted")

// stream is a run of "quarry append" that stores its input portion by portion.
type stream struct {
	app    *app
	cmd    *cobra.Command
	client *client.Client
	expiry client.Expiry
	losses *lossReport
	// size is that of a local file, and not positive for a pipe.
	size int64

	input *stoppableInput

	// mu guards the rest, and losses, while a splitter has calls under way.
	mu sync.Mutex
	// idle has the shippers that no call uses.
	idle []*client.Shipper
	// announced counts the calls for which it has said that it waits.
	announced int
	// stopped is why nothing more is sent. What is still read is reported as not stored.
	stopped  error
	printErr error
	// unkept names the files that "--ttl none" could not make permanent.
	unkept map[string]error
}

// appendStream runs work on a stream, which handles the signals from the start.
func (a *app) appendStream(cmd *cobra.Command, source *os.File, s *stream, work func() error) error {
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	cmd.SetContext(ctx)
	s.app, s.cmd, s.input = a, cmd, &stoppableInput{file: source, local: s.size > 0}
	s.handleSignals(ctx, cancel)
	options := a.clientOptions()
	options.RetryFor = min(options.RetryFor, longestClientRetry) // The shipper outlasts longer outages by itself.
	return a.withClientOf(options, func(c *client.Client) error {
		s.client = c
		return work()
	})
}

// run passes all that it reads to send, in portions, and then calls finish.
func (s *stream) run(send func([]byte), finish func()) error {
	var bar progress
	if s.size > 0 && !s.app.json {
		bar = transferProgress(s.cmd, s.input.file.Name(), s.size)
	}
	readErr := relayLines(io.TeeReader(s.input, bar), func(portion []byte) error {
		send(portion)
		return nil
	})
	finish()
	bar.finish()
	if s.input.local && !s.input.exhausted {
		s.stopped = cmp.Or(s.stopped, readErr, errInterrupted)
	}
	return errors.Join(s.losses.verdict(s.stopped, s.input.exhausted), readErr, s.printErr, errors.Join(slices.Collect(maps.Values(s.unkept))...))
}

// handleSignals ends the input at the first signal, and gives up at the second.
func (s *stream) handleSignals(ctx context.Context, giveUp func()) {
	signal.Ignore(syscall.SIGPIPE) // Whoever reads the messages may be gone, and the lines must still be stored.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, endingSignals()...)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
			}
			if s.input.finish(); s.input.finishingFor() > signalEcho {
				s.input.abort()
				giveUp()
			}
		}
	}()
}

// shipOne makes an append, unless the stream has stopped.
func (s *stream) shipOne(one client.Append) client.Shipped {
	result := failed(errNotSent)
	if s.stopped == nil {
		s.ship([]client.Append{one}, func() {}, func(finished map[int]client.Shipped) { result = finished[0] })
	}
	return result
}

// ship makes appends, each to another file. It calls heldUp at each failure that it waits out, and says so on stderr if that lasts.
func (s *stream) ship(appends []client.Append, heldUp func(), report func(finished map[int]client.Shipped)) {
	ctx, shipper, began := s.cmd.Context(), s.takeShipper(), time.Now()
	announced, gaveUp := false, false
	shipper.Waiting = func(cause error, failingFor time.Duration) bool {
		if gaveUp = !s.waitsOn(failingFor); gaveUp {
			return false
		}
		if heldUp(); !announced && time.Since(began) > announceAfter {
			announced = true
			s.announce(cause)
		}
		return true
	}
	for i := range appends {
		appends[i].Options = append(appends[i].Options, client.WithExpiry(s.expiry))
	}
	shipper.AppendEach(ctx, appends, func(finished map[int]client.Shipped) {
		for i, result := range finished {
			s.noteKept(result.FileID, keepIfAsked(ctx, s.expiry, appends[i].File, &result.Info))
			finished[i] = result
		}
		report(finished)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle = append(s.idle, shipper); !announced {
		return
	}
	if s.announced--; s.announced == 0 && !gaveUp && ctx.Err() == nil {
		s.cmd.PrintErrln("quarry: the cluster answers again")
	}
}

func (s *stream) takeShipper() *client.Shipper {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		shipper := s.idle[last]
		s.idle = s.idle[:last]
		return shipper
	}
	shipper := s.client.Shipper()
	shipper.Hurried = func() bool { return s.input.finishingFor() >= max(s.app.retryFor, 0) }
	return shipper
}

func (s *stream) announce(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.announced++; s.announced == 1 {
		s.cmd.PrintErrln(waitingMessage, cause)
	}
}

func (s *stream) noteKept(id string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.unkept[id] = err
	} else {
		delete(s.unkept, id)
	}
}

// waitsForever holds for a pipe, which loses data by giving up where a local file does not.
func (s *stream) waitsForever() bool { return s.size <= 0 && !s.cmd.Flags().Changed("retry-for") }

// waitsOn says whether to go on waiting. For a pipe, only the time since a signal counts.
func (s *stream) waitsOn(failingFor time.Duration) bool {
	if s.waitsForever() {
		failingFor = min(failingFor, s.input.finishingFor())
	}
	return failingFor < s.app.retryFor
}

func (s *stream) stop(cause error) {
	s.stopped = cmp.Or(s.stopped, cause)
	s.input.abort()
}

// show prints a result for --json. If that fails, storing goes on.
func (s *stream) show(result any) {
	if s.printErr == nil {
		s.printErr = s.app.print(s.cmd, result, nil)
	}
}

// check returns a name with its bucket. It finds a wrong name or token before any input is
// taken out of the pipe. It waits for the cluster only if it needs that to understand the name.
func (s *stream) check(name string) (string, error) {
	full, err := qualify(s.cmd.Context(), s.client, name)
	for client.Temporary(err) && s.waitsForever() {
		if s.input.finishingFor() >= 0 {
			return "", fmt.Errorf("nothing was read: %w", err)
		}
		s.cmd.PrintErrln(waitingMessage, err)
		full, err = qualify(s.cmd.Context(), s.client, name)
	}
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(s.cmd.Context(), checkTimeout)
	defer cancel()
	bucket, _, _ := strings.Cut(full, "/")
	if err := s.client.CheckBucket(ctx, bucket); errors.Is(err, client.ErrNoSuchBucket) || errors.Is(err, os.ErrPermission) {
		return "", fmt.Errorf("%s: %w", full, err)
	}
	return full, nil
}
