package testcluster

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"
)

// A File is one name as one test sees it through one gateway. Its verbs return
// the raw answer, whatever the status, once it is not 429.
type File struct {
	T       testing.TB
	Gateway Endpoint
	Key     string
}

// File names a key of the default bucket, reached through the first gateway.
func (c *Cluster) File(t testing.TB, key string) File { return File{t, c.Gateway(0), key} }

// Via is the same name through another gateway, or with another token.
func (f File) Via(gateway Endpoint) File { return File{f.T, gateway, f.Key} }

// Beside is the name that has a suffix added to this one.
func (f File) Beside(suffix any) File { return File{f.T, f.Gateway, fmt.Sprint(f.Key, suffix)} }

// Path is the file's target, without a query.
func (f File) Path() string { return FilePath(f.Key) }

// Argument is the name as ?link and ?rename take it.
func (f File) Argument() string { return Escape("default/" + f.Key) }

// Escape encodes a value for a query.
func Escape(value string) string { return strings.ReplaceAll(url.QueryEscape(value), "+", "%20") }

// Do sends any request. The query includes its question mark.
func (f File) Do(method, query string, body []byte, headers ...string) (answer Answer) {
	f.T.Helper()
	Eventually(f.T, Timeout, func() error {
		f.T.Helper()
		if answer = f.Gateway.Do(f.T, method, f.Path()+query, body, headers...); answer.Status == http.StatusTooManyRequests {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
	return answer
}

// Must sends a request that must get 200.
func (f File) Must(method, query string, body []byte, headers ...string) Answer {
	f.T.Helper()
	return f.Do(method, query, body, headers...).Want(f.T, http.StatusOK)
}

// Put replaces the content, and must succeed.
func (f File) Put(body []byte, headers ...string) Answer {
	f.T.Helper()
	return f.Must("PUT", "", body, headers...)
}

// Append adds to the end, and must succeed.
func (f File) Append(body []byte, headers ...string) Answer {
	f.T.Helper()
	return f.Must("POST", "?append", body, headers...)
}

// Post sends a POST without a body, which must succeed.
func (f File) Post(query string, headers ...string) Answer {
	f.T.Helper()
	return f.Must("POST", query, nil, headers...)
}

// Head describes the file, which must exist.
func (f File) Head() Answer {
	f.T.Helper()
	return f.Must("HEAD", "", nil)
}

// Delete removes the name, which must exist.
func (f File) Delete() {
	f.T.Helper()
	f.Do("DELETE", "", nil).Want(f.T, http.StatusNoContent)
}

// Layout returns the layout of the file, which must exist.
func (f File) Layout() Layout {
	f.T.Helper()
	return f.Gateway.Layout(f.T, f.Path())
}

// WantContent fails the test unless the file holds exactly that.
func (f File) WantContent(want []byte) Answer {
	f.T.Helper()
	return f.Must("GET", "", nil).WantBody(f.T, want)
}

// WantMissing fails the test unless the name is free.
func (f File) WantMissing() {
	f.T.Helper()
	f.Do("GET", "", nil).WantError(f.T, http.StatusNotFound, "not_found")
}

// WantSame fails the test unless the answers agree in those headers.
func (a Answer) WantSame(t testing.TB, other Answer, headers ...string) Answer {
	t.Helper()
	for _, header := range headers {
		if got, want := a.Header.Get(header), other.Header.Get(header); got != want {
			t.Fatalf("%.200s: %s is %q, but was %q in %.200s", a.Request, header, got, want, other.Request)
		}
	}
	return a
}

// WantSameVersion fails the test unless the answers describe one version of one file.
func (a Answer) WantSameVersion(t testing.TB, other Answer) Answer {
	t.Helper()
	return a.WantSame(t, other, "Quarry-File-Id", "Quarry-Version", "ETag", "Last-Modified", "Quarry-Size", "Quarry-Expires-At")
}

// Expiry returns Quarry-Expires-At, which must be present.
func (a Answer) Expiry(t testing.TB) time.Time {
	t.Helper()
	expiry, err := time.Parse(time.RFC3339Nano, a.Header.Get("Quarry-Expires-At"))
	if err != nil {
		t.Fatalf("%v: Quarry-Expires-At: %v", a, err)
	}
	return expiry
}
