package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"fernhill.example/quarry/test/faults/history"
)

// signed returns a request for a gateway's S3 door, which is on the port above its own.
func (k Credentials) signed(ctx context.Context, gateway, method, path string, header http.Header, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, gateway+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.URL.Host = net.JoinHostPort(request.URL.Hostname(), strconv.FormatInt(number(request.URL.Port())+1, 10))
	request.Host, request.Header = request.URL.Host, header
	sum := sha256.Sum256(body)
	hash := hex.EncodeToString(sum[:])
	header.Set("X-Amz-Content-Sha256", hash)
	keys := aws.Credentials{AccessKeyID: k.AccessKey, SecretAccessKey: k.SecretKey}
	return request, v4.NewSigner().SignHTTP(ctx, keys, request, hash, "s3", "us-east-1", time.Now())
}

func (w *Workload) object(family, name string) string {
	return "/" + w.bucket(family) + "/" + w.prefix(family) + name
}

func (w *Workload) newS3Request(ctx context.Context, gateway string, op *history.Op) (*http.Request, error) {
	method, path, header, body := http.MethodPut, w.object(op.Family, op.Name), http.Header{}, payload(op)
	switch op.Kind {
	case history.Put:
		if op.Upload != "" {
			method, path, body = http.MethodPost, path+"?uploadId="+url.QueryEscape(op.Upload), completion(body)
		}
	case history.Append:
		header.Set("X-Amz-Write-Offset-Bytes", strconv.FormatInt(op.Offset, 10))
	case history.Rename:
		header.Set("X-Amz-Rename-Source", path)
		header.Set("X-Amz-Client-Token", w.idempotencyKey(op))
		path = w.object(op.Family, op.Target) + "?renameObject"
	case history.List:
		prefix := w.prefix(op.Family)
		method = http.MethodGet
		path = fmt.Sprintf("/%s?list-type=2&prefix=%s&start-after=%s&max-keys=%d", w.bucket(op.Family), prefix, prefix+op.Name, op.Length)
	default:
		method, _ = w.route(op.Request)
	}
	if op.Kind.Writes() && !op.Keyless {
		header.Set("Amz-Sdk-Invocation-Id", w.idempotencyKey(op))
	}
	setRange(header, op.Request)
	setCondition(header, op.Condition)
	return w.cluster.S3.signed(ctx, gateway, method, path, header, body)
}

func (w *Workload) readS3Answer(ctx context.Context, op *history.Op, response *http.Response) error {
	answer, header := &op.Answer, response.Header
	answer.Status = response.StatusCode
	if !op.Succeeded() {
		return readRefusal(op, response.Body)
	}
	answer.Version = history.Version{ETag: header.Get("ETag"), Size: number(header.Get("X-Amz-Object-Size"))}
	switch {
	case op.Kind == history.Get || op.Kind == history.Head:
		answer.Version.Size = response.ContentLength
		if _, size, ranged := strings.Cut(header.Get("Content-Range"), "/"); ranged {
			answer.Version.Size = number(size)
		}
		answer.Body = readBody(ctx, op, response)
	case op.Kind == history.Append:
		answer.Offset = op.Offset
	case op.Kind == history.List:
		return readS3Listing(answer, response.Body, w.prefix(op.Family))
	case op.Upload != "":
		text, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		if answer.Status = statusInBody(text); !op.Succeeded() {
			answer.Version = history.Version{}
			return readRefusal(op, bytes.NewReader(text))
		}
		var result struct{ ETag string }
		err = xml.Unmarshal(text, &result)
		answer.Version = history.Version{ETag: result.ETag, Size: op.Length}
		return err
	}
	return nil
}

// statusInBody returns the status that the body of a 200 stands for. A long request sends its 200
// before it may fail, and a refusal that comes so is judged like any other.
func statusInBody(text []byte) int {
	var failure struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	if xml.Unmarshal(text, &failure) != nil {
		return http.StatusOK
	}
	switch failure.Code {
	case "ServiceUnavailable", "SlowDown":
		return http.StatusServiceUnavailable
	case "InsufficientStorage", "QuotaExceeded":
		return http.StatusInsufficientStorage
	case "NoSuchBucket", "NoSuchKey", "NoSuchUpload":
		return http.StatusNotFound
	case "ConditionalRequestConflict":
		return http.StatusConflict
	case "PreconditionFailed":
		return http.StatusPreconditionFailed
	}
	return http.StatusBadRequest
}

func readS3Listing(answer *history.Answer, body io.Reader, prefix string) error {
	var page struct {
		IsTruncated bool
		Contents    []struct {
			Key  string
			Size int64
		}
	}
	err := xml.NewDecoder(body).Decode(&page)
	answer.More = page.IsTruncated
	for _, object := range page.Contents {
		answer.Listed = append(answer.Listed, history.Listed{Name: strings.TrimPrefix(object.Key, prefix), Size: object.Size})
	}
	return err
}
