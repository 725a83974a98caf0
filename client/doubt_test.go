package client_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// sleeper is a client whose clock a test can move ahead.
type sleeper struct {
	*client.Client
	slept atomic.Int64
}

func (s *sleeper) connect(t *testing.T, gateway *scripted) client.File {
	t.Helper()
	s.Client = connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{})
	s.SetClock(func() time.Time { return time.Now().Add(time.Duration(s.slept.Load())) })
	return s.File("default", "a")
}

// missesTheAnswer takes a whole request, while its sender stands still for a quarter of an hour.
func (s *sleeper) missesTheAnswer(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	s.slept.Add(int64(15 * time.Minute))
	hangUp(w, r)
}

func TestAClientThatStoodStillRepeatsNothingUnderAForgottenKey(t *testing.T) {
	t.Parallel()
	line := []byte("line\n")
	for name, write := range map[string]func(*client.Client, client.File) error{
		"append": func(_ *client.Client, f client.File) error {
			_, err := f.Append(t.Context(), line)
			return err
		},
		"delete": func(_ *client.Client, f client.File) error { return f.Delete(t.Context()) },
		"bucket": func(c *client.Client, _ client.File) error { return c.CreateBucket(t.Context(), "logs") },
		"batcher": func(c *client.Client, f client.File) error {
			_, err := c.Batcher().Append(t.Context(), f, line)
			return err
		},
		"a batch, and nothing behind it": func(c *client.Client, f client.File) error {
			return c.AppendAll(t.Context(), []client.Append{{File: f, Data: line}, {File: f}})[0].Err
		},
	} {
		var s sleeper
		gateway := script(t, accept, s.missesTheAnswer, accept)
		file := s.connect(t, gateway)
		must(file.Append(t.Context(), line)) // On a connection that has been used, the transport repeats by itself.
		if err := write(s.Client, file); !errors.Is(err, client.ErrUnknownOutcome) || gateway.requests.Load() != 2 {
			t.Errorf("%s: %d attempts, then %v", name, gateway.requests.Load()-1, err)
		}
	}
}

func TestAnUploadThatNeverLeftWholeIsRepeatedAtAnyAge(t *testing.T) {
	t.Parallel()
	var s sleeper
	breakOff := func(http.ResponseWriter, *http.Request) {
		s.slept.Add(int64(time.Hour))
		panic(http.ErrAbortHandler)
	}
	const size = 128 << 20 // No socket takes so much.
	file := s.connect(t, script(t, breakOff, accept))
	if info, err := file.Put(t.Context(), strings.NewReader(strings.Repeat("x", size))); info.Size != size {
		t.Errorf("got %+v, %v", info, err)
	}
}

func TestARefusalAfterSilenceDoesNotPassForARefusal(t *testing.T) {
	t.Parallel()
	for code, status := range map[client.Code]int{client.ErrNotFound: 404, client.ErrExists: 409} {
		for _, warm := range [][]http.HandlerFunc{nil, {accept}} {
			file := script(t, append(warm, hangUp, refuse(status, code, ""))...).file(t, client.Options{})
			if warm != nil {
				must(file.Append(t.Context(), []byte("x")))
			}
			err := file.Delete(t.Context())
			if !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, code) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
				t.Errorf("%s: %v", code, err)
			}
			if last, ok := errors.AsType[*client.Error](err); !ok || last.Code != code {
				t.Errorf("%s is not named by %v", code, err)
			}
		}
	}
}

func TestAFailedConditionEndsTheDoubt(t *testing.T) {
	t.Parallel()
	afterSilence := func() client.File {
		return script(t, hangUp, refuse(412, client.ErrPreconditionFailed, "")).file(t, client.Options{})
	}
	_, putErr := afterSilence().Put(t.Context(), strings.NewReader(""), client.IfAbsent())
	file := afterSilence()
	_, linkErr := file.Link(t.Context(), file)
	if !errors.Is(putErr, client.ErrPreconditionFailed) || !errors.Is(linkErr, fs.ErrExist) || errors.Is(errors.Join(putErr, linkErr), client.ErrUnknownOutcome) {
		t.Errorf("the put ends with %v, and the link with %v", putErr, linkErr)
	}
}

func TestAShipperSaysSoIfItsDataMayHaveLeftWithATruncation(t *testing.T) {
	cluster := sharedCluster(t)
	admin := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, admin)
	direct := admin.File(bucket, "a")
	must(direct.Append(t.Context(), nil))
	outage := &longOutage{armed: true, lands: true, meanwhile: func() { must(direct.Truncate(t.Context(), 0)) }}
	c := connect(t, cluster, client.Options{Transport: outage})
	shipper := c.Shipper()
	shipper.SetClock(func() time.Time { return time.Now().Add(outage.passed) })
	if got := shipper.AppendAll(t.Context(), []client.Append{{File: c.File(bucket, "a"), Data: []byte("line\n")}})[0]; got.Err != nil || !got.Repeated {
		t.Errorf("got %+v", got)
	}
}

func TestAFollowerThatResumesTooLateDoesNotEndAsAWholeOne(t *testing.T) {
	t.Parallel()
	breakOff := func(w http.ResponseWriter, _ *http.Request) {
		describe(w, "1", 3)
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	file := script(t, breakOff, refuse(404, client.ErrNotFound, "")).file(t, client.Options{})
	if _, err := io.ReadAll(must(file.Follow(t.Context(), 0))); !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, client.ErrNotFound) {
		t.Errorf("it ended with %v", err)
	}
}

// The client's own clocks show nothing of the quarter of an hour.
func TestARepeatAfterAPauseOfTheMachineIsNamed(t *testing.T) {
	t.Parallel()
	for pause, wanted := range map[time.Duration]error{time.Minute: nil, 15 * time.Minute: client.ErrUnknownOutcome} {
		later := func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Date", time.Now().Add(pause).UTC().Format(http.TimeFormat))
			accept(w, r)
		}
		missesTheAnswer := func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			hangUp(w, r)
		}
		gateway := script(t, accept, missesTheAnswer, later, later)
		file := connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{}).File("default", "a")
		must(file.Append(t.Context(), []byte("one\n")))
		if _, err := file.Append(t.Context(), []byte("two\n")); !errors.Is(err, wanted) {
			t.Errorf("after %v: %v", pause, err)
		}
		must(file.Append(t.Context(), []byte("three\n")))
	}
}
