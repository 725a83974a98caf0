//go:build tools

package mount_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

func TestSendfileCatchesUpWithAnotherHostsAppends(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	file := mount(t, cluster).open("log", os.O_RDONLY|os.O_CREATE)
	for i, length := range []int{1, 4096, 5, 200_000} {
		more, got := strings.Repeat(fmt.Sprint(i), length), ""
		cluster.File(t, t.Name()+"/log").Append([]byte(more))
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			sent, err := sendRest(t, file)
			check(t, err)
			if got += sent; got != more {
				return fmt.Errorf("sendfile gives %d of %d bytes, with %d zeros", len(got), length, strings.Count(got, "\x00"))
			}
			return nil
		})
	}
}

func TestSendfileOfANewOpeningHasAnotherHostsAppendWhileThisOneWrites(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	log := h.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	repeatDuring(t, func() {
		for i := range 10 {
			line := fmt.Sprintln(strings.Repeat("x", 50_000), i)
			cluster.File(t, t.Name()+"/log").Append([]byte(line))
			file := h.open("log", os.O_RDONLY)
			if got, err := sendRest(t, file); err != nil || !strings.Contains(got, line[len(line)-4:]) || strings.Contains(got, "\x00") {
				t.Errorf("after append %d, sendfile gives %d bytes, with %d zeros: %v", i, len(got), strings.Count(got, "\x00"), err)
			}
			check(t, file.Close())
		}
	}, func() error {
		_, err := log.WriteString("\n")
		return err
	})
}

func TestSendfileReachesTheSizeOfAnFstatThatOthersHaveCrossed(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/log")
	stored.Put([]byte("line\n"))
	file, sink := h.open("log", os.O_RDONLY), host{t: t}.open(os.DevNull, os.O_WRONLY)
	repeatDuring(t, func() {
		for range 100 {
			stored.Append([]byte("line\n"))
		}
	}, func() error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		sent, err := unix.Sendfile(int(sink.Fd()), int(file.Fd()), new(info.Size()-1), 1)
		if sent == 0 {
			return fmt.Errorf("sendfile ends before %d", info.Size())
		}
		return err
	})
}

func TestASeekFindsTheEndOfAFileThatGrowsAndIsShortened(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	file := mount(t, cluster).open("log", os.O_RDONLY|os.O_CREATE)
	for _, size := range []int64{100, 50, 70, 200, 1} {
		cluster.File(t, t.Name()+"/log").Put(make([]byte, size))
		if end, err := file.Seek(0, io.SeekEnd); end != size {
			t.Errorf("the end is at %d, want %d: %v", end, size, err)
		}
	}
}
