package cli_test

import (
	"io"
	"net/http"
	"testing"
)

func TestGrepSaysThatItMayBeIncomplete(t *testing.T) {
	t.Parallel()
	const end = `{"error": {"code": "search_incomplete", "status": 409, "message": "the search may be incomplete", "retry": "x"}}`
	for lines, printed := range map[string]string{"": "", `{"key": "log", "line": "found"}`: "default/log:1\n"} {
		cluster, _ := behindProxy(t, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("grep") {
				_, _ = io.WriteString(w, lines+end) // The command's output tells.
			}
			return !r.URL.Query().Has("grep")
		})
		start(t, cluster, "grep", "-c", "found", "default/").exits(9, printed, "may be incomplete")
	}
}
