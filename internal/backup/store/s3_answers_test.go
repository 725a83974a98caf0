package store

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAStalledAnswerEnds(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer service.Close()
	answer, err := checkedAnswers{service.Client().Transport, time.Millisecond}.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, service.URL, http.NoBody))
	if err == nil {
		_ = answer.Body.Close()
	}
	if !errors.Is(err, errStalled) {
		t.Errorf("it ended with %v", err)
	}
}

func serviceThatAnswers(t *testing.T, status int, body string) *S3 {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Unix(0, 0).UTC().Format(http.TimeFormat))
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}))
	t.Cleanup(service.Close)
	s, err := NewS3(Service{Endpoint: service.URL, Region: "any", AccessKey: "a", SecretKey: "b"}, "bucket")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyS3CanSayThatAnObjectIsMissing(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusGone} {
		for body, isMissing := range map[string]bool{"": false, "<html>no route</html>": false, "<Error><Code>NoSuchKey</Code></Error>": true} {
			if _, err := serviceThatAnswers(t, status, body).Get(t.Context(), "a", 0, Whole); err == nil || errors.Is(err, fs.ErrNotExist) != isMissing {
				t.Errorf("%d with %q gives %v", status, body, err)
			}
		}
	}
}

func TestARangeThatIsIgnoredIsCutOut(t *testing.T) {
	s := serviceThatAnswers(t, http.StatusOK, "0123456789")
	for offset, want := range map[int64]string{0: "012", 4: "456", 9: "9", 20: ""} {
		if got, err := s.Get(t.Context(), "a", offset, 3); err != nil || string(got) != want {
			t.Errorf("from %d: %q, %v", offset, got, err)
		}
	}
}
