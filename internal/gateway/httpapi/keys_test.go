package httpapi_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// awaitRefusal waits until the holder's gateway has learnt of a revocation.
func (h holder) awaitRefusal() {
	h.t.Helper()
	testcluster.Eventually(h.t, testcluster.Timeout, func() error {
		if answer := h.do("GET /v1/nothing", ""); answer.Status != http.StatusUnauthorized {
			return errors.New(answer.String())
		}
		return nil
	})
}

func TestRevocationBreaksOffFollowsAndReads(t *testing.T) {
	const size = 48 << 20 // More than the sockets between them hold.
	s := newSite(t)
	key := s.newKey("read", "{A}")
	s.admin().must("PUT /v1/files/{A}/log", "before")
	s.admin().must("PUT /v1/files/{A}/large", strings.Repeat("x", size))
	for _, request := range []string{"GET /v1/files/{A}/large", "GET /v1/files/{A}/log?follow&from=0"} {
		response := key.open(request, nil)
		defer func() {
			if count, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("%s ended after %d bytes with %v", request, count, err)
			}
			_ = response.Body.Close()
		}()
	}
	key.revoke()
	key.awaitRefusal()
}

func TestABodyKeptOpenDoesNotOutliveItsKey(t *testing.T) {
	for request, body := range map[string]string{
		"PUT /v1/files/{A}/file": "late",
		"POST /v1/appends":       "{A}/file 4\n\nlate",
		"PUT /v1/buckets/{A}":    `{"rules": []}`,
		"POST /v1/keys":          `{"name": "successor", "right": "admin"}`,
	} {
		t.Run(strings.Fields(request)[1], func(t *testing.T) {
			s := newSite(t)
			key, body := s.newKey("admin"), s.names.Replace(body)
			conn, err := net.Dial("tcp", strings.TrimPrefix(key.endpoint.URL, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			answers := bufio.NewReader(conn)
			wantStatus := func(want int) {
				t.Helper()
				if response, err := http.ReadResponse(answers, nil); err != nil || response.StatusCode != want {
					t.Fatalf("%+v, %v, want %d", response, err, want)
				}
			}
			fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
				s.names.Replace(request), key.Token, len(body))
			wantStatus(http.StatusContinue)
			key.revoke()
			key.awaitRefusal()
			fmt.Fprint(conn, body)
			wantStatus(http.StatusUnauthorized)
			s.admin().do("GET /v1/files/{A}/file", "").Want(t, 404)
		})
	}
}

func TestBadKeysAreNotMade(t *testing.T) {
	s := newSite(t)
	for _, body := range []string{
		``, `{"name": "n"}`, `{"right": "read"}`, `{"name": "n", "right": "all"}`, `{"name": "a\nb", "right": "read"}`,
		`{"name": "n", "right": "read", "bucket": ["a"]}`, `{"name": "n", "right": "read", "buckets": [""]}`,
		`{"name": "n", "right": "read", "buckets": ["a/b"]}`,
		`{"name": "n", "right": "admin", "prefix": "a/"}`, `{"name": "n", "right": "read", "prefix": null}`, `{"name": "n", "right": "read", "prefix": "a/\r"}`,
		`{"name": "n", "right": "read", "expires": "1970-01-01T00:00:00Z"}`, `{"name": "n", "right": "read", "expires": "0001-01-01T00:00:00Z"}`,
		`{"name": "n", "right": "read", "expires": "9999-12-31T23:59:59-10:00"}`, `{"name": "n", "right": "read", "expires": ""}`,
	} {
		s.admin().do("POST /v1/keys", body).WantError(t, 400, "bad_request")
	}
}

func TestSecretsAreNeitherStoredNorLoggedNorListed(t *testing.T) {
	s := newSite(t)
	key := s.newKey("write", "{A}")
	key.must("PUT /v1/files/{A}/file", "content")
	shown := []testcluster.Answer{
		key.do("GET /v1/status", ""), s.admin().must("GET /v1/keys", ""), s.admin().must("GET /metrics", ""),
		s.admin().do("DELETE /v1/keys/"+key.Token, "").Want(t, 404),
	}
	key.revoke()
	for _, answer := range shown {
		if bytes.Contains(answer.Body, []byte(key.Secret)) {
			t.Errorf("the secret is in %v", answer)
		}
	}
	withID, withToken := 0, 0
	if err := filepath.WalkDir(s.cluster.Dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // Files come and go.
		info, err := os.Stat(path)
		switch {
		case err != nil:
		case bytes.Contains(content, []byte(key.Secret)):
			t.Errorf("the secret is in %s", path)
		case bytes.Contains(content, []byte(key.ID)):
			withID++
		case bytes.Contains(content, []byte(s.cluster.AdminToken)), bytes.Contains(content, []byte("PRIVATE KEY")):
			if withToken++; info.Mode().Perm() != 0o600 || filepath.Ext(path) == ".log" {
				t.Errorf("%s holds a secret, and has mode %v", path, info.Mode())
			}
		}
		return nil
	}); err != nil || withID == 0 || withToken == 0 {
		t.Fatalf("looked in the wrong place: %d files with the id, %d with a token, %v", withID, withToken, err)
	}
}
