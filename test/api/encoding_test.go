package api_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/test/testcluster"
)

func gzipped(plain []byte) []byte {
	var encoded bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&encoded, gzip.BestSpeed) // None of this can fail in memory.
	_, _ = writer.Write(plain)
	_ = writer.Close()
	return encoded.Bytes()
}

func zstdWithWindow(window int, plain []byte) []byte {
	var encoded bytes.Buffer
	writer, _ := zstd.NewWriter(&encoded, zstd.WithWindowSize(window))
	_, _ = writer.Write(plain)
	_ = writer.Close()
	return encoded.Bytes()
}

func forEachEncoding(t *testing.T, test func(t *testing.T, header string, encode func([]byte) []byte)) {
	t.Parallel()
	t.Run("gzip", func(t *testing.T) { test(t, "Content-Encoding: gzip", gzipped) })
	t.Run("zstd", func(t *testing.T) {
		test(t, "Content-Encoding: zstd", func(plain []byte) []byte { return zstdWithWindow(8*mib, plain) })
	})
}

func TestEncodedAppendIsStoredDecoded(t *testing.T) {
	forEachEncoding(t, func(t *testing.T, header string, encode func([]byte) []byte) {
		file, other := begin(t)
		long := bytes.Repeat(testcluster.Content("long", 100*kib), 200)
		first := file.Append(encode(tenBytes), header, keyHeader)
		wantReplay(t, other.Append(tenBytes, keyHeader), first)
		file.Append(append(encode(long), encode(tenBytes)...), header)
		file.Gateway.Do(t, "POST", batchPath, encode([]byte(batched(file, "batched"))), header).Want(t, 200)
		wantHeader(t, file.WantContent(slices.Concat(tenBytes, long, tenBytes, []byte("batched"))), "Content-Encoding", "")
	})
}

func TestDamagedEncodingStoresNothing(t *testing.T) {
	forEachEncoding(t, func(t *testing.T, header string, encode func([]byte) []byte) {
		file, _ := begin(t)
		before := file.Put(tenBytes)
		for _, size := range []int{100, 3 * mib} {
			whole := encode(testcluster.Content("damaged", size))
			flipped := bytes.Clone(whole)
			flipped[len(whole)/2]++
			for _, body := range [][]byte{tenBytes, whole[:1], whole[:len(whole)/2], whole[:len(whole)-1], flipped, slices.Concat(whole, tenBytes)} {
				file.Do("POST", "?append", body, header).WantError(t, 400, "bad_request")
			}
			// The encoded stream is whole, but the request is not.
			wantOneAnswer(file, wireCutShort(file, whole, header), 400)
		}
		wantUntouched(file, before)
	})
}

func wireCutShort(file testcluster.File, body []byte, header string) []byte {
	request := wire(file, "POST", "?append", append(body, 0), len(body)+1, header)
	return request[:len(request)-1]
}

func TestLimitsCountDecodedBytes(t *testing.T) {
	forEachEncoding(t, func(t *testing.T, header string, encode func([]byte) []byte) {
		file, _ := begin(t)
		file.Do("POST", "?append", encode(make([]byte, 64*mib+1)), header).WantError(t, 413, "too_large")
		batch := bytes.Repeat([]byte(batched(file, string(make([]byte, mib)))), 4)
		file.Gateway.Do(t, "POST", batchPath, encode(batch), header).WantError(t, 413, "too_large")
		file.WantMissing()
		wantHeader(t, file.Append(encode(make([]byte, 64*mib)), header), "Quarry-Size", fmt.Sprint(64*mib))
	})
}

func TestEncodingThatCannotBeDecodedIsRefused(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for _, header := range []string{"Content-Encoding: br", "Content-Encoding: deflate", "Content-Encoding: gzip, gzip"} {
		refused := file.Do("POST", "?append", gzipped(gzipped(tenBytes)), header)
		refused.WantError(t, 415, "unsupported_encoding")
		wantHeader(t, refused, "Accept-Encoding", "gzip, zstd")
		file.Gateway.Do(t, "POST", batchPath, []byte(batched(file, "x")), header).WantError(t, 415, "unsupported_encoding")
	}
	file.Do("PATCH", "?offset=0", gzipped(tenBytes), "Content-Encoding: gzip").WantError(t, 415, "unsupported_encoding")
	file.Do("POST", "?append", zstdWithWindow(16*mib, make([]byte, 20*mib)), "Content-Encoding: zstd").WantError(t, 400, "bad_request")
	wantUntouched(file, before)
	file.Append(tenBytes, "Content-Encoding: identity")
}

