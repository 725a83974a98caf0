package files_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// appendInHalves also reports whether End has decided it.
func appendInHalves(c *rig.Cluster, a *files.Begun, request files.Request) (info *catalog.Info, ended bool, err error) {
	ready, before := task.NewSignal(), c.Runtime.Elapsed()
	a.Request = request
	c.Files.Begin(context.Background(), a, ready.Notify)
	c.Check(c.Runtime.Elapsed()-before < time.Millisecond, "Begin has waited for %v", c.Runtime.Elapsed()-before)
	c.Runtime.Wait(context.Background(), ready, task.Forever)
	if info, err = a.End(); errors.Is(err, files.ErrRetry) {
		info, err = a.Retry()
		return info, false, err
	}
	return info, true, err
}

func arrivedAppend(name, text string) files.Request {
	return files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Body: strings.NewReader(text), Length: int64(len(text)), Arrived: true}
}

// The model is Change, which gets the same requests for a twin of the file.
func TestBeginAndEndAnswerAsChangeDoes(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		describe := func(info *catalog.Info, err error) string {
			return fmt.Sprint(info.GetOffset(), info.GetSize(), info.GetExpiresAt() != 0, err)
		}
		c.Must(c.Append("default/warm", []byte("a")))
		a, sizes := new(files.Begun), map[int]int64{}
		for seed := range uint64(400) {
			file, usual := int(seed/20), true
			draw := func(name string) files.Request {
				random := rand.New(rand.NewPCG(seed, 0))
				r := arrivedAppend(fmt.Sprint("default/", name, file), strings.Repeat("x", 1+random.IntN(2)))
				switch random.IntN(14) {
				case 0, 1, 2:
					r.IdempotencyKey = fmt.Sprint(random.IntN(4)) // Some are repeats, and some conflict.
				case 3:
					r.Conditions = &catalog.Conditions{Size: new(sizes[file] + random.Int64N(2))}
				case 4:
					r.Expiry = &entry.Expiry{Ttl: int64(time.Hour)}
				case 5:
					r.Fields = []*entry.Field{{Name: entry.TypeField, Value: "text/plain"}}
				case 6:
					r.Verify = func() (*entry.Attributes, error) { return nil, errors.New("the digest differs") }
				case 7:
					r.Name = []string{"default/", "missing/name"}[random.IntN(2)]
				case 8:
					r, usual = arrivedAppend(r.Name, strings.Repeat("x", random.IntN(2)*40_000)), false
				}
				return r
			}
			model := draw("model")
			want, wantErr := c.Files.Change(context.Background(), &model)
			got, ended, err := appendInHalves(c, a, draw("halves"))
			c.Check(describe(got, err) == describe(want, wantErr), "request %d got %s, not %s", seed, describe(got, err), describe(want, wantErr))
			c.Check(ended || err != nil || !usual || seed < 100, "request %d has needed Retry", seed) // At first the shards' times are unknown.
			if sizes[file] = max(sizes[file], want.GetSize()); !ended {
				a = new(files.Begun)
			}
		}
		c.Files.LimitMemory(100)
		_, ended, err := appendInHalves(c, a, arrivedAppend("default/warm", strings.Repeat("x", 100)))
		c.Check(ended && err == nil, "not all memory was given back: %v", err)
	})
}

func TestBeginDoesNotWaitForMemory(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const room, offered, length = 4, 50, 1000
		c.Must(c.Append("default/log", make([]byte, length)))
		c.Files.LimitMemory(room * length)
		task.Each(c.Runtime, offered, offered, func(int) {
			_, _, err := appendInHalves(c, new(files.Begun), arrivedAppend("default/log", strings.Repeat("x", length)))
			c.Must(err)
		})
		size := c.Stat("default/log").Size
		c.Check(size == (offered+1)*length, "the file has %d bytes", size)
	})
}
