package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func addressOf(file testcluster.File) string { return strings.TrimPrefix(file.Gateway.URL, "http://") }

// wire returns a request as it is sent. Its length is -1 for a body in chunks.
func wire(file testcluster.File, method, query string, body []byte, length int, headers ...string) []byte {
	request, err := http.NewRequest(method, file.Gateway.URL+file.Path()+query, bytes.NewReader(body))
	if err != nil {
		file.T.Fatal(err)
	}
	request.ContentLength = int64(length)
	for _, header := range append(headers, "Authorization: Bearer "+file.Gateway.Token) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	return testcluster.Wire(file.T, request)
}

func wantOneAnswer(file testcluster.File, request []byte, status int) testcluster.Answer {
	file.T.Helper()
	answers := testcluster.SendAndHalfClose(file.T, addressOf(file), request)
	if len(answers) != 1 {
		file.T.Fatalf("got %d answers to one request", len(answers))
	}
	return answers[0].Want(file.T, status)
}

func awaitContent(file testcluster.File, want []byte) {
	file.T.Helper()
	testcluster.Eventually(file.T, testcluster.Patience, func() error {
		if answer := file.Do("GET", "", nil); !bytes.Equal(answer.Body, want) {
			return fmt.Errorf("%v: %d bytes, want %d", answer, len(answer.Body), len(want))
		}
		return nil
	})
}

func TestWholeBodyIsStoredAlthoughItsSenderHasLeft(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 2 * mib, 20 * mib} {
		for framing, length := range map[string]int{"length": size, "chunks": -1} {
			t.Run(fmt.Sprint(framing, size), func(t *testing.T) {
				file, _ := begin(t)
				content := testcluster.Content("left", size)
				wantOneAnswer(file, wire(file, "PUT", "", content, length), 200)
				wantOneAnswer(file, wire(file, "POST", "?append", content, length), 200)
				file.WantContent(bytes.Repeat(content, 2))

				testcluster.SendAndClose(t, addressOf(file), wire(file, "PUT", "", content, length))
				awaitContent(file, content)
			})
		}
	}
}

func TestEveryRequestIsAnsweredAfterAHalfClose(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, _ := begin(t)
		file.Put(tenBytes)
		wantOneAnswer(file, wire(file, "GET", "", nil, 0), 200).WantBody(t, tenBytes)
		wantOneAnswer(file, wire(file, w.method, w.queryFor(file), []byte(w.body), len(w.body), w.headers...), w.status)
	})
}

// The first answer to a client that has closed its socket resets the connection, and
// no later one can be written. The requests that had arrived by then still count.
func TestPipelinedWritesAreAllMadeAlthoughNoAnswerCanBeSent(t *testing.T) {
	file, _ := begin(t)
	var requests, want []byte
	for i := range 20 {
		line := testcluster.Content(fmt.Sprint(i), 500)
		requests, want = append(requests, wire(file, "POST", "?append", line, -1)...), append(want, line...)
	}
	broken := wire(file, "POST", "?append", tenBytes, -1)
	testcluster.SendAndClose(t, addressOf(file), append(requests, broken[:len(broken)-len("0\r\n\r\n")]...))
	awaitContent(file, want)
	file.Append(tenBytes, fmt.Sprint("Quarry-If-Size: ", len(want)))
}
