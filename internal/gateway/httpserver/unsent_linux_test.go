package httpserver

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Most of the puts are still in their client's kernel when their deletes arrive.
func TestADeleteWaitsForItsPutInAnotherConnectionsPipeline(t *testing.T) {
	const mostRounds = 40
	for _, pipelined := range []bool{false, true} {
		for round := 1; !allPutsPrecedeTheirDeletes(t, pipelined, ""); round++ {
			if round == mostRounds {
				t.Fatalf("none of %d rounds had each put before its delete", mostRounds)
			}
		}
	}
}

// Two writes in one packet show that the client does not wait, so no swap is excused.
func TestNoDeletePassesAPipelineThatIsKnownFromItsStart(t *testing.T) {
	for _, pipelined := range []bool{false, true} {
		allPutsPrecedeTheirDeletes(t, pipelined, strings.Repeat(writeWithLength("POST", "other", 1), 2))
	}
}

// allPutsPrecedeTheirDeletes fails the test unless the contract demands the exception: a write was refused after a pause
// of the process, or a put reached the gateway after its delete, on a connection whose client may be reading its answers.
func allPutsPrecedeTheirDeletes(t *testing.T, pipelined bool, opening string) bool {
	const files = 60
	s := serveShard(t, turnWait, slowerAtFirst)
	s.listsStalled.Store(true)
	puts, deletes := s.dial(), s.dial()
	for _, pipeline := range []visitor{puts, deletes} {
		_, _ = io.WriteString(pipeline, opening)
	}
	var cameLater [files]bool
	for i := range files {
		length, _ := io.WriteString(puts, writeWithLength("PUT", fmt.Sprint(i, "?first"), 30_000))
		cameLater[i] = unsent(t, puts) >= length
		if request := strings.Replace(chunkedPut(fmt.Sprint(i, "?second"), ""), "PUT", "DELETE", 1); pipelined {
			_, _ = io.WriteString(deletes, request)
		} else {
			_ = s.send(request).Close()
		}
	}
	all := true
	for i := range files {
		name := fmt.Sprint("/", i)
		isSwapped := slices.Equal(s.awaitWritten(name, 2), []string{"second", "first"})
		if _, mayRead := s.afterAnswer.Load(name); isSwapped && mayRead && cameLater[i] && opening == "" {
			all = false
		} else {
			s.wantWritten(name, "first", "second")
		}
	}
	return all && s.stalled.Load() == 0
}

// unsent returns how many bytes a client's kernel has not sent yet.
func unsent(t *testing.T, client visitor) (count int) {
	raw, err := client.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	closed := raw.Control(func(descriptor uintptr) { count, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) })
	if err := cmp.Or(closed, err); err != nil {
		t.Fatal(err)
	}
	return count
}
