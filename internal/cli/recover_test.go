package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestARecoveryThatLeavesALostNameUnlinkedFails(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("Content-Type", "application/json"); {
		case r.URL.Query().Has("accept-loss"):
			w.WriteHeader(http.StatusNoContent)
		case r.URL.Query().Has("lost-names"):
			fmt.Fprint(w, `{"without_bucket": 1, "names": [{"name": "gone/file"}]}`)
		default:
			fmt.Fprint(w, `{}`)
		}
	}))
	defer gateway.Close()
	path := filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(path, fmt.Appendf(nil, `{"gateways": [%q], "token": "user", "admin_token": "admin"}`, gateway.URL), 0o600))
	start(t, path, "recover", "--accept-loss").exits(9, `"gone/file" has no bucket`)
}

func TestARecoveryTakesSpacesAfterTheCommasOfItsAnswers(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintf(w, `{"code": "refused", "message": "got [%s] [%s]"}`, r.URL.Query().Get("confirm-removal"), r.URL.Query().Get("deny-removal"))
	}))
	defer gateway.Close()
	path := filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(path, fmt.Appendf(nil, `{"gateways": [%q], "token": "user", "admin_token": "admin"}`, gateway.URL), 0o600))
	start(t, path, "recover", "--accept-loss", "--confirm-removal", "gateway-2, meta-4", "--deny-removal", "store-1, keys@store-4").
		exits(4, "got [gateway-2,meta-4] [store-1,keys@store-4]")
}
