package files_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// passingCause is why a request is refused for a while. Its file has the text "late" once the request has landed.
type passingCause struct {
	refusal error
	// begin returns the request, the name that it writes, and what ends the cause.
	begin func(c *rig.Cluster, name string, put func(*rig.Cluster, string, string)) (request files.Request, written string, end func())
}

var passingCauses = []passingCause{
	{files.ErrNoSuchBucket, func(c *rig.Cluster, name string, _ func(*rig.Cluster, string, string)) (files.Request, string, func()) {
		bucket := name[len("default/"):]
		return files.Request{Verb: catalog.Verb_VERB_APPEND, Name: bucket + "/log", Length: 4}, bucket + "/log", func() {
			c.Must(c.Buckets.Put(context.Background(), buckets.Call{Bucket: bucket}, nil))
		}
	}},
	{files.ErrEncodedFile, func(c *rig.Cluster, name string, _ func(*rig.Cluster, string, string)) (files.Request, string, func()) {
		encoded := textRequest(catalog.Verb_VERB_PUT, name+"-draft", "old", "")
		encoded.Fields = []*entry.Field{{Name: "content-encoding", Value: "gzip"}}
		c.Must(changeIn(context.Background(), c, encoded))
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: encoded.Name, Destination: name}))
		return files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Length: 4, Decoded: true}, name, func() {
			c.Must(changeIn(context.Background(), c, textRequest(catalog.Verb_VERB_DELETE, name, "", "")))
		}
	}},
	{files.ErrExists, func(c *rig.Cluster, name string, put func(*rig.Cluster, string, string)) (files.Request, string, func()) {
		put(c, name+"-source", "late")
		put(c, name, "held")
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(10 * time.Second)}}))
		return files.Request{Verb: catalog.Verb_VERB_LINK, Name: name + "-source", Destination: name}, name, func() { c.Sleep(10 * time.Second) }
	}},
	{files.ErrNotFound, func(c *rig.Cluster, name string, put func(*rig.Cluster, string, string)) (files.Request, string, func()) {
		return files.Request{Verb: catalog.Verb_VERB_RENAME, Name: name + "-source", Destination: name}, name, func() { put(c, name+"-source", "late") }
	}},
}

// attemptVia sends a request through one gateway, by itself or in a batch.
func attemptVia(ctx context.Context, c *rig.Cluster, gateway string, r files.Request, batched bool) (err error) {
	g, done := c.OtherGateway(gateway), make(chan struct{})
	r.IdempotencyKey, r.Body = "key", textRequest(0, "", "late"[:r.Length], "").Body
	g.Runtime.Go(func() {
		defer close(done)
		if batched && r.Verb == catalog.Verb_VERB_APPEND {
			err = g.Files.AppendAll(ctx, []files.Append{{Name: r.Name, IdempotencyKey: r.IdempotencyKey, Decoded: r.Decoded, Data: []byte("late")}})[0].Err
		} else {
			_, err = g.Files.Change(ctx, &r)
		}
	})
	c.Runtime.Wait(context.Background(), done, task.Forever)
	return err
}

// The model: an attempt lands if, and only if, it has begun after the refusal.
func TestNoAttemptLandsAfterItsRepeatWasRefused(t *testing.T) {
	for seed := range uint64(3) {
		rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
			c.AddGateway("gateway-2")
			random := rand.New(rand.NewPCG(seed, 0))
			for turn := range 6 * len(passingCauses) {
				send := func(ctx context.Context, r files.Request) error {
					return attemptVia(ctx, c, fmt.Sprint("gateway-", 1+random.IntN(2)), r, random.IntN(2) == 0)
				}
				cause, put := passingCauses[turn%len(passingCauses)], []func(*rig.Cluster, string, string){putText, putTextElsewhere}[random.IntN(2)]
				request, written, end := cause.begin(c, fmt.Sprint("default/turn-", turn), put)
				first := []func() context.Context{c.Abandoned, c.Awaited}[random.IntN(2)]()
				err := send(context.Background(), request)
				c.Check(errors.Is(err, cause.refusal), "seed %d, turn %d: the repeat got %v", seed, turn, err)
				end()
				err = send(first, request)
				c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, written) == "", "seed %d, turn %d: after %v, the first attempt got %v", seed, turn, cause.refusal, err)
				c.Must(send(context.Background(), request))
				c.Check(textOf(c, written) == "late", "seed %d, turn %d: the key is used up", seed, turn)
			}
		})
	}
}

func TestAKeyCanBeUsedAgainRightAfterItsRefusal(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		for turn := range 4 * len(passingCauses) {
			cause := passingCauses[turn%len(passingCauses)]
			request, _, end := cause.begin(c, fmt.Sprint("default/turn-", turn), putText)
			for i := range 4 {
				err := attemptVia(context.Background(), c, fmt.Sprint("gateway-", 1+i%2), request, turn%8 < 4)
				c.Check(errors.Is(err, cause.refusal), "turn %d: attempt %d got %v", turn, i, err)
			}
			end()
			c.Must(attemptVia(context.Background(), c, "gateway-1", request, turn%8 < 4))
		}
	})
}

func TestARepeatStopsAnAttemptThatCameJustBeforeIt(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		for turn := range 2 * len(passingCauses) {
			cause := passingCauses[turn/2]
			request, written, end := cause.begin(c, fmt.Sprint("default/turn-", turn), putText)
			first := c.Departed()
			c.Sleep(3 * time.Millisecond)
			repeat := redate(c.Departed(), func(ages *sender.Ages) { ages.Least += sender.Simultaneous }) // As the HTTP server dates it.
			err := attemptVia(repeat, c, fmt.Sprint("gateway-", 1+turn%2), request, false)
			c.Check(errors.Is(err, cause.refusal), "turn %d: the repeat got %v", turn, err)
			end()
			err = attemptVia(first, c, "gateway-1", request, false)
			c.Check(errors.Is(err, meta.ErrUnavailable) && textOf(c, written) == "", "turn %d: the first attempt got %v", turn, err)
		}
	})
}

// A gateway dates a request only to within some milliseconds, or within the pause in which it came. And the first attempt may
// come after its repeat, as over a new connection. The model: no attempt lands that had come before the refusal was made.
func TestARepeatStopsAnAttemptThatSeemsNoOlder(t *testing.T) {
	for seed := range uint64(3) {
		rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
			c.AddGateway("gateway-2")
			random := rand.New(rand.NewPCG(seed, 1))
			for turn := range 6 * len(passingCauses) {
				cause, gateway := passingCauses[turn%len(passingCauses)], func() string { return fmt.Sprint("gateway-", 1+random.IntN(3)/2) }
				request, written, end := cause.begin(c, fmt.Sprint("default/turn-", turn), putText)
				repeat := c.Departed()
				c.Sleep(time.Duration(random.IntN(3)*random.IntN(20)) * time.Millisecond)
				first := []func() context.Context{c.Departed, c.Awaited}[random.IntN(2)]()
				c.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
				err := attemptVia(repeat, c, gateway(), request, random.IntN(2) == 0)
				c.Check(errors.Is(err, cause.refusal), "seed %d, turn %d: the repeat got %v", seed, turn, err)
				end()
				err = attemptVia(first, c, gateway(), request, random.IntN(2) == 0)
				c.Check(errors.Is(err, meta.ErrUnavailable) && textOf(c, written) == "", "seed %d, turn %d: the first attempt got %v", seed, turn, err)
			}
		})
	}
}
