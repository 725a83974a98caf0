package client_test

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// longOutage is a network on which one batch of appends gets no answer, and an hour
// then passes. As the real cluster does not live through that hour, it gets other
// idempotency keys afterwards, which is as if it had forgotten the earlier ones.
type longOutage struct {
	armed, lands bool
	meanwhile    func()
	passed       time.Duration
}

var idempotencyKey = regexp.MustCompile(`Idempotency-Key: \w+`)

func (o *longOutage) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/appends" {
		return http.DefaultTransport.RoundTrip(request)
	}
	body := idempotencyKey.ReplaceAllStringFunc(string(must(io.ReadAll(request.Body))), func(field string) string {
		if o.passed == 0 {
			return field
		}
		return "Idempotency-Key: " + strings.ToLower(strings.TrimPrefix(field, "Idempotency-Key: ")) // The client's keys are in upper case.
	})
	request = request.Clone(request.Context())
	if o.armed && !o.lands {
		body = strings.Repeat("?", len(body))
	}
	request.Body = io.NopCloser(strings.NewReader(body))
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || !o.armed {
		return response, err
	}
	o.armed, o.passed = false, time.Hour
	o.meanwhile()
	return nil, errors.Join(errCut, response.Body.Close())
}

func TestAShipperOutlastsItsIdempotencyKeys(t *testing.T) {
	cluster := sharedCluster(t)
	admin := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, admin)
	long := strings.Repeat("other\n", 1<<20/6+1) // The search reads the lost line in two parts.
	for _, test := range []struct {
		name          string
		right         client.Right
		lands         bool
		before, after string
		want          string
		repeated      bool
	}{
		{"alone, landed", client.RightAppend, true, "", "", "same\nsame\nsame\n", true},
		{"alone, lost", client.RightAppend, false, "", "", "same\nsame\n", false},
		{"a reader among others, landed", client.RightWrite, true, long, "other\n", "same\n" + long + "same\nother\nsame\n", true},
		{"a reader among others, lost", client.RightWrite, false, "", "else\n", "same\nelse\nsame\n", false},
		{"blind among others, landed", client.RightAppend, true, "", "other\n", "same\nsame\nother\nsame\n", true},
		{"blind among others, lost", client.RightAppend, false, "", "other\n", "same\nother\nsame\n", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			direct := admin.File(bucket, test.name)
			other := func(text string) { must(direct.Append(t.Context(), []byte(text))) }
			outage := &longOutage{lands: test.lands, meanwhile: func() { other(test.after) }}
			limited := cluster
			limited.Token = must(admin.CreateKey(t.Context(), "shipper", client.Scope{Right: test.right, Buckets: []string{bucket}})).Token
			c := connect(t, limited, client.Options{Transport: outage})
			shipper := c.Shipper()
			shipper.SetClock(func() time.Time { return time.Now().Add(outage.passed) })
			line := []client.Append{{File: c.File(bucket, test.name), Data: []byte("same\n")}}
			first := shipper.AppendAll(t.Context(), line)[0]
			other(test.before)
			outage.armed = true
			second := shipper.AppendAll(t.Context(), line)[0]
			if first.Err != nil || second.Err != nil || second.Repeated != test.repeated || second.Offset != int64(strings.LastIndex(test.want, "same")) {
				t.Errorf("got %+v, then %+v", first, second)
			}
			wantContent(t, direct, test.want)
		})
	}
}

// slowUplink takes the body of an append in pieces, for longer than its client's stall timeout.
type slowUplink struct{}

func (slowUplink) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		var body strings.Builder
		for range 24 {
			_, _ = io.CopyN(&body, request.Body, request.ContentLength/23+1)
			time.Sleep(time.Second / 2)
		}
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(strings.NewReader(body.String()))
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestAHurriedShipperEndsNoAttemptThatMakesProgress(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{StallTimeout: 10 * time.Second, Transport: slowUplink{}})
	shipper := c.Shipper()
	shipper.Hurried = func() bool { return true }
	shipper.Waiting = func(_ error, failingFor time.Duration) bool { return failingFor < time.Minute }
	if err := shipper.AppendAll(t.Context(), []client.Append{{File: c.File("default", rand.Text()), Data: make([]byte, 1000)}})[0].Err; err != nil {
		t.Error(err)
	}
}
