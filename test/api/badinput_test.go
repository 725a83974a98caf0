package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestBadRequestsChangeNothing(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for _, request := range []string{
		"PATCH ", "PATCH ?offset=", "PATCH ?offset=-1", "PATCH ?offset=x", "PATCH ?offset=1.5", "PATCH ?offset=99999999999999999999",
		"POST ", "POST ?truncate", "POST ?truncate=-1", "POST ?truncate=x", "POST ?tier=", "POST ?tier=warm",
		"POST ?link=", "POST ?link=default", "POST ?rename=", "POST ?rename=default", "POST ?append&truncate=0",
		"PUT ?=1", "GET ?follow&from=-1", "GET ?follow&from=x",
		"POST ?expiry",
		"POST ?expiry|Quarry-TTL: -1", "POST ?expiry|Quarry-TTL: soon", "POST ?expiry|Quarry-TTL: 99999999999999999999",
		"PUT |Quarry-TTL: 9223372036854775807", "PUT |Quarry-TTL: 60|Quarry-TTL-Anchor: read", "PUT |Quarry-Expires-At: tomorrow",
		"PUT |Quarry-TTL: 60|Quarry-Expires-At: 2100-01-01T00:00:00Z",
		"POST ?append|Quarry-If-Size: -1", "POST ?append|Quarry-If-Size: ten",
	} {
		parts := strings.Split(request, "|")
		method, query, _ := strings.Cut(parts[0], " ")
		t.Run(request, func(t *testing.T) {
			file.Gateway.Do(t, method, file.Path()+query, nil, parts[1:]...).WantError(t, 400, "bad_request")
		})
	}
	for _, limit := range []string{"-1", "x"} {
		file.Gateway.Do(t, "GET", "/v1/files/default/?list&limit="+limit, nil).WantError(t, 400, "bad_request")
	}
	wantUntouched(file, before)
}

// A slip of the verb must not turn an append into a replacement, nor may a size wrap around.
func TestDoubtfulRequestsAreRefused(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for _, request := range []string{
		"PUT ?append", "PUT ?offset=3", "POST ?apend", "DELETE ?expiry", "TRACE ",
		"PATCH ?offset=9223372036854775807", "PATCH ?offset=18446744073709551615",
	} {
		method, query, _ := strings.Cut(request, " ")
		if err := statusAmong(file.Do(method, query, []byte("body")), 400, 405, 413, 501); err != nil {
			t.Error(err)
		}
	}
	wantUntouched(file, before)
}

func TestUnknownPathIsAnErrorLikeAnyOther(t *testing.T) {
	file, _ := begin(t)
	file.Gateway.Do(t, "GET", "/v1/nothing", nil).WantError(t, 404, "not_found")
}

func TestBodyThatSaysItIsTooLongIsRefusedUnread(t *testing.T) {
	file, _ := begin(t)
	connection, err := net.Dial("tcp", strings.TrimPrefix(file.Gateway.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
	_, _ = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", file.Path(), file.Gateway.Token, 2<<40+1)
	if status, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(status, " 413 ") {
		t.Errorf("got %q, %v", status, err)
	}
}

func TestBodyThatBreaksOffChangesNothing(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for _, w := range writes[:3] {
		for _, size := range []int{5, 9 * mib} {
			sent := string(testcluster.Content("broken", size))
			sendAndHangUp(t, file, w, fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size+1, sent))
			sendAndHangUp(t, file, w, fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", size, sent))
		}
	}
	wantUntouched(file, before)
}

// sendAndHangUp closes only its own direction, so that it can tell when the gateway is done.
func sendAndHangUp(t *testing.T, file testcluster.File, w write, rest string) {
	t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(file.Gateway.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
	_, _ = fmt.Fprintf(connection, "%s %s%s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\n%s", w.method, file.Path(), w.query, file.Gateway.Token, rest)
	_ = connection.(*net.TCPConn).CloseWrite()
	if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
		defer response.Body.Close()
		if response.StatusCode < 400 {
			t.Errorf("%s of half a body: %s", w.name, response.Status)
		}
	}
}
