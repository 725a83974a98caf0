package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAProducerKeepsItsOrderThroughLostAnswersAndAnotherWriter(t *testing.T) {
	var answers atomic.Int64
	ctx, cluster := t.Context(), sharedCluster(t)
	other := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, other)
	c := connect(t, cluster, client.Options{Transport: faultyNetwork{func(*http.Response) error {
		if answers.Add(1)%3 == 1 {
			return errCut
		}
		return nil
	}}})
	producer := c.File(bucket, "log").Producer(ctx, 64)
	var records [][]byte
	var sent []client.Sent
	size := 0
	for i := range 2000 {
		record := fmt.Appendln(nil, i)
		if i%500 > 496 { // These do not all fit in one append.
			record = bytes.Repeat(record, 150_000)
		}
		records, sent, size = append(records, record), append(sent, must(producer.Send(record))), size+len(record)
		if i%300 == 0 {
			must(other.File(bucket, "log").Append(ctx, []byte("*")))
			size++
		}
	}
	if err := producer.Flush(); err != nil {
		t.Fatal(err)
	}
	reader := must(other.File(bucket, "log").Open(ctx))
	defer reader.Close()
	content, end := must(io.ReadAll(reader)), int64(0)
	for i, record := range records {
		offset := must(sent[i].Wait())
		if offset < end || !bytes.HasPrefix(content[offset:], record) {
			t.Fatalf("record %d is not at %d, or that is before %d", i, offset, end)
		}
		end = offset + int64(len(record))
	}
	if len(content) != size || reader.Info().Version > 500 {
		t.Errorf("%d bytes in %d versions, of %d sent", len(content), reader.Info().Version, size)
	}
}

func TestAProducerSendsNothingBehindAFailure(t *testing.T) {
	t.Parallel()
	queued := make(chan struct{})
	gateway := script(t, accept, func(w http.ResponseWriter, r *http.Request) {
		<-queued
		hangUp(w, r)
	}, accept)
	producer := gateway.file(t, client.Options{RetryFor: -1}).Producer(t.Context(), 2)
	must(must(producer.Send([]byte("landed"))).Wait())
	inDoubt, behind := must(producer.Send([]byte("in doubt"))), must(producer.Send([]byte("behind")))
	close(queued)
	_, blocked := producer.Send([]byte("waits for room"))
	_, unsent := behind.Wait()
	for _, err := range []error{blocked, unsent} {
		if !errors.Is(err, client.ErrNotSent) || errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("behind the failure: %v", err)
		}
	}
	if _, err := inDoubt.Wait(); !errors.Is(err, client.ErrUnknownOutcome) || !errors.Is(producer.Flush(), client.ErrUnknownOutcome) || gateway.requests.Load() != 2 {
		t.Errorf("%v, after %d requests", err, gateway.requests.Load())
	}
}

func TestAProducerSendsItsLastRecordsWithoutAFlush(t *testing.T) {
	t.Parallel()
	full := make(chan struct{})
	producer := script(t, func(w http.ResponseWriter, r *http.Request) {
		<-full
		accept(w, r)
	}).file(t, client.Options{}).Producer(t.Context(), 3)
	var last client.Sent
	for range 3 {
		last = must(producer.Send([]byte("x")))
	}
	close(full)
	must(last.Wait())
}
