package s3

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
)

// Each append names the ETag of the one before, as Mountpoint's do, so a repack that
// changed it would fail the next.
func TestTwentyThousandAppendsWhileTheObjectIsRepacked(t *testing.T) {
	b, appends := newBucket(t), 20_000
	if testing.Short() {
		appends = 2000
	}
	var content []byte
	var tag *string
	for i := range appends {
		record := fmt.Appendf(nil, "record %d %x\n", i, random(i%50))
		tag = must(b.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: b.name, Key: new("log"), Body: bytes.NewReader(record), WriteOffsetBytes: new(int64(len(content))), IfMatch: tag,
		}))(t).ETag
		if content = append(content, record...); i%1000 == 999 {
			b.via(1).want("log", content)
		}
	}
	b.want("log", content)
	if pieces := b.native("HEAD", "log", nil).Int(t, "Quarry-Extents"); pieces > int64(appends)*3/4 {
		t.Errorf("%d appends are still %d pieces: no repack ran beside them", appends, pieces)
	}
}

func TestAppendNeedsTheObjectsSize(t *testing.T) {
	b := newBucket(t)
	b.refused("NoSuchKey")(b.appendAt("a", 3, []byte("one")))
	equal(t, "the size", *must(b.appendAt("a", 0, []byte("one")))(t).Size, 3)
	for _, offset := range []int{0, 2, 4} {
		b.refused("InvalidWriteOffset")(b.appendAt("a", offset, []byte("two")))
	}
	input := &s3.PutObjectInput{Bucket: b.name, Key: new("a"), WriteOffsetBytes: new(int64(3)), IfMatch: new(`"other"`)}
	b.refused("PreconditionFailed")(b.PutObject(t.Context(), input))
	input.IfMatch, input.Metadata = nil, map[string]string{"new": "field"}
	b.refused("InvalidRequest")(b.PutObject(t.Context(), input))

	winner := race(t, "InvalidWriteOffset", func(i int) error {
		_, err := b.via(i%2).appendAt("a", 3, fmt.Append(nil, i))
		return err
	})
	b.want("a", fmt.Append([]byte("one"), winner))
}

// losesFirstAnswer is a network that breaks after the first request has been served.
type losesFirstAnswer struct{ lost bool }

func (l *losesFirstAnswer) Do(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultClient.Do(r)
	if err != nil || l.lost {
		return response, err
	}
	l.lost = true
	return nil, errors.Join(errors.New("connection reset"), response.Body.Close())
}

func TestRetriedAppendGetsItsFirstAnswer(t *testing.T) {
	b, network := newBucket(t), &losesFirstAnswer{}
	must(b.via(0, func(o *s3.Options) { o.HTTPClient = network }).appendAt("a", 0, []byte("one")))(t)
	equal(t, "whether an answer was lost", network.lost, true)
	b.want("a", []byte("one"))
}

func TestMinioAppendObject(t *testing.T) {
	b := newBucket(t)
	client, content := b.minio(), "first;"
	must(client.PutObject(t.Context(), *b.name, "log", strings.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{ContentType: "text/plain", Checksum: minio.ChecksumFullObjectCRC32C}))(t)
	for _, options := range []minio.AppendObjectOptions{{}, {}, {DisableContentSha256: true}} {
		more := strings.Repeat("more;", 700)
		content += more
		info := must(client.AppendObject(t.Context(), *b.name, "log", strings.NewReader(more), int64(len(more)), options))(t)
		equal(t, "the size", info.Size, int64(len(content)))
	}
	equal(t, "the type", *b.want("log", []byte(content)).ContentType, "text/plain")
}
