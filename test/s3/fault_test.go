package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

// balanced is a client that retries for long, behind a balancer over both gateways.
func (b bucket) balanced() bucket {
	addresses := []string{b.address(0), b.address(1)}
	return b.via(0, func(o *s3.Options) {
		o.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, addresses[rand.IntN(len(addresses))])
		}}}
		o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
			r.MaxAttempts, r.MaxBackoff, r.RateLimiter = 1000, 200*time.Millisecond, ratelimit.None
			// By itself the SDK gives up on an answer that breaks off in its body.
			r.Retryables = append(r.Retryables, retry.IsErrorRetryableFunc(func(err error) aws.Ternary { return aws.BoolTernary(codeOf(err) == "") }))
		})
	})
}

// round appends to a log, and then replaces an object with it by an upload and a rename.
// No call may fail, and so no retry may be applied twice or be refused for its own effect.
func (b bucket) round(key string, log []byte) ([]byte, error) {
	ctx, temporary := b.t.Context(), key+".new"
	for range 5 {
		record := random(1 + rand.IntN(300))
		if _, err := b.appendAt(key+".log", len(log), record); err != nil {
			return nil, err
		}
		log = append(log, record...)
	}
	upload, err := b.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &temporary})
	if err != nil {
		return nil, err
	}
	part, err := b.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: b.name, Key: &temporary, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*b.name + "/" + key + ".log"),
	})
	if err != nil {
		return nil, err
	}
	completion := b.completion(temporary, upload.UploadId, types.CompletedPart{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag})
	completion.IfNoneMatch = new("*")
	if _, err := b.CompleteMultipartUpload(ctx, completion); err != nil {
		return nil, err
	}
	if _, err := b.RenameObject(ctx, &s3.RenameObjectInput{Bucket: b.name, Key: &key, RenameSource: &temporary, SourceIfMatch: new(multipartTag(log))}); err != nil {
		return nil, err
	}
	object, err := b.GetObject(ctx, &s3.GetObjectInput{Bucket: b.name, Key: &key})
	if err != nil {
		return nil, err
	}
	defer object.Body.Close()
	// A read may break, but may not be wrong.
	if got, err := io.ReadAll(object.Body); !bytes.HasPrefix(log, got) || err == nil && len(got) != len(log) {
		return nil, fmt.Errorf("%s has %d bytes that are not its log's %d", key, len(got), len(log))
	}
	return log, nil
}

func TestSDKCallsTakeEffectOnceWhileNodesDie(t *testing.T) {
	t.Parallel()
	const clients = 16
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 8})
	b, logs := newBucketIn(t, cluster), make([][]byte, clients)
	var rounds atomic.Int64
	var over atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer over.Store(true)
	for i := range logs {
		client := b.balanced()
		load.Go(func() {
			for ; !over.Load(); rounds.Add(1) {
				var err error
				if logs[i], err = client.round(fmt.Sprint(i), logs[i]); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	awaitRounds := func() {
		goal := rounds.Load() + 3*clients
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if rounds.Load() < goal && !t.Failed() {
				return fmt.Errorf("the clients are stuck at round %d", rounds.Load())
			}
			return nil
		})
	}
	for _, name := range []string{"gateway-1", "meta-1", "store-1", "gateway-2", "meta-2", "gateway-1"} {
		awaitRounds()
		cluster.Node(name).Kill(t)
		awaitRounds()
		cluster.Node(name).Restart(t)
		cluster.WaitHealthy(t)
	}
	over.Store(true)
	load.Wait()
	for i, log := range logs {
		b.want(fmt.Sprint(i, ".log"), log)
		b.want(fmt.Sprint(i), log)
	}
	t.Log(rounds.Load(), "rounds")
}
