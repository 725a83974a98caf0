// Package audit tests the audit trail on real processes. The trail is the whole cluster's, so each test has one of its own.
package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// begun is the status of the line before a change.
const begun = 102

type line struct {
	Time                                                  time.Time
	Key, Address, Operation, Parameter, Name, Destination string
	KeyName                                               string `json:"key_name"`
	Status, Count                                         int
	Source                                                string
	NamesCut                                              bool `json:"names_cut"`
	Code                                                  string
	Detail                                                json.RawMessage
}

func (l line) String() string {
	if l.Destination != "" {
		return fmt.Sprint(l.Operation, " ", l.Name, " ", l.Destination, " ", l.Status)
	}
	return fmt.Sprint(l.Operation, " ", l.Name, " ", l.Status)
}

// site is a cluster with the buckets "logs" and "trail".
type site struct {
	*testcluster.Cluster
	t *testing.T
}

func newSite(t *testing.T, gateways int) site {
	t.Parallel()
	s := site{testcluster.Start(t, testcluster.Options{Gateways: gateways, Shards: 4}), t}
	s.quarry(0, "bucket", "create", "logs")
	s.quarry(0, "bucket", "create", "trail")
	return s
}

func (s site) quarry(code int, arguments ...string) string {
	s.t.Helper()
	stdout, stderr, got := s.Run(s.t, arguments...)
	if got != code {
		s.t.Fatalf("quarry %q ended with %d: %s%s", arguments, got, stdout, stderr)
	}
	return string(stdout)
}

func (s site) newKey(right string) (testcluster.Endpoint, client.NewKey) {
	var key client.NewKey
	s.Admin(0).Do(s.t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "alice", "right": %q}`, right)).Want(s.t, 200).Decode(s.t, &key)
	return testcluster.Endpoint{URL: s.Gateways[len(s.Gateways)-1], Token: key.Token}, key
}

// s3 goes to the last gateway, whose S3 port is the one above its own.
func (s site) s3(id, secret string) *s3.Client {
	native, _ := url.Parse(s.Gateways[len(s.Gateways)-1])
	port, _ := strconv.Atoi(native.Port())
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + net.JoinHostPort(native.Hostname(), strconv.Itoa(port+1))),
		Credentials: credentials.NewStaticCredentialsProvider(id, secret, ""),
	})
}

func (s site) trailFiles(bucket string) (names []string) {
	s.t.Helper()
	var page struct{ Files []struct{ Key string } }
	s.Admin(0).Do(s.t, "GET", "/v1/files/"+bucket+"/?list&prefix=audit/", nil).Want(s.t, 200).Decode(s.t, &page)
	for _, e := range page.Files {
		names = append(names, bucket+"/"+e.Key)
	}
	return names
}

func (s site) trailText(bucket string) (text []byte) {
	s.t.Helper()
	for _, name := range s.trailFiles(bucket) {
		text = append(text, s.Admin(0).Do(s.t, "GET", "/v1/files/"+name, nil).Want(s.t, 200).Body...)
	}
	return text
}

// lines returns each once, although a slow append may have been repeated in another file.
func (s site) lines(bucket string) (all []line) {
	s.t.Helper()
	seen := map[string]bool{}
	for text := range bytes.Lines(s.trailText(bucket)) {
		unsealed, _, _ := bytes.Cut(text, []byte(`,"seal":`))
		if seen[string(unsealed)] {
			continue
		}
		seen[string(unsealed)] = true
		var l line
		if err := json.Unmarshal(text, &l); err != nil || l.Time.IsZero() || l.Operation == "" || l.Status == 0 {
			s.t.Fatalf("the trail has the line %q: %v", text, err)
		}
		all = append(all, l)
	}
	return all
}

// await returns the first line of a bucket's trail that reads so.
func (s site) await(bucket, wanted string) (found line) {
	s.t.Helper()
	testcluster.Eventually(s.t, testcluster.Timeout, func() error {
		all := s.lines(bucket)
		i := slices.IndexFunc(all, func(l line) bool { return l.String() == wanted })
		if i < 0 {
			return fmt.Errorf("the trail lacks %q: %v", wanted, all)
		}
		found = all[i]
		return nil
	})
	return found
}

// awaitRepair is wantChange for a request that may go ahead of its line.
func (s site) awaitRepair(request string, status int) {
	s.t.Helper()
	s.await("trail", fmt.Sprint(request, " ", begun))
	s.await("trail", fmt.Sprint(request, " ", status))
}

// wantChange follows the answer to a change, whose first line must be there already.
func (s site) wantChange(change string, status int) line {
	s.t.Helper()
	if all := s.lines("trail"); !slices.ContainsFunc(all, func(l line) bool { return l.String() == fmt.Sprint(change, " ", begun) }) {
		s.t.Fatalf("%q was made without a line: %v", change, all)
	}
	return s.await("trail", fmt.Sprint(change, " ", status))
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
