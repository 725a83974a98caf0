package cli_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// producer writes numbered lines into a pipe, each in one write, until it is stopped.
type producer struct {
	bytes   atomic.Int64
	stopped atomic.Bool
	done    sync.WaitGroup
	written bytes.Buffer
}

func produce(p *process, key string, padding int) *producer {
	w := &producer{}
	w.done.Go(func() {
		defer p.stdin.Close()
		for i := 0; !w.stopped.Load(); i++ {
			line := fmt.Sprintf("%d %s\n", i, strings.Repeat("x", padding))
			if _, err := p.stdin.WriteString(key + line); err != nil {
				return
			}
			w.written.WriteString(line)
			w.bytes.Add(int64(len(line)))
			time.Sleep(50 * time.Microsecond)
		}
	})
	return w
}

func (w *producer) awaitMore(t *testing.T, count int64) {
	t.Helper()
	wanted := w.bytes.Load() + count
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if w.bytes.Load() < wanted {
			return errors.New("the pipe does not move")
		}
		return nil
	})
}

func TestAppendStoresAllThatItReadWhenSignalled(t *testing.T) {
	cluster := shared.Get(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			file := cluster.File(t, rand.Text())
			p := start(t, cluster.Dir, "append", "default/"+file.Key)
			w := produce(p, "", 100)
			w.awaitMore(t, 200<<10)
			inThePipe := w.bytes.Load()
			check(t, p.Process.Signal(signal))
			p.exits(0)
			w.stopped.Store(true)
			left, err := io.ReadAll(p.unread)
			check(t, err)
			w.done.Wait()
			read := w.written.Bytes()[:w.written.Len()-len(left)]
			if int64(len(read)) < inThePipe || !bytes.HasSuffix(read, []byte("\n")) {
				t.Errorf("it read %d bytes, up to %q; %d were written before the signal", len(read), read[len(read)-1:], inThePipe)
			}
			file.WantContent(read)
		})
	}
}

func TestAppendBlocksThroughAnOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 4, Gateways: 2})
	plain, split := start(t, cluster.Dir, "append", "default/plain"), start(t, cluster.Dir, "append", "default/", "--split")
	producers := map[string]*producer{"plain": produce(plain, "", 1000), "split": produce(split, "split\t", 1000)}
	before := map[string]int64{}
	for key, w := range producers {
		w.awaitMore(t, 500<<10)
		before[key] = w.bytes.Load()
	}
	cluster.KillAll(t)

	// Two that are told to stop say what they hold: one gives up by itself, the other at a second signal.
	unstored := filepath.Join(t.TempDir(), "unstored")
	waiting, hurried := start(t, cluster.Dir, "append", "default/a"), start(t, cluster.Dir, "append", "default/b", "--unstored", unstored)
	for _, p := range []*process{waiting, hurried} {
		p.write("one\ntwo\n")
		p.await("waiting for the cluster")
		p.write("three")
		check(t, p.Process.Signal(syscall.SIGTERM))
	}
	time.Sleep(2 * time.Second)
	check(t, hurried.Process.Signal(syscall.SIGTERM))
	hurried.exits(9, "13 bytes read, 13 not stored")
	wantFile(t, unstored, "one\ntwo\nthree")
	waiting.exits(9, "not stored: lines 1 to 2 (8 bytes from offset 0)", `2  "two\n"`, `3  "three"`)

	for key, w := range producers {
		if held := w.bytes.Load() - before[key]; held > 10<<20 {
			t.Errorf("%s took %d bytes during the outage", key, held)
		}
	}
	cluster.Up(t)
	for _, w := range producers {
		w.awaitMore(t, 500<<10)
		w.stopped.Store(true)
		w.done.Wait()
	}
	plain.exits(0, "waiting for the cluster", "answers again")
	split.exits(0)
	for key, w := range producers {
		cluster.File(t, key).WantContent(w.written.Bytes())
	}
}

