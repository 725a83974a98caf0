package mirror_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"testing"

	"fernhill.example/quarry/internal/mirror"
)

func TestAnUploadThatIsSpoiltOnItsWayFails(t *testing.T) {
	p, mark := begin(t), []byte("as it was sent")
	p.here().write("log", []byte("first"))
	p.sync(mirror.PlanUpload, results{"log": mirror.Created})
	p.here().extend("log", mark)
	p.here().write("small", mark)
	p.here().write("large", append(make([]byte, 1<<20), mark...))
	p.before = func(r *http.Request) error {
		if r.ContentLength == 0 {
			return nil
		}
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, mark, bytes.ToUpper(mark))))
		return err
	}
	p.sync(mirror.PlanUpload, results{"log": mirror.Failed, "small": mirror.Failed, "large": mirror.Failed})
	p.before = nil
	p.sync(mirror.PlanUpload, results{"log": mirror.Replaced, "small": mirror.Replaced, "large": mirror.Replaced})
}

func TestAPutWhoseRepeatIsAnsweredAtOnceNotesItsWholeSum(t *testing.T) {
	p := begin(t)
	var first *http.Response
	p.wire = func(r *http.Request) (_ *http.Response, err error) {
		if r.Method != http.MethodPut {
			return http.DefaultTransport.RoundTrip(r)
		} else if first != nil {
			return first, nil
		}
		first, err = http.DefaultTransport.RoundTrip(r) //nolint:bodyclose // The repeat gets it.
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, err
	}
	p.here().write("log", make([]byte, 1<<20))
	p.sync(mirror.PlanUpload, results{"log": mirror.Created})
	p.wire = http.DefaultTransport.RoundTrip
	p.here().extend("log", []byte("more"))
	p.sync(mirror.PlanUpload, results{"log": mirror.Extended})
}

// happening is an empty reader that does something when its turn comes.
type happening func()

func (h happening) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

func TestATailThatItsDiskHasSpoiltFails(t *testing.T) {
	p, first, rest := begin(t), []byte("first"), make([]byte, 2<<20)
	p.there().write("log", first)
	p.sync(mirror.PlanDownload, results{"log": mirror.Created})
	p.there().extend("log", rest)
	disk, err := os.OpenFile(p.path("log"), os.O_WRONLY, 0)
	p.must(err)
	defer disk.Close()
	p.wire = func(r *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(r)
		if err == nil && response.ContentLength == int64(len(rest)) {
			spoil := happening(func() { _, _ = disk.WriteAt([]byte("x"), int64(len(first))) })
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, 1<<20), spoil, response.Body), response.Body}
		}
		return response, err
	}
	p.sync(mirror.PlanDownload, results{"log": mirror.Failed})
	p.wire = http.DefaultTransport.RoundTrip
	p.sync(mirror.PlanDownload, results{"log": mirror.Replaced})
	p.want(p.here(), "log", first, rest)
}
