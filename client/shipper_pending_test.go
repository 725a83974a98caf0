package client_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// A look at the file shows only what has landed so far. The last attempt before it may land just after it.
func TestAShipperRemembersAnAttemptThatMayLandAfterItsLook(t *testing.T) {
	t.Parallel()
	for _, givesUp := range []bool{false, true} {
		var s sleeper
		look := func(size int64) http.HandlerFunc {
			return func(w http.ResponseWriter, _ *http.Request) { describe(w, "1", size) }
		}
		overloadedForLong := func(w http.ResponseWriter, r *http.Request) {
			s.slept.Add(int64(time.Hour))
			refuse(429, client.ErrOverloaded, "")(w, r)
		}
		landed := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				acceptOneInABatch(w, r)
				return
			}
			look(5)(w, r)
			_, _ = io.WriteString(w, "line\n")
		}
		file := s.connect(t, script(t, look(0), s.missesTheAnswer, look(0), overloadedForLong, landed))
		shipper, failures := s.Shipper(), 0
		shipper.SetClock(func() time.Time { return time.Now().Add(time.Duration(s.slept.Load())) })
		shipper.Waiting = func(error, time.Duration) bool {
			failures++
			return !givesUp || failures < 2
		}
		got := shipper.AppendAll(t.Context(), []client.Append{{File: file, Data: []byte("line\n")}})[0]
		if got.Repeated == givesUp || errors.Is(got.Err, client.ErrUnknownOutcome) != givesUp {
			t.Errorf("giving up is %t: got %+v", givesUp, got)
		}
	}
}

func acceptOneInABatch(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	_, _ = io.WriteString(w, `{"results": [{"status": 200}]}`)
}

// The file gains the decoded bytes, which are neither as many as those that were sent, nor the same.
func TestAShipperDoesNotLookForEncodedBytes(t *testing.T) {
	t.Parallel()
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	must(io.WriteString(packer, "line\n"))
	must(0, packer.Close())
	var s sleeper
	empty := func(w http.ResponseWriter, _ *http.Request) { describe(w, "1", 0) }
	grown := func(w http.ResponseWriter, _ *http.Request) { describe(w, "1", 5) }
	file := s.connect(t, script(t, empty, s.missesTheAnswer, grown, accept))
	shipper := s.Shipper()
	shipper.SetClock(func() time.Time { return time.Now().Add(time.Duration(s.slept.Load())) })
	encoded := client.Append{File: file, Data: packed.Bytes(), Options: []client.WriteOption{client.WithContentEncoding("gzip")}}
	if got := shipper.AppendAll(t.Context(), []client.Append{encoded})[0]; got.Err != nil || !got.Repeated {
		t.Errorf("got %+v", got)
	}
}

// The repeat began in time, but its sender then stood still, perhaps before the request had left.
func TestASuccessThatComesAfterTheKeysLifetimeIsNotTrusted(t *testing.T) {
	t.Parallel()
	for _, batched := range []bool{false, true} {
		for pause, trusted := range map[time.Duration]bool{5 * time.Minute: true, 15 * time.Minute: false} {
			var s sleeper
			late := func(w http.ResponseWriter, r *http.Request) {
				s.slept.Add(int64(pause))
				describe(w, "1", 1)
				acceptOneInABatch(w, r)
			}
			file := s.connect(t, script(t, refuse(503, client.ErrUnavailable, ""), late))
			var err error
			if batched {
				_, err = s.Batcher().Append(t.Context(), file, []byte("x"))
			} else {
				_, err = file.Append(t.Context(), []byte("x"))
			}
			if (err == nil) != trusted || errors.Is(err, client.ErrUnknownOutcome) == trusted {
				t.Errorf("batched is %t, after %v: %v", batched, pause, err)
			}
		}
	}
}