func TestABadKeyCostsOnlyItsOwnLines(t *testing.T) {
	t.Parallel()
	cluster, folder, unstored := shared.Get(t), rand.Text()+"/", filepath.Join(t.TempDir(), "unstored")
	p := start(t, cluster.Dir, "append", "default/"+folder, "--split", "--unstored", unstored)
	var good, bad string
	for i, line := range []string{
		"no key\n", "\xff\tnot UTF-8\n", strings.Repeat("k", 1025) + "\ttoo long\n", strings.Repeat("k", 5000) + "\ttoo long for a batch\n",
		"a\t" + strings.Repeat("long\t", 3<<20) + "\n",
	} {
		good, bad = good+fmt.Sprintln(i), bad+line
		p.write(line + fmt.Sprintf("a\t%d\n", i))
	}
	check(t, p.stdin.Close())
	p.exits(9, "line 1 (7 bytes from offset 0): it has no tab", "not stored: line 3 ", "not stored: line 9 ", fmt.Sprint(len(bad), " not stored"))
	cluster.File(t, folder+"a").WantContent([]byte(good))
	wantFile(t, unstored, bad)
}

func TestASignalStoresNoHalfLineOfASplitStream(t *testing.T) {
	t.Parallel()
	cluster, folder, unstored := shared.Get(t), rand.Text()+"/", filepath.Join(t.TempDir(), "unstored")
	p := start(t, cluster.Dir, "append", "default/"+folder, "--split", "--json", "--unstored", unstored)
	p.write("alice\tpaid 100\nalice\tpaid 25")
	p.await("alice")
	check(t, p.Process.Signal(syscall.SIGTERM))
	p.exits(9, "not stored: line 2 ")
	cluster.File(t, folder+"alice").WantContent([]byte("paid 100\n"))
	wantFile(t, unstored, "alice\tpaid 25")
}

// Ctrl-C and systemd signal the producer too. It dies in mid-line, which ends the input.
func TestASignalToTheWholePipelineStoresNoHalfLine(t *testing.T) {
	t.Parallel()
	cluster, folder := shared.Get(t), rand.Text()+"/"
	p := start(t, cluster.Dir, "append", "default/"+folder, "--split", "--json")
	p.write("alice\tpaid 100\nalice\tpaid 25")
	p.await("alice")
	check(t, p.Process.Signal(syscall.SIGTERM))
	check(t, p.stdin.Close())
	p.exits(9, "not stored: line 2 ")
	cluster.File(t, folder+"alice").WantContent([]byte("paid 100\n"))
}

func TestAppendTakesALongLimitOnOutages(t *testing.T) {
	cluster := shared.Get(t)
	file := cluster.File(t, rand.Text())
	p := start(t, cluster.Dir, "append", "default/"+file.Key, "--retry-for", "1h")
	p.write("line\n")
	check(t, p.stdin.Close())
	p.exits(0)
	file.WantContent([]byte("line\n"))
}

func TestAnUnstoredLineIsNotJoinedToAnEarlierRunsHalf(t *testing.T) {
	t.Parallel()
	unstored := filepath.Join(t.TempDir(), "unstored")
	check(t, os.WriteFile(unstored, []byte("alice\thalf"), 0o600))
	p := start(t, shared.Get(t).Dir, "append", "default/"+rand.Text()+"/", "--split", "--unstored", unstored)
	p.write("no key\nnor here\n")
	check(t, p.stdin.Close())
	p.exits(9)
	wantFile(t, unstored, "alice\thalf\nno key\nnor here\n")
}

func TestAppendStopsIfAnotherWriterComesIntoALine(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	file := cluster.File(t, rand.Text())
	p := start(t, cluster.Dir, "append", "default/"+file.Key)
	_, err := p.stdin.WriteString("paid 10")
	check(t, err)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if got := file.Do("GET", "", nil); string(got.Body) != "paid 10" {
			return fmt.Errorf("the file is %v", got)
		}
		return nil
	})
	file.Append([]byte("other\n"))
	_, err = p.stdin.WriteString("00 EUR\n")
	check(t, errors.Join(err, p.stdin.Close()))
	p.exits(9)
	file.WantContent([]byte("paid 10other\n"))
}
