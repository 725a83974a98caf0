package s3

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestACompletionIsNotRefusedForThePartsOfItsOwnPipeline(t *testing.T) {
	knownbug.Open(t, "pipelined-completion-is-refused-for-its-own-parts")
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
	equal(t, "the number of successes", strings.Count(string(must(io.ReadAll(conn))(t)), "HTTP/1.1 200"), 4)
	b.want("key", []byte("x"))
}
