package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
)

func TestOnlyAStalledBodyIsABadRequestThatMayBeRepeated(t *testing.T) {
	for err, want := range map[error]string{files.ErrStalledBody: "1", files.ErrInvalid: ""} {
		w := httptest.NewRecorder()
		if status := (&exchange{w: w, r: httptest.NewRequest(http.MethodPut, "/", nil)}).fail(err); status != http.StatusBadRequest || w.Header().Get("Retry-After") != want {
			t.Errorf("%v: %d, %v", err, status, w.Header())
		}
	}
}
