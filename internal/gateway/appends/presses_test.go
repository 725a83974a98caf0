package appends

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/codec"
)

func playPresses(t *testing.T, seed uint64, script func(p *presses, random *rand.Rand)) {
	t.Helper()
	world := sim.NewWorld(seed)
	if err := world.Run(func(rt *sim.Process) { script(newPresses(rt), world.Rand()) }); err != nil {
		t.Fatal(err)
	}
}

func appendBy(o owner, data []byte) planned {
	return planned{request: &request{key: o.key}, payload: payloadOf(Plan{Name: o.bucket + "/log", Data: data, Appends: true})}
}

// signed is a record each of whose lines names its owner and its second.
func signed(o owner, now time.Duration) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "<%s %s %d> is a line of a log\n", o.key, o.bucket, now/time.Second), 100)
}

func TestAPrimerHasOnlyFreshTextOfItsOwner(t *testing.T) {
	t.Parallel()
	unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	owners, checked := []owner{{"ann", "web"}, {"ann", "db"}, {"bob", "web"}, {flow.NoKey, "web"}}, 0
	for seed := range uint64(5) {
		playPresses(t, seed, func(p *presses, random *rand.Rand) {
			for range 400 {
				var batch []planned
				for range 1 + random.IntN(1<<random.IntN(7)) {
					o := owners[random.IntN(1+random.IntN(len(owners)))]
					batch = append(batch, appendBy(o, signed(o, p.rt.Elapsed())))
				}
				p.learn(batch)
				task.Sleep(context.Background(), p.rt, time.Duration(random.IntN(1<<random.IntN(14)))*time.Millisecond)
				for _, o := range owners {
					press := p.of(o)
					if press == nil {
						continue
					}
					text, _ := unpacker.DecodeAll(press.Stored, nil)
					for _, piece := range bytes.Split(text, []byte("<"))[1:] {
						mark, _, whole := bytes.Cut(piece, []byte("> is"))
						var second time.Duration
						if _, err := fmt.Sscanf(string(mark), string(o.key)+" "+o.bucket+" %d", &second); whole && (err != nil || p.rt.Elapsed() > (second+1)*time.Second+pressLife) {
							t.Errorf("seed %d: at %v the primer of %v has %q", seed, p.rt.Elapsed(), o, mark)
							return
						}
						checked++
					}
				}
			}
		})
	}
	if checked < 1000 {
		t.Errorf("only %d lines of primers were seen", checked)
	}
}

func TestASteadyOwnerIsNeverWithoutAPress(t *testing.T) {
	t.Parallel()
	playPresses(t, 1, func(p *presses, _ *rand.Rand) {
		o, distinct := owner{"ann", "web"}, map[codec.PrimerHash]bool{}
		for p.rt.Elapsed() < time.Minute {
			p.learn([]planned{appendBy(o, signed(o, p.rt.Elapsed()))})
			task.Sleep(context.Background(), p.rt, 100*time.Millisecond)
			if press := p.of(o); press != nil {
				distinct[press.Hash] = true
			} else if p.rt.Elapsed() > 4*time.Second {
				t.Errorf("there is no press at %v", p.rt.Elapsed())
				return
			}
		}
		if len(distinct) != int(time.Minute/sampleLife) {
			t.Errorf("%d primers were trained in a minute", len(distinct))
		}
	})
}

// Each of 600 keys writes enough for a primer. A far busier one comes when they have taken all places.
func TestManyKeysShareBoundedRoom(t *testing.T) {
	t.Parallel()
	playPresses(t, 1, func(p *presses, random *rand.Rand) {
		const keys, lasts = 600, 45 * time.Second
		busy, record := owner{"busy", "web"}, make([]byte, sampledRecordBytes)
		trained, mostAtOnce := map[*codec.Press]bool{}, 0
		for p.rt.Elapsed() < lasts {
			var batch []planned
			for range 20 {
				batch = append(batch, appendBy(owner{flow.Key(fmt.Sprint(random.IntN(keys))), "web"}, record))
			}
			if p.rt.Elapsed() > sampleLife {
				batch = append(batch, appendBy(busy, record), appendBy(busy, record))
			}
			random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
			p.learn(batch)
			task.Sleep(context.Background(), p.rt, 10*time.Millisecond)
			for _, press := range *p.current.Load() {
				trained[press.Press] = true
			}
			mostAtOnce = max(mostAtOnce, len(*p.current.Load()), len(p.samples))
		}
		if mostAtOnce != mostOwners || len(trained) > mostOwners*int(1+lasts/sampleLife) || p.of(busy) == nil {
			t.Errorf("%d presses or samples at once, %d trained, and the busy key's is %p", mostAtOnce, len(trained), p.of(busy))
		}
		task.Sleep(context.Background(), p.rt, pressLife)
		if p.learn(nil); len(*p.current.Load())+len(p.samples) > 0 {
			t.Error("some text is still kept")
		}
	})
}
