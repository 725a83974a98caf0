//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// Each version is one letter, so zeros and mixtures show. Errors are allowed, and counted.
func TestSendfileGivesOneVersionBesideAppendsRewritesAndStats(t *testing.T) {
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/f")
	stored.Put([]byte("a"))
	var mu sync.Mutex
	var good, failed int
	repeatDuring(t, func() {
		for round := range 60 {
			letter := []byte{'a' + byte(round%26)}
			stored.Put(bytes.Repeat(letter, 1+round*7919%200_000))
			log := h.open("f", os.O_WRONLY|os.O_APPEND|os.O_SYNC*(round%2))
			for i := range 10 {
				stored.Append(bytes.Repeat(letter, 1+i*311))
				write(t, log, strings.Repeat(string(letter), 1+i*20))
			}
			check(t, log.Close())
		}
	}, func() error {
		file, err := os.Open(h.path("f"))
		if err != nil {
			return err
		}
		defer file.Close()
		var all string
		for i := 0; i < 4 && err == nil; i++ {
			var got string
			_, _ = file.Stat()
			got, err = sendRest(t, file)
			all += got
		}
		mu.Lock()
		defer mu.Unlock()
		if good++; err != nil {
			failed++
		}
		if all != "" && (all[0] == 0 || strings.Count(all, all[:1]) != len(all)) {
			return fmt.Errorf("%d bytes, of which %d are like the first and %d zeros", len(all), strings.Count(all, all[:1]), strings.Count(all, "\x00"))
		}
		return nil
	})
	t.Logf("%d readers, of which %d got an error", good, failed)
}

// reader is an open file, and what sendfile has given from it. The model of the file is the list of its versions.
type reader struct {
	file *os.File
	// opened is the number of the version at its opening, and least the size then or at its last fstat.
	opened, least int
	sent          string
}

func (r *reader) sendOn(t *testing.T, versions []string) {
	t.Helper()
	got, err := sendRest(t, r.file)
	r.sent += got
	if !slices.ContainsFunc(versions[r.opened:], func(version string) bool { return strings.HasPrefix(version, r.sent) }) {
		t.Fatalf("%d bytes with %d zeros are of no version since the opening", len(r.sent), strings.Count(r.sent, "\x00"))
	}
	if rewritten := r.opened < len(versions)-1; err != nil && (!rewritten || !errors.Is(err, syscall.ESTALE)) || !rewritten && len(r.sent) < r.least {
		t.Fatalf("sendfile ends after %d of %d bytes: %v", len(r.sent), r.least, err)
	}
}

func TestRandomSendfilesGiveOneVersionAndFailOnlyAfterARewrite(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, stored, random := mount(t, shared.Get(t)), shared.Get(t).File(t, t.Name()+"/f"), rand.New(rand.NewPCG(seed, 0))
			versions, readers := []string{"a"}, [3]*reader{}
			stored.Put([]byte("a"))
			for range 250 {
				last, slot := &versions[len(versions)-1], random.IntN(len(readers))
				more := strings.Repeat(string(rune('a'+random.IntN(26))), 1+random.IntN(1<<random.IntN(15)))
				switch r, step := readers[slot], random.IntN(12); {
				case r == nil || step == 0:
					readers[slot] = &reader{file: h.open("f", os.O_RDONLY), opened: len(versions) - 1, least: len(*last)}
				case step == 1:
					stored.Put([]byte(more))
					versions = append(versions, more)
				case step <= 3:
					stored.Append([]byte(more))
					*last += more
				case step <= 5:
					log := h.open("f", os.O_WRONLY|os.O_APPEND|os.O_SYNC*(step%2))
					write(t, log, more)
					check(t, log.Close())
					*last += more
				case step == 6:
					h.shell("ls -l")
				case step == 7:
					_, err := r.file.Stat()
					check(t, err)
					r.least = len(*last)
				default:
					r.sendOn(t, versions)
				}
			}
		})
	}
}

func TestNoReaderOfAFileThatOnlyGrowsGetsAnError(t *testing.T) {
	t.Parallel()
	const line, rounds = "a line of a log\n", 100
	cluster := shared.Get(t)
	h, stored, copies := mount(t, cluster), cluster.File(t, t.Name()+"/log"), t.TempDir()
	logs := []*os.File{h.appender("log"), h.open("log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)}
	var turns atomic.Int64
	read := func() (string, error) {
		turn := turns.Add(1)
		if program := []string{"cp log", "rsync log", "cat log >", ""}[turn%4]; program != "" {
			got, err := h.command(fmt.Sprintf("ls -l >/dev/null; %s %s/%d; cat %[2]s/%[3]d; rm %[2]s/%[3]d", program, copies, turn)).CombinedOutput()
			return string(got), err
		}
		file, err := os.Open(h.path("log")) // This is what nginx does.
		if err != nil {
			return "", err
		}
		defer file.Close()
		info, statErr := file.Stat()
		got, err := sendRest(t, file)
		if statErr == nil && int64(len(got)) < info.Size() {
			statErr = fmt.Errorf("sendfile ends before %d", info.Size())
		}
		return got, errors.Join(statErr, err)
	}
	repeatDuring(t, func() {
		for round := 0; round < rounds || turns.Load() < 12 && !t.Failed(); round++ {
			stored.Append([]byte(strings.Repeat(line, 1+round%rounds*7)))
			write(t, logs[round%2], strings.Repeat(line, 1+round%rounds*3))
		}
	}, func() error {
		got, err := read()
		if err != nil || !strings.HasPrefix(strings.Repeat(line, len(got)/len(line)+1), got) {
			return errors.Join(fmt.Errorf("%d bytes have %d zeros, and end in %q", len(got), strings.Count(got, "\x00"), got[max(len(got)-200, 0):]), err)
		}
		return nil
	})
}
