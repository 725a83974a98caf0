package s3api

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
)

// after returns an exchange whose work has taken so long, and what its client had got by then.
func after(work time.Duration) (x *exchange, answer *httptest.ResponseRecorder, early string) {
	answer = httptest.NewRecorder()
	x = &exchange{w: answer, r: httptest.NewRequest(http.MethodPut, "/bucket/key", nil)}
	x.keepAlive(func() { time.Sleep(work) })
	return x, answer, answer.Body.String()
}

func TestALongRequestShowsLifeAndEndsWithOneDocument(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, answer, early := after(15 * time.Second)
		if !answer.Flushed || early != xml.Header+"  " {
			t.Errorf("after 15 seconds the client has %q", early)
		}
		if err := x.answerDocument("CopyObjectResult", copyResult{ETag: "tag"}); err != nil {
			t.Fatal(err)
		}
		if rest := strings.TrimPrefix(answer.Body.String(), early); answer.Code != http.StatusOK || !strings.HasPrefix(rest, "<CopyObjectResult") {
			t.Errorf("the answer is %d, and ends in %s", answer.Code, rest)
		}
	})
}

func TestAFailureKeepsItsStatusUnlessItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for work, status := range map[time.Duration]int{11 * time.Second: http.StatusPreconditionFailed, time.Minute: http.StatusOK} {
			x, answer, _ := after(work)
			x.fail(files.ErrConditionFailed)
			var failure struct {
				XMLName xml.Name `xml:"Error"`
				Code    string
			}
			if err := xml.Unmarshal(answer.Body.Bytes(), &failure); err != nil || failure.Code != "PreconditionFailed" || answer.Code != status {
				t.Errorf("after %v: %d, %s, %v", work, answer.Code, answer.Body, err)
			}
			if strings.Contains(answer.Body.String(), "LastModified") {
				t.Error("botocore cannot read this as a time, and looks for an error only afterwards")
			}
		}
	})
}

func TestALateFailureIsNoResultToMinio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, answer, _ := after(time.Minute)
		x.r.Header.Set("User-Agent", "MinIO (linux; amd64) minio-go/v7.0.50 mc/RELEASE")
		x.fail(files.ErrConditionFailed)
		var unwary struct{ LastModified time.Time }
		if xml.Unmarshal(answer.Body.Bytes(), &unwary) == nil {
			t.Error("a client that looks for no error takes this one for a result")
		}
	})
}

func TestBotocoreGetsAFailuresOwnStatusForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for work, status := range map[time.Duration]int{45 * time.Second: http.StatusPreconditionFailed, 55 * time.Second: http.StatusOK} {
			answer := httptest.NewRecorder()
			x := &exchange{w: answer, r: httptest.NewRequest(http.MethodPut, "/bucket/key", nil)}
			x.r.Header.Set("User-Agent", "Boto3/1.26.27 Python/3.11.2 Botocore/1.29.27")
			x.keepAlive(func() { time.Sleep(work) })
			if x.fail(files.ErrConditionFailed); answer.Code != status {
				t.Errorf("after %v the status is %d", work, answer.Code)
			}
		}
	})
}
