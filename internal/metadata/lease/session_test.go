package lease

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
)

// idleSession never runs: the tests ask what it would tell its one shard.
func idleSession() (*Session, *shardLease) {
	rt := task.System()
	s := NewSession(rt, meta.NewClient(rt, nil, config.Cluster{Shards: 1}), 1)
	return s, &s.shards[1]
}

func TestAReadIsAlwaysUnderTheWatermarkOrPinned(t *testing.T) {
	s, l := idleSession()
	expect := func(when string, watermark uint64, pins ...uint64) {
		t.Helper()
		if got := s.describe(l, nil); got.Watermark != watermark || !slices.Equal(got.Pins, pins) {
			t.Fatalf("%s: watermark %d, pins %v", when, got.Watermark, got.Pins)
		}
	}
	l.index = 10
	short, long := s.BeginRead(1), s.BeginRead(1)
	short.Needs([]uint64{5, 3})
	expect("before a renewal", 10)
	l.index = 20
	expect("while one layout is on its way", 10, 3, 5)
	long.Needs([]uint64{5, 9})
	expect("with both layouts", 20, 3, 5, 9)
	short.End()
	expect("after one read", 20, 5, 9)
	long.End()
	expect("after both", 20)
}

func TestANewLeaseClaimsNoSlabOfTheOldOne(t *testing.T) {
	s, l := idleSession()
	closed, old := s.OpenSerial(), s.OpenSerial()
	s.CloseSerial(closed)
	if got := s.describe(l, nil); !slices.Equal(got.OpenSerials, []uint64{old}) || got.NextSerial != old+1 || s.Outdated(old) {
		t.Fatalf("the first lease is %v", got)
	}
	s.describe(l, new(uint64(1)))
	fresh := s.OpenSerial()
	if got := s.describe(l, nil); !slices.Equal(got.OpenSerials, []uint64{fresh}) || !s.Outdated(old) || s.Outdated(fresh) {
		t.Fatalf("the second lease is %v", got)
	}
}
