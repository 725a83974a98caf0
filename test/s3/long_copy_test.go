package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func TestALongCopyAnswersBeforeItEnds(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	b.native("POST", "a?truncate=1000000000000", nil).Want(t, http.StatusOK) // Its checksum takes many minutes.
	r := must(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+b.address(0)+"/"+*b.name+"/a", nil))(t)
	r.Header = http.Header{"X-Amz-Copy-Source": {*b.name + "/a"}, "X-Amz-Checksum-Algorithm": {"SHA256"}, "X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}}
	keys := aws.Credentials{AccessKeyID: b.cluster.S3.AccessKey, SecretAccessKey: b.cluster.S3.SecretKey}
	same(t, "the signer's error", v4.NewSigner().SignHTTP(t.Context(), keys, r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()), nil)
	answer := must((&http.Client{Timeout: 3 * time.Minute}).Do(r))(t)
	defer answer.Body.Close()
	equal(t, "the status", answer.StatusCode, http.StatusOK)
	const start = xml.Header + "  "
	equal(t, "the start of the body", string(must(io.ReadAll(io.LimitReader(answer.Body, int64(len(start)))))(t)), start)
}
