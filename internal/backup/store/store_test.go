package store

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestALongObjectGoesInParts(t *testing.T) {
	content, parts, completed := make([]byte, 20<<20), [][]byte{}, false
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch query := r.URL.Query(); {
		case query.Has("uploads"):
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case query.Get("partNumber") == fmt.Sprint(len(parts)+1) && r.Header.Get("Content-Md5") != "":
			parts = append(parts, body)
			w.Header().Set("ETag", `"part"`)
		case r.Method == http.MethodPost:
			completed = true
			fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket><ETag>whole</ETag></CompleteMultipartUploadResult>")
		default:
			http.Error(w, "<Error><Code>EntityTooLarge</Code></Error>", http.StatusBadRequest)
		}
	}))
	s, err := NewS3(Service{Endpoint: service.URL, Region: "us-east-1", AccessKey: "key", SecretKey: "secret"}, "bucket")
	if err == nil {
		s.longestPut = 1 << 20
		err = s.Put(t.Context(), "base", content)
	}
	if service.Close(); err != nil || !completed || len(parts) != 2 || !bytes.Equal(bytes.Join(parts, nil), content) {
		t.Errorf("it has sent %d parts: %v", len(parts), err)
	}
}

func TestWhatRootWritesBelongsToTheBackupsOwner(t *testing.T) {
	const owner = 65534
	for _, owned := range []string{"", IndexFolder} {
		f := Folder(t.TempDir())
		if err := os.MkdirAll(f.path(owned), 0o700); err != nil {
			t.Fatal(err)
		} else if err := os.Chown(f.path(owned), owner, owner); err != nil || os.Geteuid() != 0 {
			t.Skip("it needs root")
		}
		for _, err := range []error{f.Prepare(t.Context(), "packs", IndexFolder), f.Put(t.Context(), "packs/a", nil), f.Put(t.Context(), "label", nil), f.Extend("reserve", strings.NewReader("a"))} {
			if err != nil {
				t.Fatal(err)
			}
		}
		_ = filepath.Walk(string(f), func(path string, info fs.FileInfo, _ error) error {
			if path != string(f) && info.Sys().(*syscall.Stat_t).Uid != owner {
				t.Errorf("%s is root's", path)
			}
			return nil
		})
	}
}
