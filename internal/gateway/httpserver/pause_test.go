package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOnlyAnAdmittedBodyThatIsBeingReadMayPause(t *testing.T) {
	for _, path := range []string{"/admitted/read", "/admitted/ignored", "/stranger/read"} {
		t.Run(path, func(t *testing.T) {
			l, client := listen(t)
			l.writerStall = 20 * l.check
			serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(path, "/admitted") {
					_ = Admit(r, "key", nil)
				}
				if AllowPauses(r); strings.HasSuffix(path, "/read") {
					body, _ := io.ReadAll(r.Body)
					_, _ = w.Write(body)
				}
			}))
			_ = client.SetDeadline(time.Now().Add(time.Minute))
			_, _ = fmt.Fprintf(client, "PUT %s HTTP/1.1\r\nHost: h\r\nConnection: close\r\nContent-Length: 2\r\n\r\nx", path)
			want := "200 OK"
			if path == "/admitted/read" {
				want = "xy"
				time.AfterFunc(20*l.writerStall, func() { _, _ = io.WriteString(client, "y") })
			}
			if answer, err := io.ReadAll(client); err != nil || !strings.Contains(string(answer), want) {
				t.Fatalf("got %q, %v", answer, err)
			}
		})
	}
}
