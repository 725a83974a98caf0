package httpserver

import (
	"net/http"
	"testing"

	"fernhill.example/quarry/internal/base/task"
)

func TestAnAnswerThatOutweighsASmallLimitIsServedAlone(t *testing.T) {
	const connections = 64
	admission := NewAdmission(task.System(), connections)
	listener, err := admission.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	serve(t, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if Admit(r, "key", nil) != nil || Reserve(r, 2*connections*connBytes) != nil {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	if status := (&site{t: t, address: listener.Addr().String()}).dial().ask("", ""); status != http.StatusOK {
		t.Fatal(status)
	}
}
