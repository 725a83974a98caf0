package s3

import (
	"bufio"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func (b bucket) wire(method, key, body string, headers ...string) []byte {
	return testcluster.Wire(b.t, b.signed(method, b.url(key), []byte(body), headers...))
}

func (b bucket) wireCopy(from, to string) []byte {
	return b.wire("PUT", to, "", "X-Amz-Copy-Source: "+*b.name+"/"+from)
}

func (b bucket) wireBatchDelete(key string) []byte {
	body := "<Delete><Object><Key>" + key + "</Key></Object></Delete>"
	sum := md5.Sum([]byte(body))
	return b.wire("POST", "?delete", body, "Content-MD5: "+base64.StdEncoding.EncodeToString(sum[:]))
}

func TestWritesKeepTheirOrderIfTheirClientDoesNotWait(t *testing.T) {
	b := newBucket(t)
	for i := range 10 {
		one, two, three := fmt.Sprint(i, "-one"), fmt.Sprint(i, "-two"), fmt.Sprint(i, "-three")
		testcluster.SendAndClose(t, b.address(0), slices.Concat(
			b.wire("PUT", one, "old"), b.wire("PUT", one, "new"), b.wireCopy(one, two), b.wire("DELETE", one, ""), b.wireCopy(two, three), b.wireBatchDelete(two),
		))
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if got := fmt.Sprintf("%s %d %d", b.native("GET", three, nil).Body, b.native("GET", one, nil).Status, b.native("GET", two, nil).Status); got != "new 404 404" {
				return fmt.Errorf("the objects are %q", got)
			}
			return nil
		})
	}
}

func TestABatchDeleteDoesNotWaitForAnUploadOfAnotherName(t *testing.T) {
	t.Parallel()
	b := newBucketIn(t, testcluster.Start(t, testcluster.Options{Gateways: 1, Shards: 4}))
	b.native("PUT", "doomed", []byte("bytes")).Want(t, 200)
	upload, conn := b.wire("PUT", "slow", "bytes"), must(net.Dial("tcp", b.address(0)))(t)
	defer conn.Close()
	must(conn.Write(upload[:len(upload)-1]))(t)
	testcluster.SendAndClose(t, b.address(0), b.wireBatchDelete("doomed"))
	// Any later, the gateway might have given the upload up.
	testcluster.Eventually(t, 25*time.Second, func() error {
		if status := b.native("GET", "doomed", nil).Status; status != 404 {
			return fmt.Errorf("the deleted object gets %d", status)
		}
		return nil
	})
	must(conn.Write(upload[len(upload)-1:]))(t)
	if answer := must(http.ReadResponse(bufio.NewReader(conn), nil))(t); answer.StatusCode != http.StatusOK {
		t.Errorf("the upload got %s, so the deletion has waited for its end", answer.Status)
	}
}

// The connections stay open, as a proxy's do when its clients give up.
func TestARequestOnAnOpenConnectionUndoesNothingAfterAPause(t *testing.T) {
	t.Parallel()
	b := newBucketIn(t, testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 4}))
	b.native("PUT", "source", []byte("older"))
	b.cluster.Node("gateway-1").Pause(t)
	conns := map[string]net.Conn{}
	for key, request := range map[string][]byte{
		"put": b.wire("PUT", "put", "older"), "delete": b.wire("DELETE", "delete", ""), "copy": b.wireCopy("source", "copy"), "batch": b.wireBatchDelete("batch"),
	} {
		conns[key] = must(net.Dial("tcp", b.address(0)))(t)
		must(conns[key].Write(request))(t)
	}
	time.Sleep(400 * time.Millisecond)
	for key := range conns {
		b.cluster.Gateway(1).Do(t, "PUT", "/v1/files/"+*b.name+"/"+key, []byte("newer")).Want(t, http.StatusOK)
	}
	b.cluster.Node("gateway-1").Resume(t)
	for key, conn := range conns {
		_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
		_, _ = must(http.ReadResponse(bufio.NewReader(conn), nil))(t).Body.Close(), conn.Close()
		b.want(key, []byte("newer"))
	}
}

// The pause leaves all requests of a connection with one wide date, so each must follow the stamp of the one before it.
func TestABatchDeleteKeepsItsPlaceAmongWritesThatLayUnread(t *testing.T) {
	t.Parallel()
	b := newBucketIn(t, testcluster.Start(t, testcluster.Options{Gateways: 1}))
	b.native("PUT", "kept", []byte("old"))
	time.Sleep(400 * time.Millisecond)
	b.cluster.Node("gateway-1").Pause(t)
	conn := must(net.Dial("tcp", b.address(0)))(t)
	defer conn.Close()
	must(conn.Write(slices.Concat(b.wire("PUT", "gone", "x"), b.wireBatchDelete("gone"), b.wireBatchDelete("kept"), b.wire("PUT", "kept", "new"))))(t)
	time.Sleep(400 * time.Millisecond)
	must(conn.Write(b.wire("PUT", "last", "x")))(t)
	_ = conn.(*net.TCPConn).CloseWrite()
	b.cluster.Node("gateway-1").Resume(t)
	_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
	must(io.Copy(io.Discard, conn))(t)
	equal(t, "the objects", fmt.Sprintf("%d %s", b.native("GET", "gone", nil).Status, b.native("GET", "kept", nil).Body), "404 new")
}

func TestACopyThatNamesItsSourcesVersionKeepsItsPlaceAmongWritesToThatSource(t *testing.T) {
	b := newBucket(t)
	for i := range 10 {
		from, to := fmt.Sprint(i, "-from"), fmt.Sprint(i, "-to")
		testcluster.SendAndClose(t, b.address(0), slices.Concat(b.wire("PUT", from, "new"), b.wireCopy(from+"?versionId=null", to), b.wire("DELETE", from, "")))
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if got := b.native("GET", to, nil).Body; string(got) != "new" {
				return fmt.Errorf("the copy is %q", got)
			}
			return nil
		})
	}
}

// The playlist is read before its signed digest is checked, and is longer than one step of that.
func TestAPlaylistIsRefusedForItsSegmentAndThenStoredAsItWasSent(t *testing.T) {
	const ffmpeg = "User-Agent: Lavf/59"
	b, text := newBucket(t), "#EXTM3U\n"+strings.Repeat("#EXTINF:1,\n0.ts\n", 2000)+"#EXTINF:1,\n1.ts\n"
	send := func(key, body string, headers ...string) testcluster.Answer {
		return testcluster.SendAndHalfClose(t, b.address(0), b.wire("PUT", key, body, headers...))[0]
	}
	send("cam/1.ts", "x", ffmpeg, "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==").Want(t, 400)
	if message := send("cam/v.m3u8", text, ffmpeg).Want(t, 503).Body; !strings.Contains(string(message), "cam/1.ts") {
		t.Errorf("the refusal is %s", message)
	}
	b.native("PUT", "cam/1.ts", nil).Want(t, 200)
	send("cam/v.m3u8", text, ffmpeg).Want(t, 200)
	b.want("cam/v.m3u8", []byte(text))
}
