package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const (
	secretBucket = "secrets"
	// A secret is short, so that few of them straddle two frames or fragments.
	secretBytes = 24

	erasureConfirmed = "check: a reclaim was done, and no disk had a deleted byte"
	readerNamed      = "check: a reclaim named a reader"
)

// eraser writes secrets beside files that stay, ends them in each way that there is, and asks for reclaims.
// It holds that a reclaim is done only once no disk has a secret that had ended before, and until then names a cause.
type eraser struct {
	*nemesis
	// names has all that it may have written, and ended the secrets that are certainly gone from their files.
	names []string
	ended [][]byte
	// covered is how many of those had ended before the last request that succeeded.
	covered int
	asked   bool
}

func (c *cluster) noise(length int) (data []byte) {
	for len(data) < length {
		data = binary.LittleEndian.AppendUint64(data, c.world.Rand().Uint64())
	}
	return data[:length]
}

// change reports whether a request is known to have succeeded.
func (e *eraser) change(request files.Request, data []byte) bool {
	request.Body, request.Length = bytes.NewReader(data), int64(len(data))
	return e.tell(func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Files.Change(ctx, &request)
		return err
	}) == nil
}

func (e *eraser) newName() string {
	e.names = append(e.names, fmt.Sprint(secretBucket, "/", len(e.names), "/file"))
	return e.names[len(e.names)-1]
}

func (e *eraser) put(name string, data []byte) bool {
	return e.change(files.Request{Verb: catalog.Verb_VERB_PUT, Name: name}, data)
}

func (e *eraser) run() {
	for e.world.Elapsed() < e.end || !e.asked {
		task.Each(e.director, 4, 4, func(int) { e.writeAndEnd() })
		ended := len(e.ended)
		if e.tell(func(ctx context.Context, g *node.Gateway) error { return g.Repacker.Reclaim(ctx) }) == nil {
			e.covered, e.asked = ended, true
		}
		e.put(e.newName(), e.noise(100)) // It may share a staging slab with a secret.
		for range oneOf(e.world, 3, 30, 90) {
			e.sleep(time.Second)
			_ = e.done() // Faults may keep it from that.
		}
	}
}

// writeAndEnd has a secret staged, repacked, striped or uploaded, beside a file that stays.
func (e *eraser) writeAndEnd() {
	name, other, data := e.newName(), e.newName(), e.noise(oneOf(e.world, 200, 200, 20_000, 20_000, 1<<20+1))
	if !e.put(name, data) || !e.put(other, e.noise(oneOf(e.world, 200, 50_000))) {
		return
	}
	for _, each := range []string{name, other}[:oneOf(e.world, 0, 2, 2)] {
		e.change(files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: each, Tier: entry.Tier_TIER_COLD}, nil)
	}
	e.sleepBetween(0, oneOf(e.world, time.Second, 40*time.Second))
	if e.world.Chance(0.3) {
		e.readSlowly(oneOf(e.world, name, other))
	}
	var ended bool
	switch e.world.Rand().IntN(5) {
	case 0:
		ended = e.change(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}, nil)
	case 1:
		ended = e.change(files.Request{Verb: catalog.Verb_VERB_OVERWRITE, Name: name}, make([]byte, secretBytes))
	case 2:
		ended = e.change(files.Request{Verb: catalog.Verb_VERB_RENAME, Name: other, Destination: name}, nil)
	default:
		ended = e.expireByRule(name)
	}
	if ended {
		e.ended = append(e.ended, data[:secretBytes])
	}
}

func (e *eraser) expireByRule(name string) bool {
	prefix := name[len(secretBucket+"/"):]
	e.sleep(2 * time.Second)
	return e.tell(func(ctx context.Context, g *node.Gateway) error {
		rules := []*entry.Rule{{Prefix: prefix, Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}
		if err := g.Buckets.SetRules(ctx, buckets.Call{Bucket: secretBucket, Existing: []string{prefix}}, rules); err != nil {
			return err
		}
		if _, err := g.Files.Stat(ctx, name); !errors.Is(err, files.ErrNotFound) {
			return errors.Join(err, errors.New("it has not expired"))
		}
		return nil
	}) == nil
}

// readSlowly begins a download that stalls. The bytes far out make it last beyond what a gateway fetches ahead.
func (e *eraser) readSlowly(name string) {
	e.change(files.Request{Verb: catalog.Verb_VERB_OVERWRITE, Name: name, Offset: farOffset}, []byte("end"))
	stall := e.world.Between(10*time.Second, 100*time.Second)
	_ = e.tell(func(_ context.Context, g *node.Gateway) error { // Without it, the run only checks less.
		reader, err := g.Files.Open(context.Background(), name, files.Whole)
		if err == nil {
			g.Runtime.AfterFunc(stall, reader.Close)
		}
		return err
	})
}

// done says what the reclaim still waits for, and fails the run if its status is not true.
func (e *eraser) done() error {
	status, err := ask(e.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (repack.Reclaiming, error) {
		return g.Repacker.Reclaiming(ctx)
	})
	switch {
	case err != nil || !e.asked:
		return err
	case !status.Done && status.WaitsFor == "":
		e.world.Fail(fmt.Errorf("a reclaim waits, and names no cause: %+v", status))
	case !status.Done:
		if strings.Contains(status.WaitsFor, "through gateway-") {
			e.record.exercised[readerNamed]++
		}
		return fmt.Errorf("a reclaim is not done: %+v", status)
	}
	for _, m := range e.with(config.Store) {
		if name := fileWithAny(m, e.ended[:e.covered]); name != "" {
			e.world.Fail(fmt.Errorf("a reclaim is done, but %s has deleted bytes in %s", m.Name, name))
		}
	}
	e.record.exercised[erasureConfirmed]++
	return nil
}

func fileWithAny(m *machine, secrets [][]byte) string {
	for _, name := range m.disk.Names() {
		content := m.disk.Content(name)
		if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(content, secret) }) {
			return name
		}
	}
	return ""
}

func (e *eraser) removeAll() error {
	for ; len(e.names) > 0; e.names = e.names[1:] {
		if err := e.tell(func(ctx context.Context, g *node.Gateway) error {
			_, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: e.names[0]})
			return err
		}); err != nil && !errors.Is(err, files.ErrNotFound) {
			return err
		}
	}
	return nil
}

// RunErasing is Run with an eraser, in three zones that also fail whole. No store's disk goes back or is lost for good,
// as that would bring deleted bytes back after the store's word, or keep the store from giving it.
func RunErasing(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.foundInZones()
		return direct(c, func(n *nemesis) []func() error {
			e := &eraser{nemesis: n}
			for n.tell(func(ctx context.Context, g *node.Gateway) error {
				return g.Buckets.Put(ctx, buckets.Call{Bucket: secretBucket}, nil)
			}) != nil {
				n.sleep(time.Second)
			}
			n.spared = []string{"old or empty store", "store lost for good"}
			task.All(n.director, e.run, n.run, n.strikeZones)
			resume := func() error {
				return n.tell(func(ctx context.Context, g *node.Gateway) error { return g.Repacker.Resume(ctx) })
			}
			for _, amiss := range []func() error{resume, e.done, e.removeAll} {
				if err := n.await(n.world.Elapsed()+reclaimedWithin, amiss); err != nil {
					n.world.Fail(err)
				}
			}
			return nil
		})
	})
}