func TestPutKeepsItsEncodingAndTakesNoDecodedAppend(t *testing.T) {
	file, other := begin(t)
	encoded := gzipped(tenBytes)
	before := file.Put(encoded, "Content-Encoding: gzip")
	wantHeader(t, other.WantContent(encoded), "Content-Encoding", "gzip")
	link := file.Beside("-link")
	file.Post("?link=" + link.Argument())
	for _, name := range []testcluster.File{file, link} {
		name.Do("POST", "?append", encoded, "Content-Encoding: gzip").WantError(t, 409, "encoding_conflict")
	}
	var answer struct{ Results []batchResult }
	batch := gzipped([]byte(batched(file, "line") + batched(file.Beside("-plain"), "line")))
	file.Gateway.Do(t, "POST", batchPath, batch, "Content-Encoding: gzip").Want(t, 200).Decode(t, &answer)
	if answer.Results[0].Code != "encoding_conflict" || answer.Results[1].Status != 200 {
		t.Fatalf("the batch got %+v", answer.Results)
	}
	file.WantContent(encoded).WantSame(t, before, "ETag")

	// Without the header an append is stored as it is, which is how to add a gzip member.
	file.Append(encoded)
	wantHeader(t, file.WantContent(bytes.Repeat(encoded, 2)), "Content-Encoding", "gzip")
	file.Put(tenBytes)
	file.Append(encoded, "Content-Encoding: gzip")
	wantHeader(t, file.WantContent(bytes.Repeat(tenBytes, 2)), "Content-Encoding", "")
}

func TestTypeAndItsFellowsAreKept(t *testing.T) {
	base, _ := begin(t)
	headers := []string{"Content-Type: text/html", "Cache-Control: max-age=60", `Content-Disposition: inline; filename="a, b.html"`}
	for name, create := range map[string]func(testcluster.File){
		"put":    func(file testcluster.File) { file.Put(tenBytes, headers...) },
		"append": func(file testcluster.File) { file.Append(tenBytes, headers...) },
		"batch":  func(file testcluster.File) { sendBatch(t, file.Gateway, batched(file, "0123456789", headers...)) },
	} {
		file := base.Beside(name)
		create(file)
		tag := file.Append(tenBytes, "Content-Type: text/csv").Header.Get("ETag")
		for _, answer := range []testcluster.Answer{file.Head(), file.Must("GET", "", nil), file.Do("GET", "", nil, "Range: bytes=1-2")} {
			wantHeader(t, answer, "Content-Type", "text/html")
			wantHeader(t, answer, "Cache-Control", "max-age=60")
			wantHeader(t, answer, "Content-Disposition", `inline; filename="a, b.html"`)
			wantHeader(t, answer, "Content-Security-Policy", "sandbox")
			wantHeader(t, answer, "X-Content-Type-Options", "nosniff")
		}
		wantHeader(t, file.Do("GET", "", nil, "If-None-Match: "+tag).Want(t, 304), "Cache-Control", "max-age=60")
		wantHeader(t, file.Do("GET", "", nil, "Range: bytes=99-").Want(t, 416), "Cache-Control", "")

		file.Post("?tier=cold")
		file.Put(tenBytes, "Cache-Control: no-store")
		wantHeader(t, file.Head(), "Content-Type", "application/octet-stream")
		if tier := file.Layout().Tier; tier != "cold" {
			t.Errorf("a put with headers made the file %s", tier)
		}
	}
	base.Do("PUT", "", nil, "Content-Type: \xff").WantError(t, 400, "bad_request")
	base.Do("PUT", "", nil, "Content-Type: "+string(bytes.Repeat([]byte("x"), 9*kib))).WantError(t, 400, "bad_request")
	base.WantMissing()
}

func TestDecodedAppendsNeverLandInAnEncodedFile(t *testing.T) {
	file, other := begin(t)
	encoded := gzipped(tenBytes)
	testcluster.Concurrently(t, 32, 2000, func(i int) (err error) {
		var answer testcluster.Answer
		switch via := []testcluster.File{file, other}[i%2]; i % 7 {
		case 0:
			answer, err = via.Once(t.Context(), "PUT", "", encoded, "Content-Encoding: gzip")
		case 1:
			answer, err = via.Once(t.Context(), "PUT", "", nil)
		case 2, 3:
			answer, err = via.Gateway.Persist(t.Context(), "GET", file.Path(), nil)
			if answer.Header.Get("Content-Encoding") != "" && !bytes.Equal(answer.Body, encoded) {
				return fmt.Errorf("plain and encoded bytes are mixed: %v", answer)
			}
		default:
			answer, err = via.Once(t.Context(), "POST", "?append", encoded, "Content-Encoding: gzip")
		}
		if code := answer.Header.Get("Quarry-Error"); code != "" && code != "not_found" && code != "encoding_conflict" {
			return fmt.Errorf("%v", answer)
		}
		return err
	})
}

// Each of these would keep a window of 8 MiB, and all of them 3 GiB.
func TestHundredsOfStalledDecodersLeaveRoomForOthers(t *testing.T) {
	const uploads = 400
	cluster := startForMeasuring(t)
	var key struct{ Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "slow", "right": "append"}`)).Want(t, 200).Decode(t, &key)
	slow := cluster.File(t, "slow").Via(testcluster.Endpoint{URL: cluster.Gateways[0], Token: key.Token})
	encoded := zstdWithWindow(8*mib, bytes.Repeat(testcluster.Content("slow", 70*kib), 130))
	request := wireCutShort(slow, encoded, "Content-Encoding: zstd")
	for range uploads {
		conn, err := net.Dial("tcp", addressOf(slow))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write(request) // It may have been turned away.
	}
	other := cluster.File(t, "encoded")
	other.Gateway.Do(t, "POST", other.Path()+"?append", encoded, "Content-Encoding: zstd").Want(t, 200)
	wantRoomForOthers(t, cluster, uploads*4*mib)
}
