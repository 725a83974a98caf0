package s3

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/test/testcluster"
)

// After a pause the completion may be refused for its own parts. They stay, and its repeat succeeds.
func TestACompletionThatWasPipelinedIntoAPauseCanBeRepeated(t *testing.T) {
	b := newBucketIn(t, testcluster.Start(t, testcluster.Options{Gateways: 1, Shards: 4}))
	begun := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("key")}))(t)
	upload, gateway := "key?uploadId="+*begun.UploadId, b.cluster.Node("gateway-1")
	conn := must(net.Dial("tcp", b.address(0)))(t)
	defer conn.Close()
	gateway.Pause(t)
	for part := range 3 {
		must(conn.Write(b.wire("PUT", fmt.Sprint(upload, "&partNumber=", part+1), "x")))(t)
		time.Sleep(200 * time.Millisecond)
	}
	const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>9dd4e461268c8034f5c8564e155c67a6</ETag></Part></CompleteMultipartUpload>"
	must(conn.Write(b.wire("POST", upload, parts)))(t)
	_, _ = conn.(*net.TCPConn).CloseWrite(), conn.SetDeadline(time.Now().Add(time.Minute))
	gateway.Resume(t)
	answers := string(must(io.ReadAll(conn))(t))
	successes, refusals := strings.Count(answers, "HTTP/1.1 200"), strings.Count(answers, "HTTP/1.1 503")
	if successes < 3 || successes+refusals != 4 {
		t.Fatalf("the answers are %s", answers)
	}
	if refusals > 0 {
		testcluster.SendAndHalfClose(t, b.address(0), b.wire("POST", upload, parts))[0].Want(t, 200)
	}
	b.want("key", []byte("x"))
}
