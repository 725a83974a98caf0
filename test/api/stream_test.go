package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// stream is a streamed append whose body the test writes.
type stream struct {
	*io.PipeWriter
	file     testcluster.File
	answered chan testcluster.Answer
}

func beginStream(file testcluster.File, headers ...string) stream {
	body, writer := io.Pipe()
	s := stream{writer, file, make(chan testcluster.Answer, 1)}
	go func() {
		answer, _ := file.Gateway.Try(context.Background(), "POST", file.Path()+"?append&stream", body, headers...)
		s.answered <- answer
	}()
	file.T.Cleanup(func() { _ = body.Close() })
	return s
}

func beginRawStream(file testcluster.File, headers string) net.Conn {
	raw, err := net.Dial("tcp", strings.TrimPrefix(file.Gateway.URL, "http://"))
	if err != nil {
		file.T.Fatal(err)
	}
	file.T.Cleanup(func() { _ = raw.Close() })
	fmt.Fprintf(raw, "POST %s?append&stream HTTP/1.1\r\nHost: q\r\n%s\r\nTransfer-Encoding: chunked\r\n\r\n", file.Path(), headers)
	return raw
}

// send waits until the file has some content, while the stream stays open and silent.
func (s stream) send(text, content string) {
	s.file.T.Helper()
	if _, err := io.WriteString(s, text); err != nil {
		s.file.T.Fatal(err)
	}
	s.await(content)
}

func (s stream) await(content string) {
	s.file.T.Helper()
	testcluster.Eventually(s.file.T, testcluster.Timeout, func() error {
		if got := s.file.Do("GET", "", nil); string(got.Body) != content {
			return fmt.Errorf("%v, want %q", got, content)
		}
		return nil
	})
}

func TestAStreamIsCommittedWhileItRuns(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file, "Content-Type: video/mp2t", "Quarry-TTL: 1000", "If-None-Match: *")
	s.send("one", "one")
	s.send("two", "onetwo")
	file.Append([]byte("-"))
	_, _ = io.WriteString(s, "end")
	_ = s.Close()
	answer := (<-s.answered).Want(t, http.StatusOK)
	read := file.WantContent([]byte("onetwo-end")).WantSameVersion(t, answer)
	if answer.Int(t, "Quarry-Offset") != 0 || answer.Int(t, "Quarry-Stored") != 9 || read.Header.Get("Content-Type") != "video/mp2t" || read.Expiry(t).IsZero() {
		t.Fatal(answer.Header, read.Header)
	}
}

func TestAStreamMayBeLongerThanAnAppendOrEmpty(t *testing.T) {
	file, _ := begin(t)
	content := testcluster.Content("stream", 65*mib)
	file.Must("POST", "?append&stream", nil)
	file.WantContent(nil)
	file.Must("POST", "?stream&append", content, "Quarry-If-Size: 0")
	file.WantContent(content)
}

func TestABrokenStreamKeepsWhatCameBefore(t *testing.T) {
	file, _ := begin(t)
	raw := beginRawStream(file, "Authorization: Bearer "+file.Gateway.Token)
	fmt.Fprint(raw, "3\r\none\r\n")
	stream{file: file}.await("one")
	fmt.Fprint(raw, "3\r\ntwo\r\n")
	_ = raw.Close()
	stream{file: file}.await("onetwo")
}

func TestAPlacedStreamEndsIfAnotherWriterComesBetween(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file, "Quarry-If-Size: 0")
	s.send("one", "one")
	file.Append([]byte("-"))
	_, _ = io.WriteString(s, "two")
	_ = s.Close()
	answer := <-s.answered
	if answer.WantError(t, http.StatusServiceUnavailable, "precondition_failed"); answer.Int(t, "Quarry-Stored") != 3 {
		t.Fatal(answer.Header)
	}
	file.WantContent([]byte("one-"))
}

// ffmpeg reads no answer while it records, so only a failed write tells it.
func TestARefusedStreamLosesItsConnection(t *testing.T) {
	file, _ := begin(t)
	for _, header := range []string{"Authorization: Bearer wrong", "Authorization: Bearer " + file.Gateway.Token + "\r\nQuarry-If-Size: 1"} {
		raw := beginRawStream(file, header)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if _, err := fmt.Fprint(raw, "1\r\nx\r\n"); err == nil {
				return fmt.Errorf("with %q, the gateway still takes bytes", header)
			}
			return nil
		})
	}
	file.WantMissing()
}

func TestAStreamRefusesWhatItCouldNotHeed(t *testing.T) {
	file, _ := begin(t)
	body := tenBytes
	file.Do("POST", "?append&stream=false", body).WantError(t, 400, "bad_request")
	file.Do("POST", "?stream", body).WantError(t, 400, "bad_request")
	file.Do("POST", "?append&stream", body, "Idempotency-Key: k").WantError(t, 400, "bad_request")
	file.Do("POST", "?append&stream", body, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==").WantError(t, 400, "bad_request")
	file.Do("POST", "?append&stream", body, "Content-Encoding: gzip").WantError(t, 415, "unsupported_encoding")
	file.Do("POST", "?append&stream", body, "If-Match: *").WantError(t, 412, "precondition_failed")
	file.WantMissing()
}

func TestAStreamEndsIfAnotherWriterComesIntoALine(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file)
	s.send("paid 10", "paid 10")
	file.Append([]byte("other\n"))
	_, _ = io.WriteString(s, "00 EUR\n")
	_ = s.Close()
	(<-s.answered).WantError(t, http.StatusServiceUnavailable, "precondition_failed")
	file.WantContent([]byte("paid 10other\n"))
}

func TestAStreamKeepsItsLinesWholeBesideAnotherWriter(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file)
	s.send("one\n", "one\n")
	file.Append([]byte("other\n"))
	s.send("two\nth", "one\nother\ntwo\n")
	time.Sleep(1500 * time.Millisecond) // A stream that is alone would commit the line's start by now.
	file.Append([]byte("another\n"))
	_, _ = io.WriteString(s, "ree\nend")
	_ = s.Close()
	(<-s.answered).Want(t, http.StatusOK)
	file.WantContent([]byte("one\nother\ntwo\nanother\nthree\nend"))
}

func TestAStreamGoesOnAfterARotationWithinALine(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file)
	s.send("one\ntw", "one\ntw")
	file.Post("?rename=" + file.Beside(".1").Argument())
	s.send("o\n", "o\n")
	_ = s.Close()
	(<-s.answered).Want(t, http.StatusOK)
}

func TestARotationDoesNotHideAWriterThatHasComeIntoALine(t *testing.T) {
	file, _ := begin(t)
	s := beginStream(file)
	s.send("paid 10", "paid 10")
	file.Append([]byte("other\n"))
	file.Post("?rename=" + file.Beside(".1").Argument())
	_, _ = io.WriteString(s, "00 EUR\n")
	_ = s.Close()
	(<-s.answered).WantError(t, http.StatusServiceUnavailable, "precondition_failed")
	file.WantMissing()
}
