package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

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
	testcluster.Eventually(file.T, testcluster.Timeout, func() error {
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

// A connection that is slow to send its request stands for a goroutine that is late.
func TestARecordersUploadsTakeEffectInTheOrderOfTheirConnections(t *testing.T) {
	const versions = 50
	file, _ := begin(t)
	var conns [versions]net.Conn
	for i := range conns {
		conn, err := net.Dial("tcp", addressOf(file))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		conns[i] = conn
	}
	for i, conn := range slices.Backward(conns[:]) {
		if _, err := conn.Write(wire(file, "PUT", "", fmt.Append(nil, i), -1, "Connection: close", "User-Agent: Lavf/59")); err != nil {
			t.Fatal(err)
		}
	}
	for i, conn := range conns {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || response.Header.Get("Quarry-Version") != fmt.Sprint(i+1) {
			t.Fatalf("upload %d got %+v, %v", i+1, response, err)
		}
	}
}

// All connections have one address and one key, and the slow upload ends only after the others.
func TestNoWriteWaitsForAnotherConnectionsUpload(t *testing.T) {
	file, _ := begin(t)
	upload := wire(file, "PUT", "", tenBytes, len(tenBytes))
	slow, err := net.Dial("tcp", addressOf(file))
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	if _, err := slow.Write(upload[:len(upload)-1]); err != nil {
		t.Fatal(err)
	}
	testcluster.SendAndClose(t, addressOf(file), append(wire(file, "PUT", "", []byte("a"), 1), wire(file, "POST", "?append", []byte("b"), 1)...))
	testcluster.Eventually(t, 30*time.Second, func() error { // The gateway would give the upload up only after two minutes.
		if got := file.Do("GET", "", nil).Body; string(got) != "ab" {
			return fmt.Errorf("the file has %q", got)
		}
		return nil
	})
}

func pipelinedPuts(file testcluster.File, count int, content []byte) (requests []byte) {
	for i := range count {
		requests = append(requests, wire(file.Beside(i), "PUT", "", content, -1)...)
	}
	return requests
}

// When this client closes its socket, its kernel still has megabytes to send.
func TestPipelinedUploadsAllArriveAlthoughTheirSenderHasLeft(t *testing.T) {
	const uploads = 12
	file, _ := begin(t)
	content := testcluster.Content("pipelined", 2*mib)
	testcluster.SendAndClose(t, addressOf(file), pipelinedPuts(file, uploads, content))
	for i := range uploads {
		awaitContent(file.Beside(i), content)
	}
}

func TestAnswersThatWereHeldBackAllCome(t *testing.T) {
	const uploads = 12
	file, _ := begin(t)
	requests := pipelinedPuts(file, uploads, testcluster.Content("held", 100*kib))
	if answers := testcluster.SendAndHalfClose(t, addressOf(file), requests); len(answers) != uploads {
		t.Fatalf("after a half-close, %d answers came", len(answers))
	}
	waiting := beginSlowly(t, file, "PUT", "Content-Length: 0\r\n")
	if _, err := waiting.Write(requests); err != nil {
		t.Fatal(err)
	}
	for range uploads + 1 {
		waiting.want(t, 200)
	}
}

func TestEachAppendIsMadeWholeIfItsClientHangsUp(t *testing.T) {
	file, _ := begin(t)
	var sent []byte
	for number := range 600 {
		line := fmt.Appendln(nil, number)
		if number%10 >= 7 {
			line = append(bytes.Repeat([]byte("x"), 300_000), line...)
		}
		testcluster.SendAndClose(t, addressOf(file), wire(file, "POST", "?append", line, len(line)))
		sent = append(sent, line...)
	}
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if size := file.Do("HEAD", "", nil).Header.Get("Quarry-Size"); size != fmt.Sprint(len(sent)) {
			return fmt.Errorf("%s of %d bytes are stored", size, len(sent))
		}
		return nil
	})
	sorted := func(text []byte) []string { return slices.Sorted(strings.Lines(string(text))) }
	if !slices.Equal(sorted(file.Must("GET", "", nil).Body), sorted(sent)) {
		t.Error("the file has other lines than were sent")
	}
}
