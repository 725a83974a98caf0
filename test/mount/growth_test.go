//go:build tools

package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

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
